package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Work;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries about one document among thousands, whose counted work must not grow with the others. */
class RewritesTest {
  private static final int DOCUMENTS = 3000;

  private static TestFederation federation;

  /** Each document is a graph with a chain of two links. Even ones have a note. */
  @BeforeAll
  static void load(@TempDir Path folder) {
    federation = new TestFederation(folder, 2, 1);
    for (int store = 0; store < 2; store++) {
      List<Quad> quads = new ArrayList<>();
      for (int i = store; i < DOCUMENTS; i += 2) {
        Term graph = iri("g" + i);
        quads.add(new Quad(iri("a" + i), iri("link"), iri("b" + i), graph));
        quads.add(new Quad(iri("b" + i), iri("link"), iri("c" + i), graph));
        quads.add(new Quad(graph, iri("about"), iri("a" + i), graph));
        if (store == 0) {
          quads.add(new Quad(iri("a" + i), iri("note"), Term.integer(i), graph));
        }
      }
      federation.insert(store, quads);
    }
  }

  @AfterAll
  static void close() {
    federation.close();
  }

  private static Term iri(String name) {
    return Term.iri("urn:x:" + name);
  }

  @Test
  void aTableOfMoreCellsThanAShapeCanHaveIsOneParameter() {
    StringBuilder text =
        new StringBuilder(
            "PREFIX : <urn:x:> SELECT (COUNT(*) AS ?n) (SUM(?v) AS ?t) { ?s :note ?v VALUES (?s ?v) {");
    for (int i = 0; i < 40_000; i++) {
      text.append(i == 2 ? " (:a2 UNDEF) (:a2 2)" : " (:a" + i + " " + i % 10 + ")");
    }
    String query = text.append(" } }").toString();

    assertEquals(1, Queries.parse(query, null).parameters().length);
    assertEquals(List.of(List.of(Term.integer(6), Term.integer(22))), federation.select(query));
  }

  @Test
  void countsForEachPredicateSendNoTriples() {
    List<RunStats> stats = new ArrayList<>();
    List<List<Term>> rows =
        federation.select(
            new QueryEngine(federation, Endpoints.NONE),
            "SELECT ?p (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o } } GROUP BY ?p ORDER BY ?n",
            stats);

    assertEquals(
        List.of(
            List.of(iri("note"), Term.integer(DOCUMENTS / 2)),
            List.of(iri("about"), Term.integer(DOCUMENTS)),
            List.of(iri("link"), Term.integer(2 * DOCUMENTS))),
        rows);
    assertTrue(stats.getFirst().work().cells() < 100, stats.getFirst().work()::toString);
  }

