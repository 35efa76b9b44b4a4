package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.PartPlacement;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.copy.parts.PartNodes;
import dev.hindsight.copy.parts.TableRequest;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.CopyHolders;
import dev.hindsight.writer.protocol.ShardBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Tells gateways and the holders of tables of a bulk load before it commits, and waits a while for
 * them to take it in. Notices to gateways go down the {@link GatewayTree}.
 */
final class LoadNotices implements CopyHolders {
  static final int EXPECT = 2;

  /** The tag of a notice for a {@link LoadRelay} and all below it. */
  static final int PASS_ON = 6;

  /** A holder answers within this time, with a byte if it is still at work. */
  static final long POLL_MILLIS = 400;

  private static final long SILENCE_MILLIS = 2_000;
  private static final long LEAST_WAIT_MILLIS = 10_000;
  private static final long MOST_WAIT_MILLIS = 120_000;

  /** A holder rewrites every chunk that a load touches, which is far more than its files. */
  private static final long BYTES_PER_MILLI = 200;

  /** A load's encoded batches, and for how long its holders are waited for. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Notice(byte[] load, long waitMillis) {
    static Notice in(byte[] passingOn) {
      Decoder in = new Decoder(passingOn);
      var _ = in.natural();
      return new Notice(in.bytes(), in.number());
    }

    byte[] expecting() {
      return new Encoder().number(EXPECT).bytes(load).toBytes();
    }

    byte[] passingOn() {
      return new Encoder().number(PASS_ON).bytes(load).number(waitMillis).toBytes();
    }

    /** The end of a wait that begins now. */
    long endNanos() {
      return Time.nanos() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
    }
  }

  private final Network network;
  private final Supplier<List<String>> gateways;
  private final Map<ByteBuffer, CompletableFuture<?>> passedOn = new ConcurrentHashMap<>();
  private final CopySettings settings;

  LoadNotices(Network network, Supplier<List<String>> gateways, CopySettings settings) {
    this.network = network;
    this.gateways = gateways;
    this.settings = settings;
  }

  private GatewayTree tree() {
    return new GatewayTree(gateways.get());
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
    Notice notice = new Notice(ShardBatch.encode(load), waitMillis(load, mostMillis));
    CompletableFuture<?> taken =
        network.level() >= Release.THIRD_LEVEL
            ? tellFrom(tree().top(), notice, notice.endNanos())
            : tell(tree().gateways(), Service.COPY, notice.expecting(), notice.endNanos());
    return taken.completeOnTimeout(null, mostMillis, TimeUnit.MILLISECONDS);
  }

  /** Answers a request to tell this gateway and those below it, as a holder answers a notice. */
  CompletableFuture<byte[]> passOn(byte[] request) {
    ByteBuffer key = ByteBuffer.wrap(request);
    CompletableFuture<?> taken = passedOn.computeIfAbsent(key, _ -> tellOwn(Notice.in(request)));
    return polled(taken.whenComplete((_, _) -> passedOn.remove(key, taken)));
  }

  /** A holder's answer, for some work that it has begun. */
  static CompletableFuture<byte[]> polled(CompletableFuture<?> work) {
    return work.handle((_, _) -> new byte[0])
        .completeOnTimeout(new byte[1], POLL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private CompletableFuture<?> tellOwn(Notice notice) {
    long endNanos = notice.endNanos();
    return CompletableFuture.allOf(
        poll(network.self(), Service.COPY, notice.expecting(), endNanos),
        tellFrom(tree().childrenOf(network.self()), notice, endNanos));
  }

  /** Tells some gateways and all below them. It stands in for a parent that does not answer. */
  private CompletableFuture<?> tellFrom(List<String> gateways, Notice notice, long endNanos) {
    return all(
        gateways,
        gateway -> {
          List<String> children = tree().childrenOf(gateway);
          return children.isEmpty()
              ? poll(gateway, Service.COPY, notice.expecting(), endNanos)
              : poll(gateway, Service.LOAD_RELAY, notice.passingOn(), endNanos)
                  .thenCompose(
                      answered -> tellFrom(answered ? List.of() : children, notice, endNanos));
        });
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
        Notice notice = new Notice(ShardBatch.encode(own), waitMillis(own, mostMillis));
        byte[] request = TableRequest.toPart(placed.part(), notice.expecting());
        waits.add(tell(nodes.holders(placed), Service.TABLES, request, notice.endNanos()));
      }
    }
    return CompletableFuture.allOf(waits.toArray(CompletableFuture[]::new))
        .completeOnTimeout(null, mostMillis, TimeUnit.MILLISECONDS);
  }

  private static long waitMillis(List<ShardBatch> load, long mostMillis) {
    long neededMillis = LEAST_WAIT_MILLIS + StagedLoads.bytes(load) / BYTES_PER_MILLI;
    return Math.min(mostMillis, Math.min(MOST_WAIT_MILLIS, neededMillis));
  }

  private CompletableFuture<?> tell(
      List<String> holders, Service service, byte[] request, long endNanos) {
    return all(holders, holder -> poll(holder, service, request, endNanos));
  }

  private static CompletableFuture<?> all(
      List<String> nodes, Function<String, CompletableFuture<?>> work) {
    return CompletableFuture.allOf(nodes.stream().map(work).toArray(CompletableFuture[]::new));
  }

  /** Asks until the holder is done or the time is up. False if it fails to answer. */
  private CompletableFuture<Boolean> poll(
      String holder, Service service, byte[] request, long endNanos) {
    return network
        .call(holder, service, request, SILENCE_MILLIS)
        .handle((reply, _) -> Optional.ofNullable(reply))
        .thenCompose(
            reply ->
                reply.isPresent() && reply.get().length > 0 && Time.nanos() - endNanos < 0
                    ? poll(holder, service, request, endNanos)
                    : CompletableFuture.completedFuture(reply.isPresent()));
  }
}
