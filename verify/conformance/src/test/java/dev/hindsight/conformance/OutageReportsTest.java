package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.succeeds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.node.Polling;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What probes and metrics say while the ledger loses its members. */
class OutageReportsTest {
  private static final byte[] NOTHING = {};

  @Test
  void lostLedgerMembersShow() throws IOException {
    try (TestCluster cluster = TestCluster.up("--stores=a", "--nodes=3", "--gateways=1")) {
      Endpoint gateway = new Endpoint(cluster.gateway());
      String token = succeeds("token", "create", "monitor", "--read=*", "--url=" + gateway.base());
      String[] reader = {"Authorization", "Bearer " + token.strip()};
      String[] page = {"Origin", "https://lab.example"};
      cluster.command("up", "--allow-origin=" + page[1]);
      gateway.send("GET", "/health", NOTHING, page).succeeded();
      List<String> others =
          cluster.local().config().nodes().stream()
              .filter(node -> !node.has(Role.GATEWAY))
              .map(NodeConfig::name)
              .toList();

      cluster.local().process(others.getFirst()).kill();
      assertTrue(
          Polling.await(
              Duration.ofMinutes(1),
              () -> gateway.send("OPTIONS", "/ready?stores=any", NOTHING).status() == 200));
      String ready = gateway.send("GET", "/ready", NOTHING, reader).text();
      assertTrue(ready.contains(others.getFirst()), ready);

      cluster.local().process(others.getLast()).kill();
      assertEquals(503, gateway.send("OPTIONS", "/ready?stores=any", NOTHING).status());
      String metrics = gateway.send("GET", "/metrics", NOTHING, reader).succeeded().text();
      assertTrue(metrics.contains("hindsight_ledger_up 0"), metrics);
      for (String node : others) {
        assertTrue(metrics.contains("ledger_member_ready{node=\"" + node + "\"} 0"), metrics);
      }
      metrics
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> line.replaceFirst("(_bucket|_count|_sum)?[{ ].*", ""))
          .forEach(name -> assertTrue(metrics.contains("# HELP " + name + " "), name));
    }
  }
}
