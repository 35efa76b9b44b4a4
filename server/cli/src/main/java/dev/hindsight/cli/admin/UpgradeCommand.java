package dev.hindsight.cli.admin;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.cli.client.TextTable;
import dev.hindsight.cli.local.AdminClient;
import dev.hindsight.core.Release;
import dev.hindsight.node.config.Usage;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    description = "Show each node's release and the cluster's level, or finish an upgrade.")
final class UpgradeCommand extends ChangeCommand {
  @Option(
      names = "--finish",
      description = "Raise the level, once every node has the new release. There is no way back.")
  boolean finish;

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "NODE",
      description =
          "With --finish: nodes that are down. They can return only with the new release.")
  List<String> without = List.of();

  @Override
  boolean onlyLooks() {
    return !finish;
  }

  @Override
  void change(Reconfiguration reconfiguration) {
    Usage.require(finish || without.isEmpty(), "--without goes with --finish");
    without.forEach(reconfiguration.cluster().config()::node);
    AdminClient operator = reconfiguration.operator();
    List<String> nodes = reconfiguration.cluster().names();
    Map<String, Release> releases = operator.releases(nodes);
    print(nodes, releases);

    Catalog catalog = Fiber.await(operator.ledger().snapshot());
    int level = catalog.level();
    int goal = releases.values().stream().mapToInt(Release::highestLevel).reduce(level, Math::max);
    if (goal == level) {
      System.out.printf("The cluster is at level %d, the highest that its nodes have.%n", level);
      return;
    }
    String obstacles = String.join("; ", obstacles(goal, nodes, releases, catalog.layout()));
    if (!finish) {
      System.out.printf(
          "The cluster is at level %d. %s.%n",
          level,
          obstacles.isEmpty()
              ? "--finish raises it to " + goal
              : "Level " + goal + " must wait: " + obstacles);
      return;
    }
    Usage.require(obstacles.isEmpty(), "the cluster stays at level " + level + ": " + obstacles);
    Fiber.await(operator.ledger().amend(new Change.RaiseLevel(goal)));
    // An idle node would not hear of it for a while.
    operator.network().learnLevel(goal);
    operator.releases(nodes);
    System.out.printf("The cluster is now at level %d.%n", goal);
  }

  private List<String> obstacles(
      int goal, List<String> nodes, Map<String, Release> releases, Layout layout) {
    List<String> obstacles = new ArrayList<>();
    for (String node : nodes) {
      Release release = releases.get(node);
      if (release == null && !without.contains(node)) {
        obstacles.add(node + " does not answer (start it, or name it with --without)");
      } else if (release != null && release.highestLevel() < goal) {
        obstacles.add(node + " needs the new release");
      }
    }
    layout.shards().stream()
        .filter(shard -> !shard.retired())
        .flatMap(shard -> shard.nodes().stream())
        .distinct()
        .filter(node -> !nodes.contains(node))
        .forEach(node -> obstacles.add(node + " is missing from this cluster.json"));
    if (Release.OWN.highestLevel() < goal) {
      obstacles.add("this command needs the new release");
    }
    return obstacles;
  }

  private static void print(List<String> nodes, Map<String, Release> releases) {
    TextTable table = new TextTable("NAME", "RELEASE", "RUNS AT");
    for (String node : nodes) {
      Release release = releases.get(node);
      if (release == null) {
        table.add(node, "unreachable", "-");
      } else {
        table.add(node, release.name(), release.levels());
      }
    }
    System.out.print(table);
  }
}
