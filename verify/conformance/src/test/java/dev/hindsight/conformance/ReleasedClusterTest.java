package dev.hindsight.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Opens a whole cluster's folder that the first release wrote. Never rewrite it.
 *
 * <p>It had two rounds of writes: a load, a keyed insert, a delete, a clear, six updates that raced
 * to raise a counter, and a token. Between them it was restarted, which takes a ledger snapshot,
 * store b was split, and b began to mirror a. Then a shape was pinned, the first counter was raised
 * again, and the processes were killed. So the second round is in the logs alone.
 */
@Timeout(180)
class ReleasedClusterTest {
  private static final String PINNED =
      "SELECT * { ?s <urn:p> '1' . ?s <urn:p> ?o . ?t <urn:p> ?o }";

  private Endpoint gateway;

  @Test
  void itOpensWholeAndTakesNewWrites() throws Exception {
    try (TestCluster cluster = TestCluster.reopen(Path.of("src/test/old-clusters/format-1.zip"))) {
      gateway = new Endpoint(cluster.gateway());
      Set<String> quads = new TreeSet<>(round("one", 8));
      quads.addAll(round("two", 7));
      // It was killed at version 25. The gateway takes one more for each token's salt.
      while (Long.parseLong(
              gateway.query("ASK {}", "", "text/csv").succeeded().header("Hindsight-Version"))
          < 27) {
        Thread.sleep(10);
      }
      assertHolds(quads, 27);

      assertEquals("2", repeat("one"));
      assertEquals("15", repeat("two"));
      assertTrue(get("/tokens").matches(".*\"one\".*\"two\".*"));
      do {
        gateway.query(PINNED, "cache=off", "text/csv").succeeded();
      } while (!get("/shapes").contains("\"pinned\":true"));

      gateway
          .update(
              "DELETE { <urn:two:x> <urn:n> ?n } INSERT { <urn:two:x> <urn:n> ?m }"
                  + " WHERE { <urn:two:x> <urn:n> ?n BIND(?n + 1 AS ?m) }",
              "")
          .succeeded();
      gateway.load("format=nt&store=b", "<urn:one:s7> <urn:p> \"7\" .".getBytes(UTF_8));
      quads.remove("urn:store:a,urn:two:x,urn:n,7");
      quads.add("urn:store:a,urn:two:x,urn:n,8");
      quads.add("urn:store:b,urn:one:s7,urn:p,7");
      assertHolds(quads, 29);

      // The first release refuses a ledger under any other name than its own.
      Path ledger = cluster.local().folder().resolve("nodes/node-2/ledger");
      assertTrue(Files.exists(ledger.resolve("raft-7")));
      while (Files.exists(ledger.resolve("raft-1"))) {
        Thread.sleep(10);
      }
    }
  }

  private static Set<String> round(String name, int counter) {
    Set<String> quads = new TreeSet<>();
    IntStream.range(0, 300)
        .filter(i -> i != 7)
        .forEach(i -> quads.add("urn:store:b,urn:%s:s%d,urn:p,%d".formatted(name, i, i)));
    quads.add("urn:store:a,urn:%s:x,urn:name,Äb".formatted(name));
    quads.add("urn:store:a,urn:%s:x,urn:n,%d".formatted(name, counter));
    return quads;
  }

  /** On the stores, and in every answer until one has come from the gateway's copy. */
  private void assertHolds(Set<String> quads, long version) {
    assertEquals("stores", servedBy(quads, version, "&copies=off"));
    String served;
    do {
      served = servedBy(quads, version, "");
    } while (!served.equals("copy"));
  }

  private String servedBy(Set<String> quads, long version, String parameters) {
    Endpoint.Reply reply =
        gateway
            .query(
                "SELECT ?g ?s ?p ?o { GRAPH ?g { ?s ?p ?o } }",
                "cache=off" + parameters,
                "text/csv")
            .succeeded();
    assertEquals(List.copyOf(quads), reply.text().lines().skip(1).sorted().toList());
    assertEquals(Long.toString(version), reply.header("Hindsight-Version"));
    return reply.header("Hindsight-Served");
  }

  private String repeat(String round) {
    return gateway
        .send(
            "POST",
            "/update",
            ("INSERT DATA { <urn:%1$s:x> <urn:name> 'Äb'@de ; <urn:n> 1 ."
                    + " GRAPH <urn:%1$s:gone> { <urn:a> <urn:b> 1, 2 } }")
                .formatted(round)
                .getBytes(UTF_8),
            "Content-Type",
            "application/sparql-update",
            "Idempotency-Key",
            round)
        .succeeded()
        .header("Hindsight-Version");
  }

  private String get(String path) {
    return gateway.send("GET", path, new byte[0]).succeeded().text();
  }
}
