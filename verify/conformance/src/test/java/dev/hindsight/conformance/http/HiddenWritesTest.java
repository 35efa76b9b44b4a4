package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.SmallCluster.await;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.LayoutChange;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How a token of store b is served does not change with large writes to other stores. */
class HiddenWritesTest extends OnSmallCluster {
  private static final String HEAVY =
      TextQueryTest.PREFIXES + "SELECT ?s ?n ?l ?p { (?s ?n ?l) text:query (?p '7' 2) }";
  private static final String LIGHT =
      "/sparql?cache=off&query=" + Client.encode("ASK { <urn:s1> <urn:p> ?o }");
  private static final String RESETS = "hindsight_view_resets_total";
  private static final String BUILDS = "hindsight_copy_builds_total";

  private Client tenant;

  @BeforeAll
  void issueToken() {
    String order = "{\"name\": \"tenant\", \"write\": [\"b\"]}";
    tenant = client.token(client.issue(order));
  }

  @BeforeEach
  void awaitViewAndCopy() {
    load("b", numbered(20_000));
    awaitServed();
  }

  private void awaitServed() {
    await(() -> served().equals(List.of("view", "copy")));
  }

  /** A write of its own gets it past the cache. */
  private List<String> served() {
    tenant.update("INSERT DATA { GRAPH <urn:store:b> { [] <urn:p> 'other' } }").ok();
    return List.of(
        tenant.query(HEAVY).ok().header("Hindsight-Served"),
        tenant.get(LIGHT).ok().header("Hindsight-Served"));
  }

  private String metric(String name) {
    return client
        .get("/metrics")
        .ok()
        .body()
        .lines()
        .filter(line -> line.startsWith(name + " "))
        .findFirst()
        .orElseThrow();
  }

  /** A small view is filled again too soon for the header to show that each time. */
  private void assertUnnoticed(String what, Runnable write) {
    String before = metric(RESETS);
    write.run();
    awaitServed();
    assertEquals(before, metric(RESETS), what);
  }

  @Test
  void loadsAndEmptyingGoUnnoticed() {
    assertUnnoticed("a load", () -> load("a", numbered(20_000)));
    String wide =
        IntStream.range(0, 5000)
            .mapToObj("<urn:s> <urn:p%1$d> \"7\" <urn:wide:%1$d> .\n"::formatted)
            .collect(Collectors.joining());
    assertUnnoticed(
        "a wide load",
        () -> client.send("POST", "/load?store=a", "application/n-quads", wide).ok());
    assertUnnoticed("a replacement", () -> load("a&replace=true", numbered(3000)));
    assertUnnoticed(
        "emptying",
        () ->
            client.send("POST", "/update?store=a", "application/sparql-update", "CLEAR ALL").ok());
  }

  @Test
  void aDropGoesUnnoticed() {
    cluster.ledger().amend(new LayoutChange.AddStore("c", List.of(List.of("a")))).join();
    load("c", numbered(3000));
    await(() -> "copy".equals(client.get(LIGHT).ok().header("Hindsight-Served")));
    awaitServed();

    String count = "SELECT (COUNT(?o) AS ?n) { <urn:s1> ?p ?o }";
    client.update("INSERT DATA { GRAPH <urn:store:c> { <urn:s1> <urn:q> 1 } }").ok();
    for (Client reader : List.of(client, tenant)) {
      await(() -> "cache".equals(reader.query(count).ok().header("Hindsight-Served")));
    }
    assertEquals(List.of("2"), client.rows(count));
    String before = metric(BUILDS);
    assertUnnoticed(
        "a drop",
        () -> {
          cluster.ledger().amend(new LayoutChange.DropStore("c")).join();
          assertEquals("cache", tenant.query(count).ok().header("Hindsight-Served"));
        });
    // The copy serves on until a successor, which lacks the dropped terms, takes over.
    await(
        () -> {
          assertEquals("copy", tenant.get(LIGHT).ok().header("Hindsight-Served"));
          assertEquals(List.of("1"), client.rows(count));
          return !before.equals(metric(BUILDS));
        });
  }
}
