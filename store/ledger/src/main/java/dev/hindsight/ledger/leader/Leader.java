package dev.hindsight.ledger.leader;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.log.Proposal;
import dev.hindsight.ledger.protocol.MemberContext;
import dev.hindsight.ledger.protocol.ReuseHold;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.ledger.state.LedgerState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** A member's work while it leads, in one term. Its methods are for the member's thread. */
public final class Leader {
  /** Of commands that wait, and of entries that have not settled. */
  private static final long MOST_OPEN_BYTES = 64 << 20;

  private static final long CHORES_MICROS = 50_000;
  private static final long TICK_MICROS = 10_000_000;

  /** A command, and its bytes. */
  public record Submitted(Command command, byte[] bytes) {
    /** Decoding them keeps out of the log anything that members could not execute. */
    public static List<Submitted> allIn(byte[] request, Decoder in) {
      List<Submitted> all = new ArrayList<>();
      while (in.hasMore()) {
        int from = request.length - in.remaining();
        all.add(
            new Submitted(
                Codec.command(in),
                Arrays.copyOfRange(request, from, request.length - in.remaining())));
      }
      return all;
    }
  }

  private final MemberContext context;
  private final LogStateMachine machine;
  private final BooleanSupplier leads;
  private final CommandGate commandGate;
  private final Proposer proposer;
  private final LogReplicator replicator;
  private final Acknowledgements acknowledgements;
  private final Deliveries deliveries;
  private final KeeperChanges changes;
  private final ReuseHold hold;
  private long openBytes;
  private long tickedMicros;
  private long announcedHeld;
  private boolean announcing;
  private boolean woken;
  private boolean closed;

  /**
   * Begins at once.
   *
   * @param leads whether the term goes on
   * @param onOvertaken is told why the era must end
   */
  public Leader(
      MemberContext context,
      LogStateMachine machine,
      Function<Proposal, CompletableFuture<?>> raft,
      BooleanSupplier leads,
      Consumer<String> onOvertaken) {
    this.context = context;
    this.machine = machine;
    this.leads = leads;
    GroupCommitWindow window = new GroupCommitWindow();
    FailureDetector failureDetector = new FailureDetector(context, window, this::wake);
    commandGate = new CommandGate(failureDetector);
    proposer =
        new Proposer(context, window, raft, this::wake, failure -> close(failure.toString()));
    replicator =
        new LogReplicator(
            context, machine, window, failureDetector, proposer, this::wake, onOvertaken);
    acknowledgements = new Acknowledgements(context.home(), failureDetector, replicator);
    deliveries =
        new Deliveries(context, window, failureDetector, replicator, acknowledgements, this::wake);
    changes = new KeeperChanges(context, machine, proposer, replicator);
    hold = new ReuseHold(context.home());
    tickedMicros = context.home().nowMicros();
    machine.onCommit((entry, executions) -> context.post(() -> committed(entry, executions)));
    context.post(this::chores);
  }

  public boolean isOpen() {
    if (!leads.getAsBoolean()) {
      close("another term has begun");
    }
    return !closed;
  }

  /** Gives an encoded outcome for each command. */
  public CompletableFuture<byte[]> submit(List<Submitted> commands) {
    long bytes = commands.stream().mapToLong(each -> each.bytes.length).sum();
    if (bytes > 0
        && Math.max(openBytes, machine.view().unsettledBytes()) + bytes > MOST_OPEN_BYTES) {
      throw new HindsightException(
          ErrorCode.OVERLOADED, "too many writes are waiting for the ledger");
    }
    openBytes += bytes;
    long nowMicros = context.home().nowMicros();
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>(commands.size());
    for (Submitted each : commands) {
      outcomes.add(
          commandGate
              .admit(each.command, nowMicros, machine.view())
              .thenCompose(
                  obstacle ->
                      obstacle.isPresent()
                          ? turnAway(each.command, obstacle.get())
                          : proposer
                              .propose(each.command, each.bytes)
                              .thenCompose(
                                  result ->
                                      acknowledgements.release(
                                          each.command, result, machine.view().layout()))));
    }
    return Codec.outcomes(outcomes)
        .whenComplete((_, _) -> openBytes -= bytes)
        .thenCompose(
            encoded ->
                commands.isEmpty()
                    ? CompletableFuture.completedFuture(encoded)
                    : hold.untilSeen(context.home().nanos()).thenApply(_ -> encoded));
  }

