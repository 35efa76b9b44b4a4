package dev.hindsight.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.PartPlacement;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.StorePart;
import dev.hindsight.cli.client.TextTable;
import dev.hindsight.cli.local.AdminClient;
import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.cli.local.NodeProcess;
import dev.hindsight.node.NodeReport;
import dev.hindsight.node.NodeState;
import dev.hindsight.node.config.ConfigJson;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.sharding.ShardingLoop;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show each node's roles, shards and state.")
final class StatusCommand implements Callable<Integer> {
  private static final long LEDGER_WAIT_SECONDS = 2;

  /**
   * {@code sharding} has a line for each split or move under way, and for what holds them up, and
   * {@code tables} one for each part of a store.
   */
  record Status(
      List<URI> gateways, List<NodeRow> nodes, List<String> sharding, List<String> tables) {}

  /** The process and the folder are known only for a local cluster. */
  record NodeRow(
      String name,
      @Nullable Long pid,
      List<Role> roles,
      List<ShardRow> shards,
      List<ShardRow> follows,
      @Nullable String dir,
      String address,
      String state,
      String waitingFor) {}

  /** A shard, numbered within its store in the order of keys. */
  record ShardRow(String store, int shard) {
    @Override
    public String toString() {
      return store + "/" + shard;
    }
  }

  @Mixin FolderOption folder = new FolderOption();

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    Status status = of(folder.open());
    System.out.print(json ? ConfigJson.pretty(status) + "\n" : text(status));
    return 0;
  }

  private static Status of(LocalCluster cluster) throws IOException {
    try (AdminClient operator = cluster.connect()) {
      Map<String, NodeReport> reports = operator.reports(cluster.names());
      Layout layout = operator.lastKnownLayout(reports);
      boolean local = cluster.isLocal();
      List<NodeRow> rows = new ArrayList<>();
      for (NodeConfig node : cluster.config().nodes()) {
        String name = node.name();
        NodeProcess process = cluster.process(name);
        Long pid = process.find().map(ProcessHandle::pid).orElse(null);
        NodeReport report = requireNonNull(reports.get(name));
        NodeState state = (local && pid == null) ? NodeState.STOPPED : report.state();
        rows.add(
            new NodeRow(
                name,
                pid,
                node.roles(),
                shards(layout, shard -> shard.voters().contains(name)),
                shards(
                    layout,
                    shard -> shard.nodes().contains(name) && !shard.voters().contains(name)),
                local ? process.folder().toString() : null,
                node.address(),
                state.toString(),
                report.waitingFor()));
      }
      List<String> planners =
          cluster.config().namesWith(Role.PLANNER).stream()
              .filter(name -> requireNonNull(reports.get(name)).state().answers())
              .toList();
      return new Status(
          cluster.config().gateways(),
          rows,
          ShardingLoop.status(operator.network(), planners).orElse(List.of()),
          tables(operator, reports));
    }
  }

  /** Only a node that has served tables makes it worth waiting a moment for the ledger. */
  private static List<String> tables(AdminClient operator, Map<String, NodeReport> reports) {
    if (reports.values().stream()
        .flatMap(report -> report.reads().keySet().stream())
        .noneMatch(StorePart::isNumber)) {
      return List.of();
    }
    return operator
        .ledger()
        .snapshot()
        .thenApply(
            catalog ->
                PartPlacement.allIn(catalog).stream()
                    .map(placed -> placed.describe(catalog.layout()))
                    .toList())
        .exceptionally(_ -> List.of())
        .completeOnTimeout(List.of(), LEDGER_WAIT_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  private static List<ShardRow> shards(Layout layout, Predicate<Shard> wanted) {
    List<ShardRow> rows = new ArrayList<>();
    for (Store store : layout.liveStores()) {
      List<Shard> shards = layout.shardsOf(store.id());
      IntStream.range(0, shards.size())
          .filter(number -> wanted.test(shards.get(number)))
          .forEach(number -> rows.add(new ShardRow(store.name(), number)));
    }
    return rows;
  }

  private static String text(Status status) {
    TextTable table = new TextTable("NAME", "STATE", "PID", "ROLES", "SHARDS", "FOLLOWS", "");
    for (NodeRow node : status.nodes()) {
      table.add(
          node.name(),
          node.state(),
          node.pid() == null ? "-" : node.pid(),
          join(node.roles()),
          join(node.shards()),
          join(node.follows()),
          node.waitingFor());
    }
    return "Gateways: "
        + join(status.gateways())
        + "\n"
        + table
        + lines("Sharding: ", status.sharding())
        + lines("Tables: ", status.tables());
  }

  private static String lines(String label, List<String> lines) {
    return lines.stream().map(line -> label + line + "\n").collect(Collectors.joining());
  }

  static String join(List<?> items) {
    return items.stream().map(Object::toString).collect(Collectors.joining(" "));
  }
}
