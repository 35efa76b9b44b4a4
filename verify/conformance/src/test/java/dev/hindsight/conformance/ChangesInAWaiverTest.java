package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.failsWith;
import static dev.hindsight.conformance.Shell.succeeds;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.hindsight.cli.local.LocalCluster;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangesInAWaiverTest {
  @Test
  void aChangeThatAWaiverRulesOutIsRefusedBeforeAnyNodeIsAdded() throws IOException {
    try (TestCluster cluster =
        TestCluster.up(
            "--stores=a,b", "--gateways=1", "--replicas=1", "--ledgers=1", "--planners=1")) {
      LocalCluster local = cluster.local();
      cluster.command("down");
      for (String node : local.names()) {
        if (!node.equals("b-s0-r1")) {
          cluster.command("start", node);
        }
      }
      cluster.command("ledger-waive", "b");
      Path config = local.folder().resolve("cluster.json");
      List<NodeConfig> before = ClusterConfig.read(config).nodes();
      String dir = "--dir=" + local.folder();

      assertAll(
          () -> failsWith("store b", "cluster", "add-store", "b", "--replicas=1", dir),
          () -> failsWith("waived", "cluster", "drain", "b-s0-r1", dir),
          () ->
              assertTimeoutPreemptively(
                  Duration.ofMinutes(1),
                  () -> {
                    failsWith("waived", "cluster", "add-replica", "b", dir);
                    failsWith("waived", "cluster", "add-replica", "b", "--on=a-s0-r1", dir);
                  }),
          () -> assertEquals(before, ClusterConfig.read(config).nodes()));
      succeeds("cluster", "add-replica", "a", dir);
      succeeds("cluster", "add-store", "c", "--replicas=1", "--on=a-s0-r1", dir);
      succeeds("cluster", "drain", "a-s0-r1", dir);
    }
  }
}
