package dev.hindsight.cli.admin;

import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Time;
import dev.hindsight.node.NodeReport;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Usage;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "rebalance",
    description = "Watch the traffic, then give busy shards read-only replicas on idle nodes.")
final class RebalanceCommand extends ChangeCommand {
  @Option(names = "--watch", paramLabel = "10s", description = "How long to measure.")
  Duration watch = Duration.ofSeconds(10);

  @Option(
      names = "--copies",
      paramLabel = "N",
      description = "The most to add, in each cell. Default: 16.")
  int replicas = 16;

  @Option(names = "--dry-run", description = "Only say what would be added.")
  boolean dryRun;

  /**
   * Finds shards that are busy at other hours than the watch. It is off because those counts keep
   * traffic that has since gone. Turn it on to rebalance at a quiet time. See journal/scale.md.
   */
  @Option(
      names = "--history",
      description = "Judge shards by all their runs since their nodes started, not by the watch.")
  boolean history;

  @Override
  void change(Reconfiguration reconfiguration) throws IOException {
    Usage.require(watch.toMillis() >= 100, "--watch must be at least 0.1s");
    Layout layout = reconfiguration.operator().layout();
    List<Balance> balances = measure(reconfiguration, layout);
    double before = busiest(balances);
    Confinement confinement = reconfiguration.confinement();
    Predicate<Balance.Addition> allowed =
        addition -> confinement.allows(layout, layout.shard(addition.shard()), addition.node());
    List<Balance.Addition> additions =
        balances.stream().flatMap(balance -> balance.plan(replicas, allowed).stream()).toList();
    for (Balance.Addition addition : additions) {
      Shard shard = layout.shard(addition.shard());
      if (dryRun) {
        System.out.printf(
            "%s would get a replica of %s.%n", addition.node(), reconfiguration.nameOf(shard));
      } else {
        reconfiguration.beginReplica(shard, addition.node());
      }
    }
    if (!dryRun) {
      for (Balance.Addition addition : additions) {
        reconfiguration.finishReplica(layout.shard(addition.shard()), addition.node(), false);
      }
    }
    System.out.printf(
        "The busiest replica node uses %.2f cores. With %d more replicas, it should use %.2f.%n",
        before, additions.size(), busiest(balances));
  }

  private static double busiest(List<Balance> balances) {
    return balances.stream()
        .flatMap(balance -> balance.loads().values().stream())
        .max(Double::compare)
        .orElseThrow(() -> Usage.error("no replica node is ready"));
  }

  /** A cell's gateways read from that cell, so each is balanced by itself. */
  private List<Balance> measure(Reconfiguration reconfiguration, Layout layout) {
    ClusterConfig config = reconfiguration.cluster().config();
    List<String> nodes = config.namesWith(Role.REPLICA);
    Map<String, NodeReport> first = reconfiguration.operator().reports(nodes);
    long start = Time.nanos();
    Fiber.sleepNanos(watch.toNanos());
    ReplicaLoad traffic =
        new ReplicaLoad(first, reconfiguration.operator().reports(nodes), Time.nanos() - start);
    List<List<String>> groups = config.cells().isEmpty() ? List.of(nodes) : config.cells();
    return groups.stream()
        .map(group -> traffic.balance(layout, group, config.namesWith(Role.GATEWAY), history))
        .toList();
  }
}
