package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BehindTheFeedTest {
  @TempDir Path folder;

  private volatile CompletableFuture<?> feedFlows = CompletableFuture.completedFuture(null);

  /** Versions come at once, and the feed only while it flows. */
  private Network withValve(Network network) {
    return new Network() {
      @Override
      public String self() {
        return network.self();
      }

      @Override
      public CompletableFuture<byte[]> call(
          String node, Service service, byte[] request, long millis) {
        return network.call(node, service, request, millis);
      }

      @Override
      public CompletableFuture<byte[]> callApart(
          String node, Service service, byte[] request, long millis) {
        return network
            .callApart(node, service, request, millis)
            .thenCompose(reply -> feedFlows.thenApply(_ -> reply));
      }
    };
  }

  @Test
  void aGatewayThatIsBehindRefusesAndThenAnswersWithEveryWrite() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client writer = cluster.gateway();
      cluster.toLedger = this::withValve;
      Client reader = cluster.gateway();
      reader.query("ASK {}").ok();

      feedFlows = new CompletableFuture<>();
      Random random = new Random(1);
      byte[] noise = new byte[20_000];
      for (int i = 0; i < 10; i++) {
        random.nextBytes(noise);
        writer
            .update("INSERT DATA {<urn:s> <urn:p> '%s'}".formatted(HexFormat.of().formatHex(noise)))
            .ok();
      }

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