  /** The repeat of a write that has been executed needs no new entry. */
  private CompletableFuture<Outcome> turnAway(Command command, CommandGate.Obstacle obstacle) {
    boolean late =
        obstacle.mayPass()
            && (command instanceof Command.Commit
                || command instanceof Command.Abort
                || command instanceof Command.Recall);
    Outcome refusal =
        new Outcome.Refused(
            late ? Outcome.Reason.LATE : Outcome.Reason.UNAVAILABLE, obstacle.why());
    if (!(command instanceof Command.Recall(String key))) {
      return CompletableFuture.completedFuture(refusal);
    }
    return machine
        .read(state -> requireNonNullElse(state.recall(key), refusal))
        .thenCompose(
            earlier ->
                earlier instanceof Outcome.Duplicate first
                    ? announce(machine.catalog().version())
                        .thenApply(known -> known ? acknowledgements.lessConfirmed(first) : refusal)
                    : CompletableFuture.completedFuture(earlier));
  }

  /** Gives the index of an entry that is made after the call, once it is committed. */
  public CompletableFuture<Long> barrier() {
    // The member that asks has yet to hear what stores hold.
    announcedHeld = -1;
    return proposer.barrier();
  }

  /** For the leader's own chores, which are dropped while entries do not settle. */
  public void offer(Command command) {
    submit(List.of(new Submitted(command, Codec.command(new Encoder(), command).toBytes())));
  }

  private void committed(Entry entry, List<LogStateMachine.Execution> executions) {
    if (closed) {
      return;
    }
    proposer.committed(entry);
    executions.forEach(execution -> deliveries.add(execution, machine.view()));
    advance();
    if (!executions.isEmpty()) {
      announcedHeld = noteHeld();
      announce(executions.getFirst().versionBefore())
          .thenAccept(
              known -> {
                if (!known) {
                  close("no majority has heard of the commit");
                } else if (!closed) {
                  executions.forEach(proposer::answer);
                }
              });
    }
  }

  /** Completes once a majority knows all that has been executed, and says whether one does. */
  private CompletableFuture<Boolean> announce(long afterVersion) {
    Catalog announced = machine.catalog();
    return Announcer.announce(context, machine, afterVersion)
        .thenApply(
            known -> {
              if (known) {
                hold.confirmed(announced);
              }
              return known;
            });
  }

  /** Replicas that a query waits for may be waiting at any member to hear this. */
  private void announceHeld() {
    long held = noteHeld();
    if (held != announcedHeld && !closed) {
      announcedHeld = held;
      announcing = true;
      machine.wakeReaders();
      Announcer.announce(context, machine, machine.catalog().version())
          .thenRun(
              () -> {
                announcing = false;
                announceHeld();
              });
    }
  }

  /** Gives a number that rises whenever a store holds more. */
  private long noteHeld() {
    long sum = 0;
    long index = -1;
    long version = 0;
    for (int store : machine.view().roster().keepers().keySet()) {
      // Most stores hold the same entry.
      if (replicator.held(store) != index) {
        index = replicator.held(store);
        version = machine.versionAt(index);
      }
      machine.noteHeld(store, version);
      sum += machine.held(store);
    }
    return sum;
  }

  /** All that happens in one turn of the thread is weighed once. */
  private void wake() {
    if (!woken) {
      woken = true;
      context.post(
          () -> {
            woken = false;
            advance();
            // The next execution is announced anyway, along with what stores hold.
            if (!announcing && !proposer.isUnderWay()) {
              announceHeld();
            }
          });
    }
  }

  private void advance() {
    if (closed) {
      return;
    }
    LogView view = machine.view();
    long nowMicros = context.home().nowMicros();
    replicator.advance(view, nowMicros);
    if (view.hasBegun()) {
      commandGate.advance(view);
      deliveries.advance(view, nowMicros);
      acknowledgements.advance(view.layout());
      changes.advance(view);
    }
    proposer.advance(view, replicator.settled(), replicator.keeperCount());
  }

  private void chores() {
    if (!isOpen()) {
      return;
    }
    context.home().afterMicros(CHORES_MICROS, this::chores);
    advance();
    announceHeld();
    LogView view = machine.view();
    if (context.home().nowMicros() - tickedMicros > TICK_MICROS && view.hasBegun()) {
      tickedMicros = context.home().nowMicros();
      if (machine.read(LedgerState::floor).getNow(0L) < view.catalog().version()
          || !view.membership().candidates().isEmpty()) {
        offer(new Command.Tick());
      }
    }
  }

  public void close(String why) {
    if (!closed) {
      closed = true;
      machine.onCommit((_, _) -> {});
      HindsightException cause =
          new HindsightException(
              ErrorCode.WRITE_OUTCOME_UNKNOWN, context.self() + " lost the ledger's lead: " + why);
      commandGate.close(cause);
      proposer.close(cause);
      acknowledgements.close();
      deliveries.close();
    }
  }
}
