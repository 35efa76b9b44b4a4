package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.wire.Fiber;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadyRolesTest {
  @Test
  void aProbeCanAskForTheOtherRolesOfItsOwnNode(@TempDir Path folder) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client gateway = cluster.gateways(List.of("front"), null, 0).getFirst();
      cluster.hubIsReady = false;
      gateway.get("/ready?stores=any&roles=all").ok();

      cluster.hubName = "front";
      assertEquals(503, gateway.get("/ready?stores=any&roles=all").status());
      gateway.get("/ready?stores=any").ok();

      Fiber.await(cluster.ledger().amend(ShardingSettings.removed("front")));
      assertEquals(503, gateway.get("/ready?stores=any").status());
    }
  }
}
