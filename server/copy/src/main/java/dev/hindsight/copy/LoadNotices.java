package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.PartPlacement;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.copy.parts.PartNodes;
import dev.hindsight.copy.parts.TableRequest;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.CopyHolders;
import dev.hindsight.writer.protocol.ShardBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Tells gateways and the holders of tables of a bulk load before it commits, and waits a while for
 * them to take it in.
 */
final class LoadNotices implements CopyHolders {
  static final int EXPECT = 2;

  /** A holder answers within this time, with a byte if it is still at work. */
  static final long POLL_MILLIS = 400;

  private static final long SILENCE_MILLIS = 2_000;
  private static final long LEAST_WAIT_MILLIS = 10_000;
  private static final long MOST_WAIT_MILLIS = 120_000;

  /** A holder rewrites every chunk that a load touches, which is far more than its files. */
  private static final long BYTES_PER_MILLI = 200;

  private final Network network;
  private final List<String> gateways;
  private final CopySettings settings;

  LoadNotices(Network network, List<String> gateways, CopySettings settings) {
    this.network = network;
    this.gateways = gateways;
    this.settings = settings;
  }

  @Override
  public Confinement confinement() {
    return settings.confinement();
  }

  @Override
  public boolean mayCopy(Store store) {
    return settings.mayCopy(store);
  }

  @Override
  public CompletableFuture<?> expect(List<ShardBatch> load, long mostMillis) {
    return expect(gateways, Service.COPY, notice(load), load, mostMillis);
  }

  @Override
  public CompletableFuture<?> expectAtStores(
      Catalog catalog, List<ShardBatch> load, long mostMillis) {
    PartNodes nodes = new PartNodes(catalog, settings.confinement());
    List<CompletableFuture<?>> waits = new ArrayList<>();
    for (PartPlacement placed : PartPlacement.allIn(catalog)) {
      List<Shard> shards = placed.part().shards(catalog.layout());
      List<ShardBatch> own =
          load.stream()
              .filter(each -> shards.contains(catalog.layout().shard(each.shard())))
              .toList();
      if (!own.isEmpty()) {
        waits.add(
            expect(
                nodes.holders(placed),
                Service.TABLES,
                TableRequest.toPart(placed.part(), notice(own)),
                own,
                mostMillis));
      }
    }
    return CompletableFuture.allOf(waits.toArray(CompletableFuture[]::new));
  }

  private static byte[] notice(List<ShardBatch> load) {
    return new Encoder().number(EXPECT).bytes(ShardBatch.encode(load)).toBytes();
  }

  private CompletableFuture<?> expect(
      List<String> holders,
      Service service,
      byte[] request,
      List<ShardBatch> load,
      long mostMillis) {
    long neededMillis = LEAST_WAIT_MILLIS + StagedLoads.bytes(load) / BYTES_PER_MILLI;
    long waitMillis = Math.min(mostMillis, Math.min(MOST_WAIT_MILLIS, neededMillis));
    long endNanos = Time.nanos() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
    return CompletableFuture.allOf(
            holders.stream()
                .map(holder -> poll(holder, service, request, endNanos))
                .toArray(CompletableFuture[]::new))
        .completeOnTimeout(null, mostMillis, TimeUnit.MILLISECONDS);
  }

  private CompletableFuture<?> poll(String holder, Service service, byte[] request, long endNanos) {
    return network
        .call(holder, service, request, SILENCE_MILLIS)
        .handle(
            (reply, failure) -> failure == null && reply.length > 0 && Time.nanos() - endNanos < 0)
        .thenCompose(
            again ->
                again
                    ? poll(holder, service, request, endNanos)
                    : CompletableFuture.completedFuture(null));
  }
}
