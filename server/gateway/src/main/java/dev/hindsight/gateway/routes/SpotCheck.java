package dev.hindsight.gateway.routes;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Network;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares another node's census with what this gateway finds in one shard of each store, and in
 * each shard that either of them has reason to doubt. If they differ, one of the two is cut off
 * from that store. For any thread.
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
    return told.thenCompose(
        other -> other.map(census -> check(samples(layout, census), census)).orElse(told));
  }

  /** The usual ones are always the same, so that the verdict is steady. */
  private List<Shard> samples(Layout layout, ReplicaCensus other) {
    List<List<Shard>> stores =
        layout.liveStores().stream().map(store -> layout.shardsOf(store.id())).toList();
    return Stream.concat(
            stores.stream()
                .map(shards -> shards.get(Math.floorMod(network.self().hashCode(), shards.size()))),
            stores.stream()
                .flatMap(List::stream)
                .filter(shard -> !other.hasMajority(shard) || isSilent(shard)))
        .distinct()
        .toList();
  }

  private boolean isSilent(Shard shard) {
    return shard.voters().stream().filter(voter -> !network.isSilent(voter)).count()
        < shard.majority();
  }

  private CompletableFuture<Optional<ReplicaCensus>> check(
      List<Shard> samples, ReplicaCensus other) {
    long nanos = Time.nanos();
    Findings known = last;
    if (known != null
        && nanos - known.nanos < keptNanos
        && known.samples.equals(samples)
        && known.bearOut(other)) {
      return CompletableFuture.completedFuture(Optional.of(other));
    }
    return ReplicaCensus.take(network, samples)
        .thenApply(
            own -> {
              Findings found = new Findings(samples, own, nanos);
              last = found;
              return Optional.of(other).filter(found::bearOut);
            });
  }
}
