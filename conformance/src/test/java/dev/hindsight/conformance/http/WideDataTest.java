package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.cli.Main;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Data with very many graphs or predicates. */
class WideDataTest extends OnSmallCluster {
  private static String lines(int count, IntFunction<String> line) {
    return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining(" .\n", "", " .\n"));
  }

  private static String longPredicates(String name, int count) {
    return lines(count, i -> "<urn:s> <urn:" + name.repeat(4000) + i + "> <urn:o>");
  }

  private static Client.Reply loadQuads(Client client, String quads) {
    return client.send("POST", "/load?store=b", "application/n-quads", quads);
  }

  @Test
  void aClusterFullOfNamesRestoresAndRefusesMoreByName(@TempDir Path folder) throws Exception {
    try (SmallCluster first = new SmallCluster(folder.resolve("first"));
        SmallCluster second = new SmallCluster(folder.resolve("second"))) {
      Client source = first.gateway();
      Client target = second.gateway();
      loadQuads(source, longPredicates("a", 2100)).ok();
      loadQuads(source, longPredicates("b", 2100)).ok();
      loadQuads(source, lines(3000, i -> "<urn:s> <urn:p> _:o <urn:g" + i + ">")).ok();
      // Nearly the longest term that there can be, and six times as long once it is escaped.
      loadQuads(source, "<urn:s> <urn:escaped> \"" + "\u0001".repeat((16 << 20) - 16) + "\" .")
          .ok();

      Client.Reply refused = loadQuads(source, longPredicates("c", 6000));
      assertEquals("400 LIMIT_EXCEEDED", refused.problem());
      assertTrue(refused.body().contains("40 MiB"), refused.body());

      String backup = folder.resolve("backup").toString();
      assertEquals(0, Main.run(new String[] {"backup", "--url", source.url(), backup}));
      assertEquals(0, Main.run(new String[] {"restore", "--url", target.url(), backup}));
      String digest =
          "SELECT ?g (MD5(STR(?p)) AS ?name) (STRLEN(STR(?o)) AS ?size) { GRAPH ?g { ?s ?p ?o } }";
      assertEquals(7201, target.rows(digest).size());
      assertEquals(source.rows(digest), target.rows(digest));
      String escaped = "SELECT (MD5(?o) AS ?digest) { ?s <urn:escaped> ?o }";
      assertEquals(source.rows(escaped), target.rows(escaped));
      assertEquals(
          source.get("/stores").json().findValues("graphs"),
          target.get("/stores").json().findValues("graphs"));
    }
  }

  @Test
  void aWideLoadIsSeenByCachedQueriesAndOldPredicates() {
    String members =
        lines(
            8000,
            i ->
                "<urn:seq> <http://www.w3.org/1999/02/22-rdf-syntax-ns#_"
                    + (i + 1)
                    + "> <urn:m"
                    + i
                    + ">");
    String last = "SELECT ?o { ?s <http://www.w3.org/1999/02/22-rdf-syntax-ns#_8000> ?o }";
    assertEquals(List.of(), client.rows(last));
    load("a", members);
    assertEquals(List.of("urn:m7999"), client.rows(last));
    load("a", members.replace("urn:m", "urn:n"));
    assertEquals(List.of("urn:m7999", "urn:n7999"), client.rows(last));
    client.send("POST", "/load?store=a&delete=true", "application/n-triples", members).ok();
    assertEquals(List.of("urn:n7999"), client.rows(last));
  }

  @Test
  void droppingVeryManyGraphsFailsNoOtherRequest() {
    IntFunction<String> quad = i -> "<urn:s> <urn:p> <urn:o> <urn:g" + i + ">";
    Client.Reply refused = loadQuads(client, lines(250_001, quad));
    assertEquals("400 LIMIT_EXCEEDED", refused.problem());
    assertTrue(refused.body().contains("250,000 graphs"), refused.body());
    loadQuads(client, lines(130_000, quad)).ok();
    client.update("DROP ALL").ok();
    client.update("INSERT DATA { GRAPH <urn:g7> { <urn:a> <urn:p> <urn:b> } }").ok();
    assertEquals(List.of("a,p,b,g7"), client.quads());
  }
}
