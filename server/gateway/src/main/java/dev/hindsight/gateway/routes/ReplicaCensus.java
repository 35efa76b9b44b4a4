package dev.hindsight.gateway.routes;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.ReplicaWait;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Which replicas serve.
 *
 * @param applied by shard, the version that each of its serving replicas has applied
 * @param diskless the nodes that serve reads, and whose disks take no writes
 */
public record ReplicaCensus(Map<Integer, Map<String, Long>> applied, Set<String> diskless) {
  static final ReplicaCensus NONE = new ReplicaCensus(Map.of(), Set.of());

  private static final long PROBE_MILLIS = 1000;

  /** Short enough to ask before a refusal. */
  private static final long BRIEF_PROBE_MILLIS = 150;

  private record Replica(int shard, String node) {}

  /** Asks every replica. It does not fail. */
  public static CompletableFuture<ReplicaCensus> take(Network network, Layout layout) {
    return take(network, liveShards(layout));
  }

  /**
   * Whether a shard of a store has too few voters left for a write. Only those that cannot be
   * reached or answer no ping count as lost. A slow one may just be busy, and one that is not ready
   * may be opening the halves of a split. It does not fail.
   */
  public static CompletableFuture<Boolean> isDown(Network network, Layout layout, int store) {
    CompletableFuture<Boolean> down = CompletableFuture.completedFuture(false);
    for (Shard shard : layout.shardsOf(store)) {
      CompletableFuture<Integer> left = CompletableFuture.completedFuture(0);
      for (String voter : shard.voters()) {
        left =
            left.thenCombine(
                ask(network, new Replica(shard.id(), voter))
                    .handle((_, failure) -> failure == null || ReplicaWait.isLate(failure) ? 1 : 0)
                    .completeOnTimeout(
                        network.isSilent(voter) ? 0 : 1, BRIEF_PROBE_MILLIS, TimeUnit.MILLISECONDS),
                Integer::sum);
      }
      down = down.thenCombine(left, (known, voters) -> known || voters < shard.majority());
    }
    return down;
  }

  boolean hasMajority(Shard shard) {
    return servingVoters(shard) >= shard.majority();
  }

  int servingVoters(Shard shard) {
    return (int) shard.voters().stream().filter(serving(shard.id())::containsKey).count();
  }

  static CompletableFuture<ReplicaCensus> take(Network network, List<Shard> shards) {
    ReplicaCensus census =
        new ReplicaCensus(new ConcurrentHashMap<>(), ConcurrentHashMap.newKeySet());
    return CompletableFuture.allOf(
            replicasOf(shards)
                .map(replica -> census.probe(network, replica))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> census);
  }

  private static List<Shard> liveShards(Layout layout) {
    return layout.shards().stream().filter(shard -> !shard.retired()).toList();
  }

  private static Stream<Replica> replicasOf(List<Shard> shards) {
    return shards.stream()
        .flatMap(shard -> shard.nodes().stream().map(node -> new Replica(shard.id(), node)));
  }

  private static CompletableFuture<byte[]> ask(Network network, Replica replica) {
    byte[] request = new ReplicaRequest.Probe().encode(replica.shard);
    return network.call(replica.node, Service.REPLICA, request, PROBE_MILLIS);
  }

  private CompletableFuture<?> probe(Network network, Replica replica) {
    return ask(network, replica)
        .thenApply(Decoder::new)
        .thenAccept(
            reply -> {
              add(replica, reply.number());
              if (!reply.bool()) {
                diskless.add(replica.node);
              }
            })
        .exceptionally(_ -> null);
  }

  private void add(Replica replica, long version) {
    applied
        .computeIfAbsent(replica.shard, _ -> new ConcurrentHashMap<>())
        .put(replica.node, version);
  }

  Map<String, Long> serving(int shard) {
    return applied.getOrDefault(shard, Map.of());
  }

  /** Writes only what is wrong, so its length does not grow with a sound cluster. */
  public Encoder encodeTrouble(Layout layout, Encoder out) {
    return out.list(diskless, Encoder::string)
        .list(
            replicasOf(liveShards(layout))
                .filter(each -> !serving(each.shard).containsKey(each.node))
                .toList(),
            (_, silent) -> out.number(silent.shard).string(silent.node));
  }

  /** Reads that. All other replicas of the layout serve, and their versions are given as 0. */
  public static ReplicaCensus decodeTrouble(Layout layout, Decoder in) {
    ReplicaCensus census = new ReplicaCensus(new HashMap<>(), Set.copyOf(in.list(Decoder::string)));
    Set<Replica> silent = Set.copyOf(in.list(_ -> new Replica(in.natural(), in.string())));
    replicasOf(liveShards(layout))
        .filter(each -> !silent.contains(each))
        .forEach(each -> census.add(each, 0));
    return census;
  }
}