  @Test
  void listingGraphsReadsEachQuadOnce() {
    List<RunStats> stats = new ArrayList<>();
    String query =
        "SELECT ?n (COUNT(*) AS ?graphs) { GRAPH ?g { SELECT (COUNT(*) AS ?n) { ?s <urn:x:note> ?o } } } GROUP BY ?n ORDER BY ?n";

    assertEquals(
        List.of(
            List.of(Term.integer(0), Term.integer(DOCUMENTS / 2)),
            List.of(Term.integer(1), Term.integer(DOCUMENTS / 2))),
        federation.select(new QueryEngine(federation, Endpoints.NONE), query, stats));
    assertTrue(
        stats.getFirst().work().probes() < DOCUMENTS + 100, stats.getFirst().work()::toString);
    assertEquals(10, federation.select("SELECT ?g { GRAPH ?g {} } LIMIT 10").size());
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          SELECT ?g ?x { GRAPH ?g { :a4 :link ?o OPTIONAL { :a4 :note ?x } } } => g4 4
          SELECT ?g ?x { GRAPH ?g { { :a4 :link ?x } UNION { :a4 :note ?x } } } => g4 4, g4 b4
          SELECT ?g ?x { GRAPH ?g { BIND(:a4 AS ?s) ?s :note ?n BIND(?n + 1 AS ?x) } } => g4 5
          SELECT ?g { GRAPH ?g { VALUES ?s { :a4 :a5 } ?s :link ?o MINUS { ?s :note ?n } } } => g5
          SELECT ?g { GRAPH ?g { :a5 :link ?o FILTER NOT EXISTS { :a5 :note ?n } } } => g5
          SELECT ?g ?x { GRAPH ?g { :a4 :link+ ?x } } => g4 b4, g4 c4
          SELECT ?g ?x { GRAPH ?g { ?x :link+ :c4 } } => g4 a4, g4 b4
          SELECT ?g ?x { GRAPH ?g { :a4 :link/:link* ?x } } => g4 b4, g4 c4
          SELECT ?g ?x { GRAPH ?g { :a4 :note ?n . :b4 :link? ?x } } => g4 b4, g4 c4
          SELECT ?g ?x { GRAPH ?g { SELECT DISTINCT ?x { :a4 :link ?x } } } => g4 b4
          SELECT ?g ?x { GRAPH ?g { SELECT ?x { :a4 ?p ?x } ORDER BY ?x LIMIT 1 } } => g4 b4
          SELECT ?g ?n { GRAPH ?g { SELECT ?o (COUNT(*) AS ?n) { :a4 :link ?o } GROUP BY ?o } } => g4 1
          SELECT ?n { VALUES ?g { :g4 } GRAPH ?g { SELECT (COUNT(*) AS ?n) { :a5 ?p ?o } } } => 0
          SELECT ?g ?x { GRAPH ?g { ?g :about :a4 OPTIONAL { :a4 :note ?x } } } => g4 4
          SELECT ?g { GRAPH ?g { :a4 :link ?o FILTER(!BOUND(?g)) } } => g4
          SELECT ?d (COUNT(DISTINCT ?e) AS ?n) { ?d :link ?b . ?b :link ?e } GROUP BY ?d VALUES ?d { :a4 :a4 :b5 } => a4 1, a4 1
          SELECT ?d (COUNT(*) AS ?n) { ?d :link/:link ?e } GROUP BY ?d HAVING(?d = :a4) => a4 1
          SELECT ?d ?n { { SELECT ?d (COUNT(*) AS ?n) { ?d :link ?e } GROUP BY ?d } FILTER(?d IN (:a4, :b5)) } => a4 1, b5 1
          SELECT ?d ?n { :g4 :about ?d { SELECT ?d (COUNT(*) AS ?n) { ?d ?p ?e } GROUP BY ?d } } => a4 2
          SELECT ?d ?n { :a4 :link ?d OPTIONAL { SELECT ?d (MAX(?e) AS ?n) { ?d :link ?e } GROUP BY ?d } } => b4 c4
          SELECT ?e { { SELECT DISTINCT ?d ?e { ?d :link ?e } ORDER BY ?e } } VALUES ?d { :a4 } => b4
          SELECT ?n { { SELECT ?d (SUM(?c) AS ?n) { { SELECT ?d ?p (COUNT(*) AS ?c) { ?d ?p ?e } GROUP BY ?d ?p } } GROUP BY ?d } } VALUES ?d { :a4 } => 2
          """)
  void readsOnlyWhatItAsksAbout(String query, String expected) {
    List<RunStats> stats = new ArrayList<>();
    List<String> rows =
        federation
            .select(
                new QueryEngine(federation, Endpoints.NONE), "PREFIX : <urn:x:> " + query, stats)
            .stream()
            .map(row -> String.join(" ", row.stream().map(Term::text).toList()))
            .sorted()
            .toList();

    assertEquals(expected, String.join(", ", rows).replace("urn:x:", ""), query);
    Work work = stats.getFirst().work();
    assertTrue(
        work.entries() + work.probes() + work.rows() < DOCUMENTS / 10, query + " did " + work);
  }
}
