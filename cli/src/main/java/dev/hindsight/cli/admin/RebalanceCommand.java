package dev.hindsight.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.cli.config.ClusterConfig;
import dev.hindsight.cli.config.Role;
import dev.hindsight.cli.config.Usage;
import dev.hindsight.cli.node.NodeReport;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "rebalance",
    description = "Watch the traffic, then give busy shards read-only copies on idle nodes.")
final class RebalanceCommand extends ChangeCommand {
  @Option(names = "--watch", paramLabel = "10s", description = "How long to measure.")
  Duration watch = Duration.ofSeconds(10);

  @Option(names = "--copies", paramLabel = "N", description = "The most to add. Default: 16.")
  int copies = 16;

  @Option(names = "--dry-run", description = "Only say what would be added.")
  boolean dryRun;

  @Override
  void change(Changer changer) throws IOException {
    Usage.require(watch.toMillis() >= 100, "--watch must be at least 0.1s");
    Layout layout = changer.operator().layout();
    Balance balance = measure(changer, layout);
    double before = Collections.max(balance.loads().values());
    List<Balance.Addition> additions = balance.plan(copies);
    for (Balance.Addition addition : additions) {
      Shard shard = layout.shard(addition.shard());
      if (dryRun) {
        System.out.printf("%s would get a copy of %s.%n", addition.node(), changer.nameOf(shard));
      } else {
        changer.beginCopy(shard, addition.node());
      }
    }
    if (!dryRun) {
      for (Balance.Addition addition : additions) {
        changer.finishCopy(layout.shard(addition.shard()), addition.node(), false);
      }
    }
    System.out.printf(
        "The busiest replica node uses %.2f cores. With %d more copies, it should use %.2f.%n",
        before, additions.size(), Collections.max(balance.loads().values()));
  }

  /** Shares each node's CPU time among its shards by how often queries opened them. */
  private Balance measure(Changer changer, Layout layout) {
    ClusterConfig config = changer.cluster().config();
    List<String> nodes = config.namesWith(Role.REPLICA);
    Map<String, NodeReport> first = changer.operator().reports(nodes);
    long start = System.nanoTime();
    Fiber.sleepNanos(watch.toNanos());
    Map<String, NodeReport> last = changer.operator().reports(nodes);
    double nanos = (double) (System.nanoTime() - start);
    Map<Integer, Double> shardCores = new HashMap<>();
    Map<String, Double> fixedCores = new HashMap<>();
    last.forEach(
        (node, report) -> {
          NodeReport earlier = requireNonNull(first.get(node));
          if (report.state().isReady() && report.life() == earlier.life()) {
            double cores = (report.cpuNanos() - earlier.cpuNanos()) / nanos;
            Map<Integer, Long> reads = new HashMap<>(report.reads());
            earlier.reads().forEach((shard, count) -> reads.merge(shard, -count, Long::sum));
            long all = reads.values().stream().mapToLong(count -> count).sum();
            // A gateway's work would stay where it is, whatever became of its node's shards.
            boolean fixed = all == 0 || config.node(node).has(Role.GATEWAY);
            fixedCores.put(node, fixed ? cores : 0);
            reads.forEach(
                (shard, count) ->
                    shardCores.merge(shard, fixed ? 0 : cores * count / all, Double::sum));
          }
        });
    Usage.require(!fixedCores.isEmpty(), "no replica node is ready");
    return new Balance(layout, shardCores, fixedCores);
  }
}
