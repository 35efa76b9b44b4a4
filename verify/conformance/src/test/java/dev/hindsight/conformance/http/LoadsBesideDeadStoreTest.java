package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.OnSmallCluster.numbered;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A dead store fails only the uploads that need it. */
@Timeout(180)
class LoadsBesideDeadStoreTest {
  private static final String TRIPLES = "application/n-triples";
  private static final Pattern FOUR_RUNNING =
      Pattern.compile("hindsight_requests_running\\{.*\"load\".*} 4\\.0");

  @Test
  void uploadsThatWaitForADeadStoreHoldUpNoneToAnother(@TempDir Path folder) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client gateway = cluster.gateway();
      put(gateway).ok();
      cluster.networks.stop("b");
      byte[] file = numbered(15_000).getBytes(UTF_8);
      for (int i = 0; i < 4; i++) {
        Client.HTTP.sendAsync(
            gateway.with("Content-Type", TRIPLES).request("POST", "/load?store=b", file),
            HttpResponse.BodyHandlers.discarding());
      }
      SmallCluster.await(() -> FOUR_RUNNING.matcher(gateway.get("/metrics").body()).find());

      put(gateway).ok();
    }
  }

  private static Client withFourQuadLoadsWaitingForB(SmallCluster cluster) {
    return withFourQuadLoadsWaitingForB(cluster, "/load");
  }

  private static Client withFourQuadLoadsWaitingForB(SmallCluster cluster, String target) {
    Client gateway = cluster.gateway();
    put(gateway).ok();
    cluster.networks.stop("b");
    byte[] file = "<urn:s> <urn:p> <urn:o> <urn:store:b> .\n".repeat(15_000).getBytes(UTF_8);
    for (int i = 0; i < 4; i++) {
      Client.HTTP.sendAsync(
          gateway.with("Content-Type", "application/n-quads").request("POST", target, file),
          HttpResponse.BodyHandlers.discarding());
    }
    SmallCluster.await(() -> FOUR_RUNNING.matcher(gateway.get("/metrics").body()).find());
    return gateway;
  }

  @Test
  void neitherDoQuadsThatWaitForItAndNameNoStore(@TempDir Path folder) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      put(withFourQuadLoadsWaitingForB(cluster)).ok();
    }
  }

  @Test
  void notEvenOtherQuadsThatNameNone(@TempDir Path folder) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      withFourQuadLoadsWaitingForB(cluster)
          .send(
              "POST",
              "/load?timeout=5",
              "application/n-quads",
              "<urn:s> <urn:p> <urn:o> <urn:store:a> .")
          .ok();
    }
  }

  @Test
  void norDoQuadsForItThatWereSentToAnother(@TempDir Path folder) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      put(withFourQuadLoadsWaitingForB(cluster, "/load?store=a")).ok();
    }
  }

  private static Client.Reply put(Client gateway) {
    return gateway.send("PUT", "/data?store=a&timeout=15", TRIPLES, numbered(1));
  }
}
