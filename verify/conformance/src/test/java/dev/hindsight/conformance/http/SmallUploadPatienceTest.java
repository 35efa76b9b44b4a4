package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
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

  /** Ordinary writes that overlap skip their staging, and cannot be taken back. */
  @Test
  void soDoSeveralThatOverlap() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway().with("Content-Type", "application/n-triples");
      byte[] triple = "<urn:s> <urn:p> <urn:o> .".getBytes(StandardCharsets.UTF_8);
      client.send("POST", "/load?store=b", triple).ok();
      cluster.networks.isolate("b");
      CompletableFuture<Void> healed =
          CompletableFuture.runAsync(
              cluster.networks::heal, CompletableFuture.delayedExecutor(20, TimeUnit.SECONDS));

      var loads =
          Stream.generate(() -> client.request("POST", "/load?store=b", triple))
              .map(load -> Client.HTTP.sendAsync(load, HttpResponse.BodyHandlers.ofString()))
              .limit(4)
              .toList();

      loads.forEach(load -> assertEquals(200, load.join().statusCode(), load.join().body()));
      healed.cancel(false);
    }
  }
}
