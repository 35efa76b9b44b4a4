package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.OnSmallCluster.numbered;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.node.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aDeadStoresCopyOutlastsTheReplacementOfAStoreWithAPrefix() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client gateway = cluster.gateway();
      String query = "SELECT ?o { <urn:s> <urn:q> ?o }";
      gateway.send("POST", "/load?store=b", TRIPLES, "<urn:s> <urn:q> <urn:o> .").ok();
      gateway.send("POST", "/claim?store=a&prefix=http://doc/").ok();
      SmallCluster.await(() -> comesFromACopy(gateway, query, 1));
      cluster.networks.stop("b");

      gateway.send("POST", "/load?store=a&replace=true", TRIPLES, numbered(10)).ok();

      // The copy ends when it comes to that commit, which a query may overtake.
      String target = "/sparql?cache=off&query=" + Client.encode(query);
      assertFalse(Polling.await(Duration.ofSeconds(30), () -> gateway.get(target).status() != 200));
    }
  }
}
