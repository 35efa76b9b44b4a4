package dev.hindsight.copy;

import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.CopyHolders;
import dev.hindsight.writer.protocol.ShardBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Tells gateways of a bulk load before it commits, and waits a while for them to take it in. */
final class LoadNotices implements CopyHolders {
  static final int EXPECT = 2;

  /** A gateway answers within this time, with a byte if it is still at work. */
  static final long POLL_MILLIS = 400;

  private static final long SILENCE_MILLIS = 2_000;
  private static final long LEAST_WAIT_MILLIS = 10_000;
  private static final long MOST_WAIT_MILLIS = 120_000;

  /** A gateway rewrites every chunk that a load touches, which is far more than its files. */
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
    byte[] request = new Encoder().number(EXPECT).bytes(ShardBatch.encode(load)).toBytes();
    long neededMillis = LEAST_WAIT_MILLIS + StagedLoads.bytes(load) / BYTES_PER_MILLI;
    long waitMillis = Math.min(mostMillis, Math.min(MOST_WAIT_MILLIS, neededMillis));
    long endNanos = Time.nanos() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
    return CompletableFuture.allOf(
            gateways.stream()
                .map(gateway -> poll(gateway, request, endNanos))
                .toArray(CompletableFuture[]::new))
        .completeOnTimeout(null, mostMillis, TimeUnit.MILLISECONDS);
  }

  private CompletableFuture<?> poll(String gateway, byte[] request, long endNanos) {
    return network
        .call(gateway, Service.COPY, request, SILENCE_MILLIS)
        .handle(
            (reply, failure) -> failure == null && reply.length > 0 && Time.nanos() - endNanos < 0)
        .thenCompose(
            again ->
                again ? poll(gateway, request, endNanos) : CompletableFuture.completedFuture(null));
  }
}
