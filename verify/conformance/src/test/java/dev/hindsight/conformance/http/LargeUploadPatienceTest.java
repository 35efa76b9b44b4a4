package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.OnSmallCluster.numbered;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LargeUploadPatienceTest {
  private static final String GRAPH = "/data?store=b&graph=urn:g";
  private static final String TRIPLES = "application/n-triples";

  @Test
  void aPutThatAsksWhetherItsGraphExistsWaitsForItsStoreLikeAnyLoad(@TempDir Path folder)
      throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gatewayNotCopying("b");
      client.send("PUT", GRAPH, TRIPLES, numbered(1)).ok();
      cluster.networks.isolate("b");
      CompletableFuture<Void> healed =
          CompletableFuture.runAsync(
              cluster.networks::heal, CompletableFuture.delayedExecutor(20, TimeUnit.SECONDS));

      int status = client.send("PUT", GRAPH, TRIPLES, numbered(15_000)).status();

      healed.cancel(false);
      assertEquals(200, status);
    }
  }
}
