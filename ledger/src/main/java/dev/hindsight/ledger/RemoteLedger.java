package dev.hindsight.ledger;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.Network;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link LedgerClient} over a network. */
final class RemoteLedger implements LedgerClient {
  static final int MAX_COMMAND_BYTES = 15 << 20;

  private static final int MAX_OPEN_COMMANDS = 20_000;
  private static final long SUBMIT_PATIENCE_MILLIS = 150;
  private static final long SUBMIT_LIMIT_MILLIS = 6_000;
  private static final long LOOK_UP_PATIENCE_MILLIS = 25;
  private static final long LOOK_UP_LIMIT_MILLIS = 3_000;

  /** A long wait spreads to the next member after this, in case the first is paused. */
  private static final long WATCH_PATIENCE_MILLIS = 2_000;

  private final Members leaderFirst;
  private final Members quickestFirst;
  private final CatalogCopy copy = new CatalogCopy();
  private final Relays relays;
  private final Snapshots snapshots;
  private final Semaphore openCommands = new Semaphore(MAX_OPEN_COMMANDS);
  private volatile boolean closed;

  RemoteLedger(Network network, List<String> members, List<String> relays) {
    leaderFirst = new Members(network, members);
    quickestFirst = new Members(network, members);
    this.relays = new Relays(network, relays);
    snapshots =
        new Snapshots(new Members(network, members), copy, this.relays, Pacer.newReaderId(false));
  }

  @Override
  public CompletableFuture<Catalog> snapshot() {
    return closed ? stopping() : snapshots.take();
  }

  @Override
  public boolean isRelayed() {
    return !relays.isEmpty();
  }

  @Override
  public @Nullable Catalog latest() {
    return snapshots.latest();
  }

  @Override
  public CompletableFuture<Outcome> submit(Command command) {
    byte[] request = Codec.command(Request.SUBMIT.begin(), command).toBytes();
    if (request.length > MAX_COMMAND_BYTES) {
      return CompletableFuture.failedFuture(
          new HindsightException(
              ErrorCode.REQUEST_TOO_LARGE,
              "the write names so many predicates or graphs that its record passes "
                  + (MAX_COMMAND_BYTES >> 20)
                  + " MiB; split it"));
    }
    if (closed) {
      return stopping();
    }
    if (!openCommands.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new HindsightException(
              ErrorCode.OVERLOADED, "this node has too many writes waiting for the ledger"));
    }
    Delivery<Receipt> delivery =
        new Delivery<>(
            leaderFirst, request, SUBMIT_PATIENCE_MILLIS, SUBMIT_LIMIT_MILLIS, Receipt::decode);
    List<String> relay = relays.usable(1);
    return (relay.isEmpty() ? delivery.run() : delivery.runThrough(relays, relay.getFirst()))
        .handle(
            (receipt, failure) -> {
              openCommands.release();
              if (failure != null) {
                HindsightException cause = HindsightException.of(failure);
                throw delivery.maybeTaken() ? unknown(cause.getMessage()) : cause;
              }
              if (receipt.outcome()
                      instanceof Outcome.Refused(Outcome.Reason reason, String message)
                  && reason == Outcome.Reason.EXPIRED
                  && (command instanceof Command.Abort || delivery.maybeTaken())) {
                throw unknown(message);
              }
              return receipt.outcome();
            });
  }

  @Override
  public CompletableFuture<ShardCommits> commits(
      int shard, long afterVersion, long knownEpoch, long waitMillis) {
    return lookUp(
        Request.COMMITS.begin().number(shard).signed(afterVersion),
        knownEpoch,
        waitMillis,
        Codec::commits);
  }

  @Override
  public CompletableFuture<Layout> layout(long knownEpoch, long waitMillis) {
    return lookUp(Request.LAYOUT.begin(), knownEpoch, waitMillis, Layout::decode);
  }

  private <T> CompletableFuture<T> lookUp(
      Encoder request, long knownEpoch, long waitMillis, Function<Decoder, T> reader) {
    long wait = Math.clamp(waitMillis, 0, ReadService.MAX_WAIT_MILLIS);
    // The leader applies commits first, so it is the one to wait at.
    return closed
        ? stopping()
        : new Delivery<>(
                wait > 0 ? leaderFirst : quickestFirst,
                request.signed(knownEpoch).number(wait).toBytes(),
                Math.min(wait, WATCH_PATIENCE_MILLIS) + LOOK_UP_PATIENCE_MILLIS,
                2 * wait + LOOK_UP_LIMIT_MILLIS,
                reader)
            .run();
  }

  @Override
  public void listen(CommitListener listener) {
    copy.listen(listener);
  }

  @Override
  public void close() {
    closed = true;
  }

  private static HindsightException unknown(String why) {
    return new HindsightException(ErrorCode.WRITE_OUTCOME_UNKNOWN, why);
  }

  private static <T> CompletableFuture<T> stopping() {
    return CompletableFuture.failedFuture(
        new HindsightException(ErrorCode.LEDGER_UNREACHABLE, "this node is stopping"));
  }
}
