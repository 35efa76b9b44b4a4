package dev.hindsight.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.hindsight.cli.client.GatewayOptions;
import dev.hindsight.cli.client.Progress;
import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.node.LevelGate;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "up",
    description = {
      "Start a cluster of processes on this machine, and return when it answers queries.",
      "In a folder that holds a cluster, it restarts that cluster with its data."
    })
final class UpCommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec spec;
  @Mixin FolderOption folder = new FolderOption();
  @Mixin TopologyOptions topology = new TopologyOptions();
  @Mixin SettingsOptions settings = new SettingsOptions();

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Pack the roles into N processes. Default: a process for each.")
  @Nullable Integer nodes;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The first gateway's. Default: 7070.")
  @Nullable Integer port;

  @Option(
      names = "--node-port",
      paramLabel = "PORT",
      description = "Have nodes talk TCP from this port upward, not over Unix sockets.")
  int nodePort;

  @Override
  public Integer call() throws IOException {
    boolean isNew = !LocalCluster.existsIn(folder.path);
    LocalCluster cluster = isNew ? create() : reopen();
    int count = cluster.names().size();
    try (Progress progress = new Progress()) {
      cluster.up(
          ready -> progress.show(() -> "Starting: " + ready + " of " + count + " nodes are ready"));
    }
    if (!isNew && (settings.policy.isGiven() || settings.noCopy != null)) {
      try (Reconfiguration reconfiguration = new Reconfiguration(cluster)) {
        cluster.reconfigure(present -> settings.publishedOver(present, reconfiguration));
        reconfiguration.operator().audit(ChangeCommand.lineOf(requireNonNull(spec)), "OK");
      }
    }
    System.out.printf(
        "The cluster is up, with %d node%s. Gateways:%n", count, count == 1 ? "" : "s");
    cluster.config().gateways().forEach(gateway -> System.out.println("  " + gateway));
    return 0;
  }

  private LocalCluster create() throws IOException {
    Usage.require(nodes == null || (nodes >= 1 && nodes <= 2000), "--nodes must be from 1 to 2000");
    return LocalCluster.create(
        folder.path,
        topology.topology(),
        settings.of(topology.topology()),
        nodes == null ? 0 : nodes,
        port == null ? GatewayOptions.DEFAULT_PORT : port,
        nodePort);
  }

  /** The highest that its nodes have on their disks, unless none has ever run. */
  private static OptionalInt notedLevel(LocalCluster cluster) {
    return cluster.names().stream()
        .map(name -> cluster.process(name).folder())
        .filter(Files::exists)
        .mapToInt(node -> LevelGate.notedIn(node, cluster.config().id()))
        .max();
  }

  private LocalCluster reopen() throws IOException {
    LocalCluster cluster = folder.open();
    cluster.requireLocal();
    ClusterConfig config = cluster.config();
    settings.checkStores(cluster);
    boolean moves = port != null && port != config.gateways().getFirst().getPort();
    LocalCluster.Edit edit =
        present -> {
          ClusterConfig changed = present.withSettings(settings.over(present.settings()));
          return port != null && moves ? LocalCluster.withGatewaysFrom(changed, port) : changed;
        };
    if (!edit.of(config).equals(config)) {
      Usage.require(
          !(moves || settings.needRestart(config.settings()))
              || cluster.names().stream().allMatch(name -> cluster.process(name).find().isEmpty()),
          "run 'cluster down' before changing the cluster's ports or settings");
      notedLevel(cluster).ifPresent(settings::requireKnownAt);
      cluster.reconfigure(edit);
    }
    List<String> unused =
        Stream.concat(TopologyOptions.NAMES.stream(), Stream.of("--nodes", "--node-port"))
            .filter(requireNonNull(spec).commandLine().getParseResult()::hasMatchedOption)
            .toList();
    if (!unused.isEmpty()) {
      System.err.printf(
          "%s holds a cluster, which keeps its shape (%s: only for a new one).%n",
          folder.path, String.join(", ", unused));
    }
    return cluster;
  }
}
