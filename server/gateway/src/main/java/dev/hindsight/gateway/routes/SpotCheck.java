package dev.hindsight.gateway.routes;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Network;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Compares another node's census with what this gateway finds in one shard of each store. If they
 * differ, one of the two is cut off from that store. For any thread.
 */
public final class SpotCheck {
  /**
   * A balancer checks each gateway every second. So findings that agree count for a second for each
   * so many gateways, and replicas get about as many probes from a thousand as from a hundred.
   */
  private static final int GATEWAYS_PER_SECOND = 100;

  private record Findings(List<Shard> samples, ReplicaCensus own, long nanos) {
    boolean bearOut(ReplicaCensus other) {
      return samples.stream().allMatch(each -> other.hasMajority(each) == own.hasMajority(each));
    }
  }

  private final Network network;
  private final long keptNanos;
  private volatile @Nullable Findings last;

  public SpotCheck(Network network, int gateways) {
    this.network = network;
    keptNanos = TimeUnit.SECONDS.toNanos(gateways / GATEWAYS_PER_SECOND);
  }

  /** The other's census, unless this gateway finds otherwise. It does not fail. */
  public CompletableFuture<Optional<ReplicaCensus>> check(
      Layout layout, CompletableFuture<Optional<ReplicaCensus>> told) {
    // Always the same ones, so that the verdict is steady.
    List<Shard> samples =
        layout.liveStores().stream()
            .map(store -> layout.shardsOf(store.id()))
            .map(shards -> shards.get(Math.floorMod(network.self().hashCode(), shards.size())))
            .toList();
    Findings known = last;
    if (known == null
        || Time.nanos() - known.nanos >= keptNanos
        || !known.samples.equals(samples)) {
      return checkAfresh(samples, told);
    }
    return told.thenCompose(
        other -> other.stream().allMatch(known::bearOut) ? told : checkAfresh(samples, told));
  }

  private CompletableFuture<Optional<ReplicaCensus>> checkAfresh(
      List<Shard> samples, CompletableFuture<Optional<ReplicaCensus>> told) {
    long nanos = Time.nanos();
    return told.thenCombine(
        ReplicaCensus.take(network, samples),
        (other, own) -> {
          Findings found = new Findings(samples, own, nanos);
          last = found;
          return other.filter(found::bearOut);
        });
  }
}
