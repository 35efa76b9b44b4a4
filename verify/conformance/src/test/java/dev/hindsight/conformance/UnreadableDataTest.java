package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.node.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnreadableDataTest {
  @Test
  void aLiveGatewayWhoseDataIsUnreadableIsNotReady() throws IOException {
    try (TestCluster cluster = TestCluster.up("--stores=a", "--nodes=1", "--replicas=1")) {
      Endpoint gateway = new Endpoint(cluster.gateway());
      // Too large to travel in the ledger's log, from which the replica would get it back.
      String text = "x".repeat(200_000);
      gateway.update("INSERT DATA { <urn:s> <urn:p> '" + text + "' }", "").succeeded();
      String node = cluster.local().names().getFirst();
      cluster.command("down");
      try (Stream<Path> files =
          Files.walk(cluster.local().process(node).folder().resolve("replica"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          Files.write(file, new byte[] {1, 2, 3});
        }
      }

      cluster.command("start", node);

      // The ledger's log went with the data, so the store is heard only on the operator's word.
      Path dir = cluster.local().folder();
      Shell.failsWith(
          "store a to be heard", "cluster", "ledger-rebuild", "--wait=2s", "--dir", dir);
      assertEquals(503, gateway.send("GET", "/ready", new byte[0]).status());
      cluster.command("ledger-rebuild", "--without", node);

      assertTrue(
          Polling.await(
              Duration.ofSeconds(60), () -> metrics(gateway).contains("hindsight_ledger_up 1")));
      assertTrue(metrics(gateway).contains("hindsight_store_readable{store=\"a\"} 0"));
      assertEquals(200, gateway.send("GET", "/health", new byte[0]).status());
      assertEquals(503, gateway.send("GET", "/ready", new byte[0]).status());
      assertEquals(503, gateway.query("ASK { ?s ?p ?o }", "", "*/*").status());
    }
  }

  private static String metrics(Endpoint gateway) {
    try {
      return gateway.send("GET", "/metrics", new byte[0]).text();
    } catch (UncheckedIOException notListeningYet) {
      return "";
    }
  }
}
