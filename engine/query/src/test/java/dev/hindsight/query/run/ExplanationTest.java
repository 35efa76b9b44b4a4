package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.prune.SourceProofs;
import dev.hindsight.sparql.Queries;
import dev.hindsight.sparql.QueryText;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an explanation says of two stores that hold the same triples. */
class ExplanationTest {
  private static TestFederation federation;

  @BeforeAll
  static void load(@TempDir Path folder) {
    federation = new TestFederation(folder, 1, 1);
    for (int store : new int[] {0, 1}) {
      federation.insert(
          store,
          IntStream.range(0, 100)
              .mapToObj(i -> TestFederation.quad(store, "s" + i, "p", "o" + i % 4))
              .toList());
    }
  }

  @AfterAll
  static void close() {
    federation.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 1000})
  void aTripleCountsOnceInEachStep(int pageRows) {
    QueryEngine engine =
        new QueryEngine(
            federation,
            Endpoints.NONE,
            new QueryEngine.Limits(1000, pageRows, 1L << 30, 1L << 30, Long.MAX_VALUE));
    List<RunStats> stats = new ArrayList<>();

    federation.select(engine, "SELECT * { ?s <urn:x:p> ?o FILTER(?o != <urn:x:o0>) }", stats);

    assertArrayEquals(new long[] {100, 75}, stats.getFirst().rowsOut());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FROM <urn:store:s1> { ?s <urn:x:p> ?o }",
        "FROM NAMED <urn:store:s1> { GRAPH ?g { ?s ?p ?o } }",
        "{ GRAPH <urn:store:s1> { ?s <urn:x:p> ?o } }"
      })
  void aStoreWithoutTheGraphIsSkipped(String text) {
    Query query = federation.query(Queries.parse("SELECT * " + text, null));

    assertEquals(
        List.of("s1"),
        SourceProofs.of(query, QueryBlocks.of(query.shape())).getFirst().get("kept"));
  }

  @Test
  void aLongValuesIsNamedByItsLength() {
    String text = "ASK { FILTER EXISTS { VALUES (?a ?b) { " + "(1 UNDEF) ".repeat(5000) + "} } }";

    assertEquals(
        "5000 rows of VALUES",
        Queries.namesIn(new QueryText(text, Queries.DEFAULT_BASE, Map.of())).get("$1"));
  }
}
