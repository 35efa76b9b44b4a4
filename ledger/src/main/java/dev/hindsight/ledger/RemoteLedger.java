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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link LedgerClient} over a network. */
final class RemoteLedger implements LedgerClient {
  static final int MAX_COMMAND_BYTES = 15 << 20;

  private static final long SUBMIT_LIMIT_MILLIS = 6_000;
  private static final long BUNCH_GAP_MICROS = 1_000;

  private final Members quickestFirst;
  private final CatalogCopy copy = new CatalogCopy();
  private final Snapshots snapshots;
  private final Relays relays;
  private final Couriers couriers;
  private volatile boolean closed;

  RemoteLedger(Network network, List<String> members, List<String> relays) {
    quickestFirst = new Members(network, members);
    Members readers = new Members(network, members);
    this.relays = new Relays(network, new Home.Loop(Timers.current()), relays);
    snapshots = new Snapshots(readers, copy, this.relays, Pacer.newReaderId(false));
    couriers = new Couriers(network, readers, this.relays, BUNCH_GAP_MICROS, SUBMIT_LIMIT_MILLIS);
  }

  @Override
  public CompletableFuture<Catalog> snapshot() {
    return closed ? stopping() : snapshots.take();
  }

  @Override
  public boolean isRelayed() {
    return !relays.used().isEmpty();
  }

  @Override
  public @Nullable Catalog latest() {
    return snapshots.latest();
  }

  @Override
  public CompletableFuture<Outcome> submit(Command command) {
    return submit(command, false);
  }

  @Override
  public CompletableFuture<Outcome> submitPatiently(Command command) {
    return submit(command, true);
  }

  private CompletableFuture<Outcome> submit(Command command, boolean patient) {
    byte[] encoded = Codec.command(new Encoder(), command).toBytes();
    if (encoded.length >= MAX_COMMAND_BYTES) {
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
    return couriers
        .with(courier -> courier.send(encoded, patient))
        .thenApply(
            outcome -> {
              if (command instanceof Command.Abort && Courier.hasExpired(outcome)) {
                throw new HindsightException(
                    ErrorCode.WRITE_OUTCOME_UNKNOWN, ((Outcome.Refused) outcome).message());
              }
              return outcome;
            });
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

  private <T> CompletableFuture<T> lookUp(LookUp lookUp, Function<Decoder, T> reader) {
    return closed ? stopping() : lookUp.ask(relays, quickestFirst, reader);
  }

  @Override
  public void listen(CommitListener listener) {
    copy.listen(listener);
  }

  @Override
  public void close() {
    closed = true;
    relays.close();
  }

  private static <T> CompletableFuture<T> stopping() {
    return CompletableFuture.failedFuture(
        new HindsightException(ErrorCode.LEDGER_UNREACHABLE, "this node is stopping"));
  }
}
