package dev.hindsight.ledger.client;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.SnapshotReuse;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.CommitNotes;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.UnplacedDeletes;
import dev.hindsight.ledger.protocol.AnyMemberRequest;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.Limits;
import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.Pacer;
import dev.hindsight.ledger.protocol.ReuseHold;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.wire.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link LedgerClient} over a network. */
public final class RemoteLedger implements LedgerClient {

  private static final long SUBMIT_LIMIT_MILLIS = 6_000;
  private static final long KEYS_PATIENCE_MILLIS = 500;
  private static final long BUNCH_GAP_MICROS = 500;

  private final MemberCalls quickestFirst;

  private final FollowedCatalog followed = new FollowedCatalog();
  private final Snapshots snapshots;
  private final RecentSnapshot recent;
  private final ReuseHold hold;
  private final Relays relays;
  private final CommandSenders senders;

  private final @Nullable GatewayWitness witness;
  private volatile boolean closed;

  /** A client of the ledger whose members are these nodes. It sends nothing until it is asked. */
  public static LedgerClient connect(Network network, List<String> members) {
    return connect(network, members, List.of());
  }

  /**
   * A client that goes through relays.
   *
   * @param relays all that serve nodes, in this node's order of preference; it uses the first three
   */
  public static LedgerClient connect(Network network, List<String> members, List<String> relays) {
    return connect(network, members, relays, null);
  }

  /** A client for a node that may be a gateway, whose witness then records each write. */
  public static LedgerClient connect(
      Network network,
      List<String> members,
      List<String> relays,
      @Nullable GatewayWitness witness) {
    return new RemoteLedger(network, members, relays, witness);
  }

  private RemoteLedger(
      Network network,
      List<String> members,
      List<String> relays,
      @Nullable GatewayWitness witness) {
    this.witness = witness;
    quickestFirst = new MemberCalls(network, members);

    MemberCalls readers = new MemberCalls(network, members);
    this.relays = new Relays(network, new Scheduler.Loop(LoopTimers.current()), relays);
    snapshots = new Snapshots(readers, followed, this.relays, Pacer.newReaderId(false));
    snapshots.recordWith(witness);
    Scheduler home =
        new Scheduler.Loop(requireNonNullElse(network.sideLoop(), LoopTimers.current()));
    recent = new RecentSnapshot(home, this::snapshot, snapshots::returned);
    hold = new ReuseHold(home);
    senders =
        new CommandSenders(network, readers, this.relays, BUNCH_GAP_MICROS, SUBMIT_LIMIT_MILLIS);
  }

  @Override
  public CompletableFuture<Catalog> snapshot() {
    return closed ? stopping() : snapshots.take();
  }

  @Override
  public CompletableFuture<Catalog> snapshotUnlessBehind() {
    return closed ? stopping() : snapshots.takeUnlessBehind();
  }

  @Override
  public @Nullable Catalog reusableSnapshot() {
    return closed ? null : recent.get();
  }

  @Override
  public CompletableFuture<?> untilSeenByAll(Catalog snapshot, long takenNanos) {
    if (!SnapshotReuse.of(snapshot).wasEverSet()) {
      return CompletableFuture.completedFuture(true);
    }
    hold.confirmed(snapshot);
    return hold.untilSeen(takenNanos);
  }

  @Override
  public boolean isBehind() {
    return snapshots.isBehind();
  }

  @Override
  public RoundCounts rounds() {
    return snapshots.counts(recent.uses());
  }

  @Override
  public @Nullable Catalog latest() {
    return snapshots.returned() == null ? null : followed.catalog();
  }

  /** A node that has taken no snapshot has no use for the catalog that one brings. */
  private CompletableFuture<?> checkMajority() {
    return latest() == null ? CompletableFuture.completedFuture(null) : snapshot();
  }

  @Override
  public CompletableFuture<Boolean> takesCommands() {
    return senders
        .with(CommandSender::probe)
        .thenCompose(led -> led ? majoritySyncs() : CompletableFuture.completedFuture(false));
  }

  /** A relay that gives no answer makes no objection, as a silent member makes none. */
  private CompletableFuture<Boolean> majoritySyncs() {
    byte[] question = LedgerRequest.CAN_SYNC.begin().toBytes();
    return new RelayedRequest<>(
            relays,
            LoopTimers.current(),
            new RelayedRequest.Patience(RelayedRequest.HEDGE_NANOS, 0, true),
            relay ->
                relays
                    .call(relay, question, SUBMIT_LIMIT_MILLIS)
                    .thenApply(reply -> new Decoder(reply).bool()),
            quickestFirst::majoritySyncs)
        .run()
        .exceptionally(_ -> true);
  }

