package dev.hindsight.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A model of where read work falls, on which to choose read-only replicas to add. */
final class Balance {
  /**
   * A replica is worth its disk and its writes only if it cuts the busiest holder's load this much.
   */
  private static final double WORTHWHILE = 0.9;

  record Addition(int shard, String node) {}

  private final Map<Integer, Double> shardCores;
  private final Map<Integer, List<String>> holders = new TreeMap<>();
  private final Map<String, Double> fixedCores;

  /**
   * @param shardCores the work of each shard, which its replicas share evenly
   * @param fixedCores for each node that may take replicas, the work that it has apart from shards
   */
  Balance(Layout layout, Map<Integer, Double> shardCores, Map<String, Double> fixedCores) {
    this.shardCores = shardCores;
    this.fixedCores = new TreeMap<>(fixedCores);
    for (Shard shard : layout.shards()) {
      List<String> live = shard.nodes().stream().filter(fixedCores::containsKey).toList();
      if (!shard.retired() && !live.isEmpty()) {
        holders.put(shard.id(), new ArrayList<>(live));
      }
    }
  }

  /** Each addition relieves the node that is then the busiest of those that can be relieved. */
  List<Addition> plan(int maxAdditions, Predicate<Addition> allowed) {
    List<Addition> additions = new ArrayList<>();
    while (additions.size() < maxAdditions) {
      Map<String, Double> loads = loads();
      Optional<Addition> next =
          holders.keySet().stream()
              .sorted(Comparator.comparingDouble(shard -> -peak(shard, loads)))
              .flatMap(shard -> relief(shard, loads, allowed).stream())
              .findFirst();
      if (next.isEmpty()) {
        break;
      }
      replicas(next.get().shard()).add(next.get().node());
      additions.add(next.get());
    }
    return additions;
  }

  private Optional<Addition> relief(
      int shard, Map<String, Double> loads, Predicate<Addition> allowed) {
    double share = shardCores.getOrDefault(shard, 0.0) / (replicas(shard).size() + 1);
    double peak = peak(shard, loads);
    double relieved = peak - share / replicas(shard).size();
    double mean = loads.values().stream().mapToDouble(load -> load).average().orElse(0);
    return loads.entrySet().stream()
        .filter(node -> !replicas(shard).contains(node.getKey()))
        .filter(node -> allowed.test(new Addition(shard, node.getKey())))
        .min(Map.Entry.comparingByValue())
        .filter(node -> Math.max(relieved, node.getValue() + share) < WORTHWHILE * peak)
        .filter(_ -> WORTHWHILE * peak > mean)
        .map(node -> new Addition(shard, node.getKey()));
  }

  private double peak(int shard, Map<String, Double> loads) {
    return replicas(shard).stream()
        .mapToDouble(node -> loads.getOrDefault(node, 0.0))
        .max()
        .orElse(0);
  }

  private List<String> replicas(int shard) {
    return requireNonNull(holders.get(shard));
  }

  /** The cores that each node uses, with the additions so far. */
  Map<String, Double> loads() {
    Map<String, Double> loads = new TreeMap<>(fixedCores);
    holders.forEach(
        (shard, nodes) ->
            nodes.forEach(
                node ->
                    loads.merge(
                        node, shardCores.getOrDefault(shard, 0.0) / nodes.size(), Double::sum)));
    return loads;
  }
}
