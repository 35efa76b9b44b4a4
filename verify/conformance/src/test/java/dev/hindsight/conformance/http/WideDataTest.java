package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.catalog.Summary;
import dev.hindsight.cli.Main;
import dev.hindsight.core.Term;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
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
  void predicatesThatNoTripleHasAnyMoreMakeRoomForNewOnes(@TempDir Path folder) throws Exception {
    try (SmallCluster own = new SmallCluster(folder)) {
      Client gateway = own.gateway();
      String kept = "<urn:kept" + "k".repeat(100_000) + ">";
      gateway.update("INSERT DATA { <urn:s> " + kept + " 1 }").ok();
      loadQuads(gateway, "<urn:s> " + kept + " <urn:o> <urn:passing> .").ok();
      // Each kind of write passes the limit in all.
      for (String name : List.of("a", "b", "c", "d")) {
        gateway.update("CLEAR GRAPH <urn:passing>").ok();
        loadQuads(gateway, longPredicates(name, 2600).replace(" .", " <urn:passing> .")).ok();
      }
      for (int i = 0; i < 24; i++) {
        String triple = "{ <urn:s> <urn:%d%s> 1 }".formatted(i, "p".repeat(1 << 20));
        gateway.update("INSERT DATA " + triple).ok();
        gateway.update("DELETE DATA " + triple).ok();
      }
      assertEquals(List.of("1"), gateway.rows("SELECT ?o { ?s " + kept + " ?o }"));
      assertEquals(
          List.of("urn:o"), gateway.rows("SELECT ?o { ?s <urn:" + "d".repeat(4000) + "7> ?o }"));
      assertEquals(List.of("2601"), gateway.rows("SELECT (COUNT(*) AS ?n) { ?s ?p ?o }"));
    }
  }

  @Test
  void soDoThoseThatTheCatalogKnowsOnlyAsDigests(@TempDir Path folder) throws Exception {
    try (SmallCluster own = new SmallCluster(folder)) {
      Client gateway = own.gatewayNotCopying("b");
      for (String name : List.of("old", "new")) {
        gateway
            .send(
                "POST",
                "/load?store=b&replace=true",
                "application/n-triples",
                lines(9000, i -> "<urn:s> <urn:" + name + i + "> <urn:o>"))
            .ok();
      }
      gateway
          .send("POST", "/load?store=a", "application/n-triples", longPredicates("a", 2600))
          .ok();
      loadQuads(gateway, numbered(3000)).ok();

      Summary summary = own.ledger().snapshot().join().summary();
      assertEquals(0, summary.stores(Term.iri("urn:old7")));
      assertTrue(
          IntStream.range(0, 9000).allMatch(i -> summary.stores(Term.iri("urn:new" + i)) == 2));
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
  void graphsPastTheLimitOnNamesAreKeptByPrefixUntilTheyAreDropped() {
    IntFunction<String> quad = i -> "<urn:s> <urn:p> <urn:o> <urn:doc:" + i + ">";
    loadQuads(client, lines(260_000, quad)).ok();
    JsonNode stores = client.get("/stores").json();
    assertEquals("[[], [\"urn:doc:\"]]", stores.findValues("prefixes").toString());
    assertEquals(1, stores.findValues("graphs").getLast().size());
    assertEquals(List.of("260000"), client.rows("SELECT (COUNT(*) AS ?n) { GRAPH ?g {} }"));

    String seventh = "/data?graph=urn:doc:7";
    client.send("PUT", seventh, "text/turtle", "<urn:a> <urn:p> <urn:b> .").ok();
    assertEquals(List.of("urn:a"), client.rows("SELECT ?s { GRAPH <urn:doc:7> { ?s ?p ?o } }"));
    Client.Reply refused =
        client.send("POST", "/load?store=a", "application/n-quads", quad.apply(-1) + " .");
    assertEquals("409 CONFLICT", refused.problem());
    assertTrue(refused.body().contains("begin with urn:doc:"), refused.body());

    client.update("DROP ALL").ok();
    client.send("PUT", seventh + "&store=a", "text/turtle", "<urn:c> <urn:p> <urn:d> .").ok();
    assertEquals(List.of("c,p,d,doc:7"), client.quads());
    assertEquals("[[], []]", client.get("/stores").json().findValues("prefixes").toString());
  }

  @Test
  void tooManyGraphsWithNoPrefixAreRefusedAndVeryManyAreDropped(@TempDir Path folder)
      throws Exception {
    try (SmallCluster own = new SmallCluster(folder)) {
      Client full = own.gateway();
      // Another store's claims leave only prefixes of three digits, each with too few names.
      for (int digits = 10; digits < 50; digits++) {
        full.send("POST", "/claim?store=a&prefix=urn:g" + digits + "x").ok();
      }
      IntFunction<String> quad =
          i -> "<urn:s> <urn:p> <urn:o> <urn:g" + (100 + i % 400) + ":" + i + ">";
      Client.Reply refused = loadQuads(full, lines(250_001, quad));
      assertEquals("400 LIMIT_EXCEEDED", refused.problem());
      assertTrue(refused.body().contains("250,000 graphs"), refused.body());
      assertEquals(List.of(), full.quads());

      loadQuads(full, lines(130_000, quad)).ok();
      assertEquals(0, full.get("/stores").json().findValues("prefixes").getLast().size());
      full.update("DROP ALL").ok();
      full.update("INSERT DATA { GRAPH <urn:g107:7> { <urn:a> <urn:p> <urn:b> } }").ok();
      assertEquals(List.of("a,p,b,g107:7"), full.quads());
    }
  }

  @Test
  void aSmallWriteMakesRoomInAFullCatalog(@TempDir Path folder) throws Exception {
    try (SmallCluster own = new SmallCluster(folder)) {
      Client full = own.gateway();
      IntFunction<String> graph = i -> "<urn:long:" + i + "x".repeat(4000) + ">";
      loadQuads(full, lines(10_400, i -> "<urn:s> <urn:p> <urn:o> " + graph.apply(i))).ok();
      assertEquals("[[], []]", full.get("/stores").json().findValues("prefixes").toString());
      loadQuads(full, lines(100, i -> "<urn:s> <urn:p> <urn:o> " + graph.apply(-1 - i))).ok();
      assertEquals(
          "[[], [\"urn:long:\"]]", full.get("/stores").json().findValues("prefixes").toString());
      assertEquals(
          List.of("10500"), full.rows("SELECT (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o } }"));
    }
  }

  @Test
  void aStoreWithAPrefixIsExportedRestoredRolledBackAndCleared(@TempDir Path folder) {
    client
        .update("INSERT DATA { <urn:s> <urn:p> 0 GRAPH <urn:n:listed> { <urn:s> <urn:p> 1 } }")
        .ok();
    client.send("POST", "/claim?store=b&prefix=urn:n:").ok();
    client.send("POST", "/claim?store=a&prefix=urn:m:").ok();
    assertEquals("409 CONFLICT", client.send("POST", "/claim?store=a&prefix=urn:n").problem());
    client
        .update(
            "INSERT DATA { GRAPH <urn:n:1> { <urn:s> <urn:p> 2 } GRAPH <urn:m:1> { <urn:s> <urn:p> 3 } }")
        .ok();
    List<String> all = client.quads();
    assertEquals(1, client.get("/data?only-store=b").body().lines().count());
    String backup = folder.resolve("backup").toString();
    assertEquals(0, Main.run(new String[] {"backup", "--url", client.url(), backup}));

    long replaced =
        client
            .send(
                "POST",
                "/load?store=b&replace=true",
                "application/n-quads",
                "<urn:s> <urn:p> <urn:o> <urn:n:2> .")
            .ok()
            .json()
            .path("version")
            .asLong();
    assertEquals(
        List.of("s,p,0,store:a", "s,p,1,n:listed", "s,p,3,m:1", "s,p,o,n:2"), client.quads());
    client.send("POST", "/rollback?store=b&to=" + (replaced - 1)).ok();
    assertEquals(all, client.quads());

    client
        .update(
            "DROP NAMED ; INSERT { GRAPH <urn:m:2> { ?s ?p 4 } } WHERE { GRAPH ?g { ?s ?p ?o } FILTER(?o > 0) }")
        .ok();
    assertEquals(List.of("s,p,0,store:a"), client.quads());
    assertEquals(
        0, Main.run(new String[] {"restore", "--store", "b", "--url", client.url(), backup}));
    assertEquals(List.of("s,p,0,store:a", "s,p,2,n:1"), client.quads());
    client.update("DROP ALL").ok();
    assertEquals(0, Main.run(new String[] {"restore", "--url", client.url(), backup}));
    assertEquals(all, client.quads());
    client.update("DROP ALL").ok();
    assertEquals(
        0,
        Main.run(new String[] {"restore", "--url", client.url(), "src/test/old-backups/format-2"}));
    assertEquals(all, client.quads());
    assertEquals(
        "[[\"urn:m:\"], [\"urn:n:\"]]",
        client.get("/stores").json().findValues("prefixes").toString());
  }

  @Test
  void aLoadThatFailsClaimsNoPrefix() {
    String quads = lines(260_000, i -> "<urn:s> <urn:p> <urn:o> <urn:failed:" + i + ">");
    assertEquals("400 BAD_DATA", loadQuads(client, quads + "<urn:cut").problem());
    assertEquals("[[], []]", client.get("/stores").json().findValues("prefixes").toString());
    client.send("PUT", "/data?graph=urn:failed:7&store=a", "text/turtle", "[] a [] .").ok();
  }

  @Test
  void aLoadThatClaimsAPrefixCommitsBesideASteadyRivalUnderIt(@TempDir Path folder)
      throws Exception {
    try (SmallCluster own = new SmallCluster(folder)) {
      loadBesideARival(own, made -> "urn:long:r" + made).ok();
    }
  }

  @Test
  void andKeepsNoPrefixIfThatTakesOneOfItsGraphsInTheLastMoment(@TempDir Path folder)
      throws Exception {
    try (SmallCluster own = new SmallCluster(folder)) {
      // The third commit is the first to have the filter, after the predicates' and one try.
      Client.Reply reply =
          loadBesideARival(own, made -> made == 3 ? longName(9000) : "urn:long:r" + made);
      assertEquals("409 CONFLICT", reply.problem());
      assertEquals(List.of(), own.ledger().snapshot().join().homes().claims());
    }
  }

  private static String longName(int number) {
    return "urn:long:" + number + "x".repeat(4000);
  }

  /** The rival makes a graph before each commit of the load, so the prefix must still be free. */
  private static Client.Reply loadBesideARival(SmallCluster own, IntFunction<String> names) {
    Client rival = own.gateway();
    List<Integer> answers = new CopyOnWriteArrayList<>();
    Runnable makeGraph =
        () ->
            answers.add(OnTwoClusters.insert(rival, "a", names.apply(answers.size() + 1)).status());
    own.toLedger = network -> new BeforeCommits(network, makeGraph);
    String quads = lines(11_000, i -> "<urn:s> <urn:p> <urn:o> <" + longName(i) + ">");
    Client.Reply reply = loadQuads(own.gateway(), quads);
    assertEquals(Set.of(200), Set.copyOf(answers));
    return reply;
  }
}
