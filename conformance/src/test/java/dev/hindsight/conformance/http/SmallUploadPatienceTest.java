package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SmallUploadPatienceTest {
  @TempDir Path folder;

  @Test
  void aLoadOfOneTripleWaitsForItsStoreLikeAnyLoad() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      cluster.networks.isolate("b");
      CompletableFuture<Void> healed =
          CompletableFuture.runAsync(
              cluster.networks::heal, CompletableFuture.delayedExecutor(40, TimeUnit.SECONDS));

      int status =
          client
              .send("POST", "/load?store=b", "application/n-triples", "<urn:s> <urn:p> <urn:o> .\n")
              .status();

      healed.cancel(false);
      assertEquals(200, status);
    }
  }
}
