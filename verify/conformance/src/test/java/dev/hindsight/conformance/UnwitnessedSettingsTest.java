package dev.hindsight.conformance;

import dev.hindsight.node.config.Role;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class UnwitnessedSettingsTest {

  @Test
  void aRepeatedSetIsNotDoneUntilAStoreHasNotedIt() throws IOException {
    try (TestCluster cluster =
        TestCluster.up("--replicas=1", "--gateways=1", "--planners=1", "--ledgers=1")) {
      cluster.command("stop", cluster.local().config().namesWith(Role.REPLICA).getFirst());
      for (int attempt = 0; attempt < 2; attempt++) {
        Shell.failsWith(
            "over half of the stores are unreachable",
            "cluster",
            "set",
            "--dir",
            cluster.local().folder(),
            "--allow-origin=https://new.example");
      }
    }
  }
}
