package dev.hindsight.cli.admin;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.StorePart;
import dev.hindsight.node.NodeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What some replica nodes said of their work, at the start and the end of a watch. */
record ReplicaLoad(Map<String, NodeReport> first, Map<String, NodeReport> last, long nanos) {
  /**
   * Models those of the nodes that were ready throughout. Their CPU time is shared among shards by
   * how often queries opened each.
   *
   * @param gateways nodes whose work would stay where it is, whatever became of their shards
   * @param history whether to count all the runs since each node started, or those of the watch
   */
  Balance balance(Layout layout, List<String> nodes, List<String> gateways, boolean history) {
    Map<Integer, Double> shardCores = new HashMap<>();
    Map<Integer, Double> readsPerNano = new HashMap<>();
    Map<String, Double> fixedCores = new HashMap<>();
    for (String node : nodes) {
      NodeReport earlier = first.getOrDefault(node, NodeReport.UNREACHABLE);
      NodeReport report = last.getOrDefault(node, NodeReport.UNREACHABLE);
      if (!report.state().isReady() || report.life() != earlier.life()) {
        continue;
      }
      double cores = (double) (report.cpuNanos() - earlier.cpuNanos()) / nanos;
      Map<Integer, Long> reads = new HashMap<>(report.reads());
      if (!history) {
        earlier.reads().forEach((shard, count) -> reads.merge(shard, -count, Long::sum));
      }
      long all = reads.values().stream().mapToLong(count -> count).sum();
      boolean fixed = all == 0 || gateways.contains(node);
      fixedCores.put(node, fixed && (!history || gateways.contains(node)) ? cores : 0);
      if (!fixed) {
        reads.forEach(
            (shard, count) -> {
              if (StorePart.isNumber(shard)) {
                // The planners move tables by themselves.
                fixedCores.merge(node, cores * count / all, Double::sum);
                return;
              }
              shardCores.merge(shard, cores * count / all, Double::sum);
              readsPerNano.merge(
                  shard, (double) count / Math.max(1, report.ageNanos()), Double::sum);
            });
      }
    }
    if (history) {
      // A node's CPU time over its life includes loads and compiling, so only its reads count.
      double coresPerRate = sum(shardCores) / sum(readsPerNano);
      readsPerNano.forEach((shard, rate) -> shardCores.put(shard, rate * coresPerRate));
    }
    return new Balance(layout, shardCores, fixedCores);
  }

  private static double sum(Map<Integer, Double> byShard) {
    return byShard.values().stream().mapToDouble(value -> value).sum();
  }
}
