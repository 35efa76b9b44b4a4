package dev.hindsight.conformance;

import static dev.hindsight.conformance.Shell.succeeds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreBesideADownStoreTest {
  private static TestCluster up() throws IOException {
    return TestCluster.up(
        "--stores=a,b", "--gateways=1", "--replicas=1", "--ledgers=1", "--planners=1");
  }

  private static void post(TestCluster cluster, String path, String update) {
    new Endpoint(cluster.gateway())
        .send("POST", path, update.getBytes(UTF_8), "Content-Type", "application/sparql-update")
        .succeeded();
  }

  @Test
  void aStoreIsRestoredThoughTheOtherHasAGraphUnderItsPrefix(@TempDir Path folder)
      throws IOException {
    String insert = "INSERT DATA { GRAPH <urn:doc:%s> { <urn:s> <urn:p> 1 } }";
    Path saved = folder.resolve("saved");
    try (TestCluster old = up()) {
      post(old, "/update?store=b", insert.formatted("ofB"));
      post(old, "/claim?store=a&prefix=urn:doc:", "");
      post(old, "/update?store=a", insert.formatted("ofA"));
      succeeds("backup", "--url=" + old.gateway(), "--store=a", saved);
    }
    try (TestCluster fresh = up()) {
      String url = "--url=" + fresh.gateway();
      fresh.command("stop", "b-s0-r1");
      succeeds("restore", url, "--store=a", saved);

      fresh.command("up");
      post(fresh, "/update?store=b", insert.formatted("ofB"));
      assertEquals(2, succeeds("export", url).lines().count());
      assertTrue(
          new Endpoint(fresh.gateway())
              .send("GET", "/data?only-store=b", new byte[0])
              .text()
              .contains("urn:doc:ofB"));
    }
  }
}
