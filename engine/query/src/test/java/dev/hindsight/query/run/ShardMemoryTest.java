package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Term;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where groups and sorts run once the catalog counts more triples than any heap holds. */
class ShardMemoryTest {
  private static final int ROWS = 600;
  private static final int OBJECTS = 30;

  private TestFederation stores;

  @BeforeEach
  void start(@TempDir Path folder) {
    stores = new TestFederation(folder, 1, 2);
    for (int store = 0; store < 2; store++) {
      int own = store;
      stores.insert(
          store,
          IntStream.range(0, ROWS)
              .mapToObj(i -> TestFederation.quad(own, "s" + i, "p" + own, "o" + i % OBJECTS))
              .toList());
    }
  }

  @AfterEach
  void stop() {
    stores.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (COUNT(DISTINCT ?s) AS ?n) { ?s :p0 ?o }",
        "SELECT ?s (COUNT(*) AS ?n) { ?s :p0 ?o } GROUP BY ?s ORDER BY ?s LIMIT 3",
        "SELECT DISTINCT ?o { ?s :p0 ?o } ORDER BY ?s LIMIT 3",
        "SELECT ?o (MIN(?s) AS ?n) { ?s :p1 ?o } GROUP BY ?o ORDER BY ?o"
      })
  void whatCannotFitInAReplicaRunsAtTheGateway(String query) {
    Answer small = ask(query);
    overcount();
    Answer large = ask(query);

    assertTrue(small.cells < ROWS, small.toString());
    assertTrue(large.cells >= ROWS, large.toString());
    assertEquals(small.rows, large.rows);
    assertEquals(0, stores.openCursors());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (MAX(?o) AS ?n) { ?s :p0 ?o }",
        "SELECT ?s { ?s :p0 ?o } ORDER BY ?s LIMIT 3",
        "SELECT ?s { ?s :p1 ?o } ORDER BY ?s LIMIT 3",
        "SELECT DISTINCT ?o { ?s :p0 ?o } LIMIT 3",
        "SELECT (COUNT(DISTINCT ?s) AS ?n) { ?s :p0 :o1 }",
        "SELECT (COUNT(DISTINCT ?s) AS ?n) { ?s :p0 ?o FILTER(?o != :o1) }",
        "SELECT (COUNT(DISTINCT ?s) AS ?n) FROM <urn:store:s0> { ?s :p0 ?o }"
      })
  void whatMayFitStaysInTheReplica(String query) {
    Answer small = ask(query);
    overcount();

    assertEquals(small, ask(query));
  }

  private record Answer(List<List<Term>> rows, long cells) {}

  private void overcount() {
    stores.overcount(0, Term.iri("urn:x:p0"), 1L << 40);
    stores.overcount(1, Term.iri("urn:x:p1"), 1L << 40);
  }

  private Answer ask(String query) {
    List<RunStats> stats = new ArrayList<>();
    List<List<Term>> rows =
        stores.select(new QueryEngine(stores, Endpoints.NONE), "PREFIX : <urn:x:> " + query, stats);
    return new Answer(rows, stats.getFirst().work().cells());
  }
}