  @Override
  public CompletableFuture<Outcome> submit(Command command) {
    Scheduler caller = new Scheduler.Loop(LoopTimers.current());
    return send(command)
        .thenCompose(
            outcome -> {
              CompletableFuture<?> synced = record(outcome);
              return synced.isDone()
                  ? CompletableFuture.completedFuture(outcome)
                  : synced.thenApplyAsync(_ -> outcome, caller);
            });
  }

  @Override
  public CompletableFuture<Outcome> submit(Command command, Consumer<CompletableFuture<?>> syncs) {
    return send(command)
        .thenApply(
            outcome -> {
              syncs.accept(record(outcome));
              return outcome;
            });
  }

  private CompletableFuture<Outcome> send(Command command) {
    byte[] encoded = Codec.command(new Encoder(), command).toBytes();
    if (encoded.length >= Limits.MAX_COMMAND_BYTES) {
      return CompletableFuture.failedFuture(
          new HindsightException(
              ErrorCode.REQUEST_TOO_LARGE,
              "the write names so many predicates or graphs that its record passes "
                  + (Limits.MAX_COMMAND_BYTES >> 20)
                  + " MiB; split it"));
    }
    if (closed) {
      return stopping();
    }
    return senders
        .with(
            sender -> {
              sender.checkMajorityWith(this::checkMajority);
              return sender.send(encoded);
            })
        .thenApply(outcome -> requireDecided(command, outcome));
  }

  private CompletableFuture<?> record(Outcome outcome) {
    Catalog latest = latest();
    return witness == null || latest == null
        ? CompletableFuture.completedFuture(null)
        : witness.record(outcome, latest);
  }

  /** An abort that the ledger could not weigh says nothing of its write. */
  static Outcome requireDecided(Command command, Outcome outcome) {
    if (command instanceof Command.Abort && CommandSender.isUndecided(outcome)) {
      throw new HindsightException(
          ErrorCode.WRITE_OUTCOME_UNKNOWN, ((Outcome.Refused) outcome).message());
    }
    return outcome;
  }

  @Override
  public CompletableFuture<ShardCommits> commits(
      int shard, long afterVersion, long knownEpoch, long waitMillis) {
    return lookUp(
        new LookUp.OfCommits(shard, afterVersion, knownEpoch, waitMillis), Codec::commits);
  }

  @Override
  public CompletableFuture<Layout> layout(long knownEpoch, long waitMillis) {
    return lookUp(new LookUp.OfLayout(knownEpoch, waitMillis), Layout::decode);
  }

  @Override
  public CompletableFuture<byte[]> keys(long version) {
    return askMembers(LedgerRequest.KEYS.begin().number(version), Decoder::bytes);
  }

  @Override
  public CompletableFuture<byte[]> expiredKeys(long version) {
    return askMembers(LedgerRequest.EXPIRED_KEYS.begin().number(version), Decoder::bytes);
  }

  @Override
  public CompletableFuture<CommitNotes> notes(long history, long after, long through) {
    return askMembers(
        LedgerRequest.NOTES.begin().number(history).number(after).number(through),
        CommitNotes::decode);
  }

  @Override
  public CompletableFuture<UnplacedDeletes.Recalled> unplacedDeletes(
      long history, int store, long after, long through) {
    return askMembers(
        LedgerRequest.UNPLACED_DELETES
            .begin()
            .number(history)
            .number(store)
            .number(after)
            .number(through),
        UnplacedDeletes.Recalled::decode);
  }

  private <T> CompletableFuture<T> askMembers(Encoder request, Function<Decoder, T> reader) {
    return closed
        ? stopping()
        : new AnyMemberRequest<>(
                quickestFirst, request.toBytes(), KEYS_PATIENCE_MILLIS, SUBMIT_LIMIT_MILLIS, reader)
            .run();
  }

  private <T> CompletableFuture<T> lookUp(LookUp lookUp, Function<Decoder, T> reader) {
    return closed ? stopping() : lookUp.ask(relays, quickestFirst, reader);
  }

  @Override
  public void listen(CommitListener listener) {
    followed.listen(listener);
  }

  @Override
  public void stopListening(CommitListener listener) {
    followed.stopListening(listener);
  }

  @Override
  public void close() {
    closed = true;
    snapshots.close();
    relays.close();
  }

  private static <T> CompletableFuture<T> stopping() {
    return CompletableFuture.failedFuture(
        new HindsightException(ErrorCode.LEDGER_UNREACHABLE, "this node is stopping"));
  }
}
