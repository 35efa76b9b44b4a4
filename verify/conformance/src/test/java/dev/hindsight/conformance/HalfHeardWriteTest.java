package dev.hindsight.conformance;

import static dev.hindsight.conformance.FailingCluster.await;
import static dev.hindsight.conformance.FailingCluster.awaitSuccess;
import static dev.hindsight.conformance.FailingCluster.rows;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.conformance.Endpoint.Reply;
import dev.hindsight.node.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A query sees a transfer between two stores, of which only b has heard. Then the ledger is lost.
 */
@Timeout(500)
class HalfHeardWriteTest {
  private static final String BALANCES =
      "GRAPH <urn:store:a> { <urn:ann> <urn:has> %s } GRAPH <urn:store:b> { <urn:bob> <urn:has> %s }";
  private static final String FROM_STORES = "cache=off&copies=off&timeout=5";

  private FailingCluster cluster;

  @BeforeEach
  void prepare(@TempDir Path folder) {
    cluster = new FailingCluster(folder);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  private Reply balances(String graph, String parameters) {
    return cluster
        .gateway(2)
        .query("SELECT ?n { GRAPH " + graph + " { ?s <urn:has> ?n } }", parameters, "text/csv");
  }

  private Reply transfer(int from, int to) {
    return cluster
        .gateway(1)
        .update(
            "DELETE { %1$s } INSERT { %2$s } WHERE { %1$s }"
                .formatted(BALANCES.formatted("?x", "?y"), BALANCES.formatted(from, to)),
            "");
  }

  /** The balances go from 4 and 5 to 3 and 6. */
  private void transferWhileOneStoreIsDeaf() throws Exception {
    cluster.gateway(1).update("INSERT DATA { " + BALANCES.formatted(0, 9) + " }", "").succeeded();
    await(
        () -> balances("?g", "cache=off"), seen -> seen.header("Hindsight-Served").equals("copy"));
    transfer(4, 5).succeeded();

    cluster.deafen("a", "ledger");
    CompletableFuture<Integer> status =
        CompletableFuture.supplyAsync(() -> transfer(3, 6).status());
    await(() -> balances("?g", "cache=off"), seen -> rows(seen).equals("3 6"));
    assertEquals("6", rows(balances("<urn:store:b>", FROM_STORES)));
    cluster.kill("gateway-1", "ledger");
    assertNotEquals(200, status.exceptionally(_ -> 0).join());
    cluster.wipe("ledger");
  }

  @Test
  void whatWasSeenSurvivesWhole() throws Exception {
    cluster.upBehindProxies("--stores=a,b", "--replicas=1");
    transferWhileOneStoreIsDeaf();
    cluster.reconnect();

    cluster.start("ledger", "gateway-1");
    cluster.succeeds("ledger-rebuild");

    assertEquals("3 6", rows(awaitSuccess(() -> balances("?g", "cache=off"))));
    assertEquals("3 6", rows(awaitSuccess(() -> balances("?g", FROM_STORES))));
  }

  @Test
  void aWaiverNeverShowsHalfThoughTheOtherStoresDisksAreReplaced() throws Exception {
    cluster.upBehindProxies("--stores=a,b");
    transferWhileOneStoreIsDeaf();
    cluster.kill("b", "gateway");
    cluster.reconnect();
    cluster.start("ledger", "gateway");
    cluster.succeeds("ledger-rebuild", "--waive=b");
    assertEquals("4", rows(awaitSuccess(() -> balances("<urn:store:a>", FROM_STORES))));
    awaitReady("a");
    for (String node : cluster.nodes("a")) {
      cluster.kill(node);
      cluster.wipe(node);
      cluster.start(node);
      awaitReady(node);
    }

    cluster.start("b");

    Reply fenced =
        await(
            () -> balances("?g", "timeout=5"),
            reply -> reply.status() == 200 || reply.text().contains("cluster salvage b"));
    assertEquals(503, fenced.status(), fenced::text);
    Shell listing = cluster.run("salvage", "b");
    assertEquals(1, listing.status(), listing::toString);
    assertEquals(1, listing.out().lines().filter(line -> line.contains("to a and b")).count());
    cluster.succeeds("salvage", "b", "--discard");
    assertEquals("4 5", rows(awaitSuccess(() -> balances("?g", ""))));
    assertEquals("4 5", rows(awaitSuccess(() -> balances("?g", FROM_STORES))));
    awaitSuccess(() -> transfer(2, 7));
    assertEquals("2 7", rows(balances("?g", FROM_STORES)));
  }

  private void awaitReady(String group) {
    assertTrue(
        Polling.await(
            Duration.ofSeconds(90),
            () ->
                assertDoesNotThrow(cluster::refresh)
                    .names(node -> node.state().equals("ready"))
                    .containsAll(cluster.nodes(group))),
        () -> cluster.run("status").out());
  }
}
