package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.SmallCluster.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tokens are revoked while no store can keep that. */
@Timeout(180)
class PendingRevocationsTest {

  @TempDir Path folder;

  private static String make(Client gateway, String name) {
    String order = "{\"name\": \"%s\", \"read\": [\"*\"]}".formatted(name);
    return gateway
        .send("POST", "/tokens", "application/json", order)
        .ok()
        .json()
        .get("token")
        .asText();
  }

  private static boolean refuses(Client gateway, String token) {
    return gateway.token(token).query("ASK {}").body().contains("the token is being revoked");
  }

  @Test
  void everyGatewayRefusesTheTokenUntilTheLedgerHasRecordedItsEnd() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      List<Client> gateways = cluster.gateways(List.of("first", "second"), null, 0);
      String ann = make(gateways.getFirst(), "ann");
      String bob = make(gateways.getFirst(), "bob");
      cluster.isolate("a", "b");

      assertEquals(
          "503 WRITE_OUTCOME_UNKNOWN",
          gateways.getFirst().with("Idempotency-Key", "k").send("DELETE", "/tokens/ann").problem());

      assertTrue(refuses(gateways.getFirst(), ann) && refuses(gateways.get(1), ann));
      gateways.get(1).token(bob).query("ASK {}").ok();
      cluster.stopGateways();
      Client restarted = cluster.unreadyGateway("first");
      assertTrue(refuses(restarted, ann));
      cluster.networks.heal();
      await(() -> restarted.token(ann).query("ASK {}").status() == 401);
    }
  }

  @Test
  void aKeyedRepeatSparesTheSuccessor() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client gateway = cluster.gateway();
      make(gateway, "ann");
      Client keyed = gateway.with("Idempotency-Key", "k");
      keyed.send("DELETE", "/tokens/ann").ok();
      String successor = make(gateway, "ann");
      cluster.isolate("a", "b");

      keyed.send("DELETE", "/tokens/ann").ok();

      gateway.token(successor).query("ASK {}").ok();
    }
  }
}
