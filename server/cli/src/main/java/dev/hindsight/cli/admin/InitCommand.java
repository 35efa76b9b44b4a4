package dev.hindsight.cli.admin;

import dev.hindsight.cli.client.GatewayOptions;
import dev.hindsight.cli.client.TextTable;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Secrets;
import dev.hindsight.node.config.TextFiles;
import dev.hindsight.node.config.Usage;
import dev.hindsight.node.deploy.Deployment;
import dev.hindsight.node.deploy.Host;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = "Write the configuration and credentials of a cluster on real machines.")
final class InitCommand implements Callable<Integer> {
  static final int DEFAULT_NODE_PORT = 7170;

  @Option(
      names = "--hosts",
      required = true,
      paramLabel = "FILE",
      description =
          "One node a line: HOST[:PORT] [ZONE] [cores=N]. A shard's replicas go to different zones, and ledger members to the largest machines.")
  Path hosts = Path.of("");

  @Option(names = "--out", required = true, paramLabel = "D", description = "The folder to write.")
  Path out = Path.of("");

  @Mixin TopologyOptions topology = new TopologyOptions();
  @Mixin SettingsOptions settings = new SettingsOptions();

  @Option(names = "--nodes", paramLabel = "N", description = "Use only the first N lines.")
  @Nullable Integer nodes;

  @Option(names = "--port", paramLabel = "PORT", description = "For clients. Default: 7070.")
  int port = GatewayOptions.DEFAULT_PORT;

  @Option(names = "--node-port", paramLabel = "PORT", description = "Between nodes. Default: 7170.")
  int nodePort = DEFAULT_NODE_PORT;

  @Override
  public Integer call() throws IOException {
    List<Host> listed = Host.parse(TextFiles.read(hosts), nodePort);
    int count = nodes == null ? listed.size() : nodes;
    Usage.require(
        count >= 1 && count <= listed.size(), "--nodes must be from 1 to " + listed.size());
    ClusterConfig config =
        Deployment.create(
            out,
            topology.topology(),
            settings.of(topology.topology()),
            listed.subList(0, count),
            port);
    TextTable table = new TextTable("NAME", "ADDRESS", "ZONE", "ROLES");
    for (NodeConfig node : config.nodes()) {
      table.add(
          node.name(),
          node.address(),
          String.valueOf(node.zone()),
          StatusCommand.join(node.roles()));
    }
    Secrets secrets = new Secrets(out);
    System.out.printf(
        """
        %s
        Copy %s and the files in %s into one folder on each machine, and run there:
          hindsight node --config cluster.json --name NAME --data DIR
        Clients use:
          --url %s --authority %s --token-file %s
        """,
        table,
        out.resolve(ClusterConfig.FILE_NAME),
        secrets.issuedTo("NAME").folder(),
        config.gateways().getFirst(),
        secrets.authority(),
        secrets.adminToken());
    return 0;
  }
}
