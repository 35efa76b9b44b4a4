package dev.hindsight.cli.local;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.node.NodeReport;
import dev.hindsight.node.NodeState;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.Secrets;
import dev.hindsight.node.config.Settings;
import dev.hindsight.node.config.Topology;
import dev.hindsight.node.deploy.Deployment;
import dev.hindsight.node.deploy.Host;
import dev.hindsight.wire.Address;
import dev.hindsight.wire.NettyNetwork;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminClientTest {
  @Test
  void aReportIsAwaitedLongerWhenManyNodesAreAskedOverTls(@TempDir Path folder) throws IOException {
    ClusterConfig config = configIn(folder);
    byte[] ready =
        new NodeReport(NodeState.READY, "", 1, List.of(), 0, Map.of(), 0, 0, 0, 0, 0).encode();
    Executor late = CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);
    // The others have no address, and fail at once.
    List<String> asked =
        IntStream.rangeClosed(1, 1000).mapToObj(number -> "node-" + number).toList();

    try (NettyNetwork node = new Secrets(folder).issuedTo("node-1").connect(config, "node-1", 1);
        AdminClient operator = new AdminClient(config, folder)) {
      node.serve(Service.NODE, _ -> CompletableFuture.supplyAsync(() -> ready, late));
      operator.network().locate("node-1", node.listen(Address.parse("127.0.0.1:0")));

      assertEquals(NodeState.READY, operator.reports(asked).get("node-1").state());
    }
  }

  @Test
  void aCommandThatNoGatewayHearsOfIsNotedInTheOperatorsFolder(@TempDir Path folder)
      throws IOException {
    ClusterConfig config = configIn(folder);
    try (AdminClient operator = new AdminClient(config, folder);
        NettyNetwork node = new Secrets(folder).issuedTo("node-1").connect(config, "node-1", 1)) {
      operator.network().locate("node-1", node.listen(Address.parse("127.0.0.1:0")));
      operator.audit("cluster drop-store a", "STARTED");
    }

    assertTrue(Files.readString(folder.resolve("audit.jsonl")).contains("cluster drop-store a"));
  }

  private static ClusterConfig configIn(Path folder) throws IOException {
    return Deployment.create(
        folder,
        Topology.of(List.of("a"), 1, 1, 1),
        Settings.DEFAULT,
        Host.parse("127.0.0.1", 7170),
        7070);
  }
}
