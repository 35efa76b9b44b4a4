package dev.hindsight.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Kinds of wrong answer that users of other federated engines have met. */
class WrongAnswersTest {
  private static final String PREFIX = "PREFIX : <urn:x:>\n";

  private static TestCluster cluster;
  private static Endpoint endpoint;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.up("--stores", "a,b", "--shards", "2", "--gateways", "1", "--nodes", "3");
    endpoint = new Endpoint(cluster.gateway());
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void clear() {
    endpoint.update("CLEAR ALL", "").succeeded();
  }

  private static void load(String store, String turtle) {
    endpoint.load("format=ttl&store=" + store, (PREFIX + turtle + " .").getBytes(UTF_8));
  }

  /** Rows in any order, as CSV without the namespace. */
  private static void assertRows(String query, String... expected) {
    for (String options : List.of("planner=baseline", "", "cache=off")) {
      String table = endpoint.query(PREFIX + query, options, "text/csv").succeeded().text();
      assertEquals(
          Stream.of(expected).sorted().toList(),
          table.replace("urn:x", "").lines().skip(1).sorted().toList(),
          query);
    }
  }

  @Test
  void optionalKeepsRowsWithoutAMatchHoweverManyThereAre() {
    load("a", ":a :p 1");
    assertRows("SELECT ?d ?m { ?d :p ?n OPTIONAL { ?d :q ?m } }", ":a,");
    load(
        "a",
        IntStream.range(1, 20_000)
            .mapToObj(i -> ":n" + i + " :p 1")
            .collect(Collectors.joining(".")));
    load("b", ":n7 :q 2");
    assertRows(
        "SELECT (COUNT(*) AS ?all) (COUNT(?m) AS ?some) { ?d :p ?n OPTIONAL { ?d :q ?m } }",
        "20000,1");
  }

  @Test
  void anOptionalsFilterSeesTheLeftSide() {
    load("a", ":a :p 5");
    load("b", ":a :q 7");
    assertRows("SELECT ?n ?m { ?d :p ?n OPTIONAL { ?d :q ?m FILTER(?n > 3) } }", "5,7");
    assertRows("SELECT ?n ?m { ?d :p ?n OPTIONAL { ?d :q ?m FILTER(?n > 9) } }", "5,");
  }

  @Test
  void bindingsAreNotPushedIntoANestedOptional() {
    load("a", ":a :p 1; :q 2; :r 3");
    assertRows("SELECT ?n ?m { ?d :p ?n OPTIONAL { ?d :q ?m OPTIONAL { ?d :r ?n } } }", "1,");
  }

  @Test
  void minusWithNoSharedVariableRemovesNothing() {
    load("a", ":a :p 1; :q 2");
    assertRows("SELECT ?d { ?d :p ?n MINUS { ?e :q ?m } }", ":a");
  }

  @Test
  void anUnboundKeyJoinsWithEverything() {
    load("a", ":a :p 1 . :b :p 2");
    assertRows("SELECT ?d { VALUES ?d { :a UNDEF } ?d :p ?n }", ":a", ":a", ":b");
  }

  @Test
  void blankLabelsOfSeparateLoadsDiffer() {
    load("a", "_:x :p 1");
    load("a", "_:x :q 2");
    load("b", "_:x :q 3");
    assertRows("SELECT ?n { ?d :p ?n; :q ?m }");
  }

  @Test
  void aShippedBlankNodeMatchesOnlyItself() {
    load("a", ":a :p [ :q 1 ] . :b :p [ :q 2 ]");
    assertRows("SELECT ?n { :a :p ?x . ?x :q ?n }", "1");
  }

  @Test
  void aTripleInTwoStoresCountsOnce() {
    load("a", ":a :p 4");
    load("b", ":a :p 4");
    assertRows("SELECT (SUM(?n) AS ?total) { ?d :p ?n }", "4");
  }

  @Test
  void aLimitStaysWhereItWasWritten() {
    load("a", ":a :p 1 . :b :p 2; :q 3");
    assertRows("SELECT ?d { ?d :q ?m { SELECT ?d { ?d :p ?n } ORDER BY ?n LIMIT 1 } }");
    assertRows("SELECT ?d { ?d :p ?n; :q ?m } LIMIT 1", ":b");
  }

  @Test
  void aPathCrossesStoresAndVisitsEachNodeOnce() {
    load("a", ":a :p :b");
    load("b", ":b :p :c . :c :p :a");
    assertRows("SELECT ?x { :a :p* ?x }", ":a", ":b", ":c");
  }

  @Test
  void patternsMatchTermsAndFiltersCompareValues() {
    load("a", ":a :p 7 . :b :p 007");
    assertRows("SELECT ?d { ?d :p 7 }", ":a");
    assertRows("SELECT ?d ?n { ?d :p ?n FILTER(?n = 7) }", ":a,7", ":b,007");
  }

  @Test
  void languageTagsJoinInAnyCase() {
    load("a", ":a :p 'x'@en-GB");
    load("b", ":b :q 'x'@EN-gb");
    assertRows("SELECT ?d ?e { ?d :p ?x . ?e :q ?x }", ":a,:b");
  }

  @Test
  void aStoreThatGainsAPredicateIsAskedAtOnce() {
    load("a", ":a :fresh 1");
    for (int i = 0; i < 50; i++) {
      assertRows("SELECT ?d { ?d :fresh ?n }", ":a");
    }
    endpoint.update(PREFIX + "INSERT DATA { GRAPH <urn:store:b> { :b :fresh 2 } }", "").succeeded();
    assertRows("SELECT ?d { ?d :fresh ?n }", ":a", ":b");
  }

  @Test
  void queriesOfOneShapeKeepTheirOwnAnswers() {
    load("a", ":a :p 1 . :b :p 2");
    String first = "SELECT ?n { :a :p ?n }";
    String second = "PREFIX e: <urn:x:> SELECT ?other { e:b e:p ?other }";
    assertRows(first, "1");
    assertRows(second, "2");
    String shape = endpoint.query(PREFIX + first, "", Endpoint.TSV).header("Hindsight-Shape");
    assertFalse(shape.isEmpty());
    Endpoint.Reply reply = endpoint.query(second, "", Endpoint.TSV);
    assertEquals(shape, reply.header("Hindsight-Shape"));
    assertTrue(reply.text().startsWith("?other"));
  }
}
