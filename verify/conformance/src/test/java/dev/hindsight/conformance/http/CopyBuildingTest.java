package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.OnSmallCluster.numbered;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.node.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    try (var _ = ScaledTime.hurry(10);
        SmallCluster cluster = new SmallCluster(folder)) {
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
  void aDeadStoresCopyOutlastsTheReplacementOfAStoreWithAPrefix() throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client gateway = cluster.gateway();
      String query = "SELECT ?o { <urn:s> <urn:q> ?o }";
      gateway.send("POST", "/load?store=b", TRIPLES, "<urn:s> <urn:q> <urn:o> .").ok();
      gateway.send("POST", "/claim?store=a&prefix=http://doc/").ok();
      SmallCluster.await(() -> comesFromACopy(gateway, query, 1));
      cluster.networks.stop("b");

      gateway.send("POST", "/load?store=a&replace=true", TRIPLES, numbered(10)).ok();

      // A query may overtake that commit on its way to the copy.
      String target = "/sparql?cache=off&query=" + Client.encode(query);
      assertFalse(Polling.await(Duration.ofSeconds(30), () -> gateway.get(target).status() != 200));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andShowsNoneOfTheReplacedGraphsWhoeverGetsTheirNames(boolean claimed) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client gateway = cluster.gateway();
      cluster.ledger().amend(new LayoutChange.AddStore("c", List.of(List.of("a")))).join();
      String ofDead = "SELECT ?o { <urn:s> <urn:q> ?o }";
      String ofGraph = "SELECT ?o { GRAPH <http://doc/1> { ?s <urn:p> ?o } }";
      gateway.send("POST", "/load?store=b", TRIPLES, "<urn:s> <urn:q> <urn:o> .").ok();
      gateway.send("POST", "/load?store=b", TRIPLES, "<urn:s> <urn:shared> <urn:b> .").ok();
      gateway.send("POST", "/load?store=a", TRIPLES, "<urn:s> <urn:shared> <urn:a> .").ok();
      gateway.send("POST", "/load?store=c", TRIPLES, "<urn:s> <urn:p> <urn:c> .").ok();
      gateway.send("POST", "/claim?store=a&prefix=http://doc/").ok();
      gateway.send("POST", "/load?graph=http://doc/1", TRIPLES, "<urn:s> <urn:p> <urn:old> .").ok();
      SmallCluster.await(
          () -> comesFromACopy(gateway, ofDead, 1) && comesFromACopy(gateway, ofGraph, 1));
      cluster.networks.stop("b");

      gateway.send("POST", "/load?store=a&replace=true&restore=true", TRIPLES, "").ok();
      assertEquals(List.of(), gateway.rows(ofGraph));
      assertEquals(List.of("urn:c"), gateway.rows("SELECT ?o { ?s <urn:p> ?o }"));

      if (claimed) {
        gateway.send("POST", "/claim?store=c&prefix=http://doc/").ok();
        assertEquals(List.of(), gateway.rows(ofGraph));
      }
      gateway
          .send("POST", "/load?store=c&graph=http://doc/1", TRIPLES, "<urn:s> <urn:p> <urn:new> .")
          .ok();
      assertEquals(List.of("urn:new"), gateway.rows(ofGraph));
      assertTrue(comesFromACopy(gateway, ofDead, 1));

      // The stores that share a predicate with the dead one come back into the copy.
      String ofAll = "SELECT ?g ?o { GRAPH ?g { <urn:s> <urn:shared> ?o } }";
      String target = "/sparql?cache=off&query=" + Client.encode(ofAll);
      assertTrue(Polling.await(Duration.ofSeconds(60), () -> gateway.get(target).status() == 200));
      assertEquals(List.of("urn:store:b,urn:b"), gateway.rows(ofAll));
      assertTrue(comesFromACopy(gateway, ofGraph, 60));
      assertEquals(List.of("urn:new"), gateway.rows(ofGraph));
    }
  }

  @Test
  void aDeadStoresCopyOutlastsARestartOfItsGateway() throws Exception {
    assertTrue(servesADeadStoreAfterARestart("/load?store=a"));
  }

  @Test
  void evenJustAfterAStoreWithAPrefixWasReplaced() throws Exception {
    assertTrue(servesADeadStoreAfterARestart("/load?store=a&replace=true"));
  }

  private boolean servesADeadStoreAfterARestart(String load) throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client before = cluster.unreadyGateway("only");
      SmallCluster.await(() -> before.get("/ready").status() == 200);
      String query = "SELECT ?o { <urn:s> <urn:q> ?o }";
      before.send("POST", "/load?store=b", TRIPLES, "<urn:s> <urn:q> <urn:o> .").ok();
      before.send("POST", "/claim?store=a&prefix=http://doc/").ok();
      SmallCluster.await(() -> comesFromACopy(before, query, 1));
      cluster.networks.stop("b");
      before.send("POST", load, TRIPLES, numbered(10)).ok();
      cluster.stopGateways();

      Client after = cluster.unreadyGateway("only");

      String target = "/sparql?cache=off&query=" + Client.encode(query);
      return Polling.await(Duration.ofSeconds(30), () -> after.get(target).status() == 200);
    }
  }
}
