package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.OnSmallCluster.numbered;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.node.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What fits a gateway's memory gets a serving copy once queries come. */
class CopyBuildingTest {
  private static final long LIMIT_BYTES = 1 << 20;
  private static final String TRIPLES = "application/n-triples";

  @TempDir Path folder;

  private static boolean comesFromACopy(Client gateway, String query, int seconds) {
    String target = "/sparql?cache=off&query=" + Client.encode(query);
    return Polling.await(
        Duration.ofSeconds(seconds),
        () -> gateway.get(target).ok().header("Hindsight-Served").equals("copy"));
  }

  @Test
  void withNoPlannerAGatewayCopiesWhatItIsAskedFor() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client gateway = cluster.gateways(List.of("only"), null, LIMIT_BYTES).getFirst();
      gateway.send("POST", "/load", TRIPLES, numbered(100_000) + "<urn:s> <urn:q> \"1\" .").ok();
      assertTrue(comesFromACopy(gateway, "SELECT ?o { <urn:s> <urn:q> ?o }", 90));
    }
  }

  @Test
  void aGraphThatWasReplacedOftenStillGetsACopy() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client gateway = cluster.gateways(List.of("only"), null, LIMIT_BYTES).getFirst();
      for (int night = 0; night < 20; night++) {
        gateway.send("POST", "/load?graph=urn:g&replace=true", TRIPLES, numbered(10_000)).ok();
      }
      assertTrue(comesFromACopy(gateway, "SELECT ?o { <urn:s7> <urn:p> ?o }", 40));
    }
  }
}
