package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.wire.ForwardingNetwork;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BehindTheFeedTest {
  @TempDir Path folder;

  private volatile CompletableFuture<?> feedFlows = CompletableFuture.completedFuture(null);

  /** Versions come at once, and the feed only while it flows. */
  private Network withValve(Network network) {
    return new ForwardingNetwork(network) {

      @Override
      public CompletableFuture<byte[]> callApart(
          String node, Service service, byte[] request, long millis) {
        return network
            .callApart(node, service, request, millis)
            .thenCompose(reply -> feedFlows.thenApply(_ -> reply));
      }
    };
  }

  /** Writes more than rides with a version, while the feed is held up. */
  private void fallBehind(Client writer) {
    feedFlows = new CompletableFuture<>();
    Random random = new Random(1);
    byte[] noise = new byte[20_000];
    for (int i = 0; i < 10; i++) {
      random.nextBytes(noise);
      writer
          .update("INSERT DATA {<urn:s> <urn:p> '%s'}".formatted(HexFormat.of().formatHex(noise)))
          .ok();
    }
  }

  @Test
  void whatItForwardsHasEveryWriteAndNoRevokedTokenIsServed() throws Exception {
    String query = "SELECT (COUNT(*) AS ?n) {<urn:s> <urn:p> ?o}";
    String path = "/sparql?cache=off&format=csv&query=" + Client.encode(query);
    try (SmallCluster cluster = new SmallCluster(folder)) {
      cluster.toLedger = network -> network.self().equals("slow") ? withValve(network) : network;
      List<Client> gateways = cluster.gateways(List.of("quick", "slow"), "root", 64 << 20);
      Client writer = gateways.getFirst().token("root");
      Client reader = gateways.getLast().token("root");
      String grant = "{\"name\": \"guest\", \"read\": [\"*\"]}";
      JsonNode made = writer.send("POST", "/tokens", "application/json", grant).ok().json();
      Client guest = gateways.getLast().token(made.get("token").asText());
      writer.update("INSERT DATA {<urn:s> <urn:p> 0}").ok();
      writer.awaitCopy(query);
      guest.awaitCopy(query);

      fallBehind(writer);
      SmallCluster.await(
          () -> {
            Client.Reply reply = reader.get(path);
            assertTrue(reply.status() != 200 || reply.body().equals("n\r\n11\r\n"), reply.body());
            return "forwarded".equals(reply.header("Hindsight-Served"));
          });

      writer.send("DELETE", "/tokens/guest").ok();
      // A token that it does not know takes a snapshot before anything else of the call is there.
      for (Client refused : List.of(guest, guest, gateways.getLast().token("unheard-of"))) {
        int status = refused.get(path).status();
        assertTrue(status == 429 || status == 503, "status " + status);
      }
      feedFlows.complete(null);
      SmallCluster.await(() -> guest.get(path).status() == 401);
    }
  }

  @Test
  void aGatewayThatIsBehindRefusesAndThenAnswersWithEveryWrite() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client writer = cluster.gateway();
      cluster.toLedger = this::withValve;
      Client reader = cluster.gateway();
      reader.query("ASK {}").ok();

      fallBehind(writer);

      // On a slow machine, a request may get too old for a refusal. It then waits and fails.
      SmallCluster.await(
          () -> {
            int status = reader.query("ASK {}").status();
            assertTrue(status == 429 || status == 503, "status " + status);
            return status == 429 && reader.get("/ready?stores=any").body().contains("catching up");
          });

      feedFlows.complete(null);
      SmallCluster.await(() -> reader.get("/ready?stores=any").status() == 200);
      assertEquals(10, reader.rows("SELECT ?o {<urn:s> <urn:p> ?o}").size());
    }
  }
}
