package dev.hindsight.conformance;

import static dev.hindsight.conformance.FailingCluster.await;
import static dev.hindsight.conformance.FailingCluster.awaitSuccess;
import static dev.hindsight.conformance.FailingCluster.rows;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.conformance.Endpoint.Reply;
import dev.hindsight.node.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Store a misses some writes, the ledger is put back to before them, and store b is waived. */
@Timeout(500)
class WaivedStoreTest {
  private static final String FROM_STORES = "cache=off&copies=off";
  private static final List<String> ROUTES = List.of("", "cache=off", FROM_STORES);

  private FailingCluster cluster;

  @BeforeEach
  void prepare(@TempDir Path folder) {
    cluster = new FailingCluster(folder);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  private Reply put(String store, int value) {
    return cluster
        .gateway(1)
        .update(
            "INSERT DATA { GRAPH <urn:store:%s> { <urn:s> <urn:p> %d } }".formatted(store, value),
            "");
  }

  private Reply values(String graph, String route) {
    return cluster
        .gateway(1)
        .query(
            "SELECT ?o { GRAPH " + graph + " { <urn:s> <urn:p> ?o } }",
            "timeout=10&" + route,
            "text/csv");
  }

  private void assertServed(String expected) {
    ROUTES.forEach(route -> assertEquals(expected, rows(awaitSuccess(() -> values("?g", route)))));
  }

  private String awaitLedgerSaying(String words) {
    StringBuilder said = new StringBuilder();
    assertTrue(
        Polling.await(
            Duration.ofSeconds(90),
            () ->
                said.replace(0, said.length(), cluster.succeeds("ledger-status")).indexOf(words)
                    >= 0),
        said::toString);
    return said.toString();
  }

  @Test
  void itsOldSummaryProvesNothingAndItTakesNoWriteUntilItIsSalvaged() throws Exception {
    cluster.up("--stores=a,b", "--gateways=1");
    put("a", 0).succeeded();
    cluster.gateway(1).update("INSERT DATA { <urn:t> <urn:q> 9 }", "store=b").succeeded();
    cluster.save("ledger");
    cluster.kill("a");
    awaitSuccess(() -> put("b", 1));
    put("b", 2).succeeded();
    assertEquals("1 2", rows(values("<urn:store:b>", FROM_STORES)));
    cluster.pause("b", true);
    cluster.kill("ledger");
    cluster.putBack("ledger");
    cluster.start("ledger", "a");
    awaitLedgerSaying("store b");

    cluster.succeeds("ledger-waive", "b");

    assertEquals("0", rows(awaitSuccess(() -> values("<urn:store:a>", FROM_STORES))));
    for (String route : ROUTES) {
      Reply refusal = values("?g", route);
      assertEquals(503, refusal.status(), refusal::text);
      assertTrue(refusal.text().contains("store b"), refusal::text);
    }

    cluster.pause("b", false);

    await(
        () -> put("b", 3),
        refusal -> {
          assertTrue(refusal.text().contains("WRITE_NOT_APPLIED"), refusal::text);
          assertEquals(503, values("?g", "").status());
          return refusal.text().contains("cluster salvage b");
        });
    cluster.succeeds("salvage", "b");
    assertServed("0 1 2");
    put("b", 4).succeeded();
    assertServed("0 1 2 4");
    assertEquals(
        "9",
        rows(cluster.gateway(1).query("SELECT ?o { ?s <urn:q> ?o }", FROM_STORES, "text/csv")));
  }

  /** Each history has a store c, with one acknowledged write that the other lacks. */
  @Test
  void noWriteToAStoreThatWasDroppedAndAddedAgainGoesUnlessTheOperatorChoosesSo() throws Exception {
    cluster.up("--stores=a,b,c", "--replicas=1", "--gateways=1");
    put("a", 0).succeeded();
    put("b", 1).succeeded();
    put("c", 2).succeeded();
    String oldC = cluster.nodes("c").getFirst();
    cluster.save("ledger");
    cluster.kill("a", oldC);
    cluster.succeeds("ledger-waive", "a", "c");
    cluster.succeeds("drop-store", "c");
    cluster.succeeds("add-store", "c", "--replicas=1");
    awaitSuccess(() -> put("c", 3));
    put("b", 4).succeeded();
    String newC = cluster.refresh().keepers("c").getFirst();

    cluster.kill("ledger", "gateway", "b", newC);
    cluster.putBack("ledger");
    cluster.start("ledger", "gateway", "a", oldC);
    cluster.succeeds("ledger-rebuild", "--waive=b", "--without=" + newC);
    String version = awaitSuccess(() -> put("c", 5)).header("Hindsight-Version");
    assertEquals("2 5", rows(values("<urn:store:c>", FROM_STORES)));

    cluster.start("b", newC);
    Matcher history =
        Pattern.compile("history (\\d+), on [^;]*ledger-").matcher(awaitLedgerSaying("--history"));
    assertTrue(history.find());
    assertEquals(503, values("<urn:store:c>", "").status());
    cluster.succeeds("ledger-rebuild", "--history=" + history.group(1), "--waive=c");
    cluster.succeeds("salvage", "b");
    Shell listing = cluster.run("salvage", "c");
    assertEquals(1, listing.status(), listing::toString);
    assertTrue(listing.out().contains(version), listing::toString);
    assertEquals(503, values("<urn:store:c>", "").status());
    cluster.succeeds("salvage", "c", "--load");
    assertServed("0 1 3 4");
  }
}
