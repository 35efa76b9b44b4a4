package dev.hindsight.ledger.leader;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.log.Proposal;
import dev.hindsight.ledger.protocol.Setup;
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

  private final Setup setup;
  private final Machine machine;
  private final BooleanSupplier leads;
  private final Intake intake;
  private final Proposer proposer;
  private final Shipping shipping;
  private final Acknowledgements acknowledgements;
  private final Deliveries deliveries;
  private final KeeperChanges changes;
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
      Setup setup,
      Machine machine,
      Function<Proposal, CompletableFuture<?>> raft,
      BooleanSupplier leads,
      Consumer<String> onOvertaken) {
    this.setup = setup;
    this.machine = machine;
    this.leads = leads;
    Tick tick = new Tick();
    Presence presence = new Presence(setup, tick, this::wake);
    intake = new Intake(presence);
    proposer = new Proposer(setup, tick, raft, this::wake, failure -> close(failure.toString()));
    shipping = new Shipping(setup, machine, tick, presence, proposer, this::wake, onOvertaken);
    acknowledgements = new Acknowledgements(setup.home(), presence, shipping);
    deliveries = new Deliveries(setup, tick, presence, shipping, acknowledgements, this::wake);
    changes = new KeeperChanges(setup, machine, proposer, shipping);
    tickedMicros = setup.home().nowMicros();
    machine.onCommit((entry, executions) -> setup.post(() -> committed(entry, executions)));
    setup.post(this::chores);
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
    long nowMicros = setup.home().nowMicros();
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>(commands.size());
    for (Submitted each : commands) {
      outcomes.add(
          intake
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
    return Codec.outcomes(outcomes).whenComplete((_, _) -> openBytes -= bytes);
  }

  /** The repeat of a write that has been executed needs no new entry. */
  private CompletableFuture<Outcome> turnAway(Command command, Intake.Obstacle obstacle) {
    boolean late =
        obstacle.mayPass()
            && setup.network().level() >= Release.SECOND_LEVEL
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
                    ? Announcer.announce(setup, machine, machine.catalog().version())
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

  private void committed(Entry entry, List<Machine.Execution> executions) {
    if (closed) {
      return;
    }
    proposer.committed(entry);
    executions.forEach(execution -> deliveries.add(execution, machine.view()));
    advance();
    if (!executions.isEmpty()) {
      announcedHeld = noteHeld();
      Announcer.announce(setup, machine, executions.getFirst().versionBefore())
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

  /** Replicas that a query waits for may be waiting at any member to hear this. */
  private void announceHeld() {
    long held = noteHeld();
    if (held != announcedHeld && !closed) {
      announcedHeld = held;
      announcing = true;
      machine.wakeReaders();
      Announcer.announce(setup, machine, machine.catalog().version())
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
    for (int store : machine.view().roster().keepers().keySet()) {
      machine.noteHeld(store, machine.versionAt(shipping.held(store)));
      sum += machine.held(store);
    }
    return sum;
  }

  /** All that happens in one turn of the thread is weighed once. */
  private void wake() {
    if (!woken) {
      woken = true;
      setup.post(
          () -> {
            woken = false;
            advance();
            if (!announcing) {
              announceHeld();
            }
          });
    }
  }

  private void advance() {
    if (closed) {
      return;
    }
    View view = machine.view();
    long nowMicros = setup.home().nowMicros();
    shipping.advance(view, nowMicros);
    if (view.hasBegun()) {
      intake.advance(view);
      deliveries.advance(view, nowMicros);
      acknowledgements.advance(view.layout());
      changes.advance(view);
    }
    proposer.advance(view, shipping.settled(), shipping.keeperCount());
  }

  private void chores() {
    if (!isOpen()) {
      return;
    }
    setup.home().after(CHORES_MICROS, this::chores);
    advance();
    announceHeld();
    View view = machine.view();
    if (setup.home().nowMicros() - tickedMicros > TICK_MICROS && view.hasBegun()) {
      tickedMicros = setup.home().nowMicros();
      if (machine.read(LedgerState::floor).getNow(0L) < view.catalog().version()
          || !view.keeping().candidates().isEmpty()) {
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
              ErrorCode.WRITE_OUTCOME_UNKNOWN, setup.self() + " lost the ledger's lead: " + why);
      intake.close(cause);
      proposer.close(cause);
      acknowledgements.close();
      deliveries.close();
    }
  }
}
