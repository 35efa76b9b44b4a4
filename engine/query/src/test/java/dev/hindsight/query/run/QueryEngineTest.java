package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryEngineTest {
  private static final String PREFIX = "PREFIX : <urn:x:> ";

  private TestFederation stores;

  @BeforeEach
  void start(@TempDir Path folder) {
    stores = new TestFederation(folder, 1, 2, 3);
  }

  @AfterEach
  void stop() {
    stores.close();
  }

  @Test
  void aStarMatchesAcrossStoresAndOverlapCountsOnce() {
    insert(0, "s p 1", "s q 2");
    insert(1, "s q 2", "s r 3");
    check("SELECT ?a ?b ?c { ?s :p ?a; :q ?b; :r ?c }", "1 2 3");
    check("SELECT (SUM(?b) AS ?n) { ?s :q ?b }", "2");
    check("SELECT (COUNT(*) AS ?n) { ?s ?p ?o }", "3");
    check("SELECT ?g { GRAPH ?g { :s :q 2 } }", "s0", "s1");
  }

  @Test
  void aPathOfNoStepsInsideOptionalNeedsATermOfTheGraph() {
    insert(0, "a p b", "c q 1", "d q 2");
    for (String path : List.of(":p*", ":p?", ":q*", "^:p*")) {
      String optional = ":a :p ?b OPTIONAL { VALUES ?x { :absent } ?x " + path + " ?e } ";
      check("SELECT ?o { " + optional + "?x :q ?o . [] :p ?w }", "1", "2");
      check("SELECT ?o { " + optional + "?x :q ?o }", "1", "2");
    }
  }

  @Test
  void aPathOfNoStepsReachesASubstitutedValueFromEitherEnd() {
    insert(0, "a p b");
    for (String path : List.of("?y :p* ?x", "?x :p* ?y", "?y !:p* ?x")) {
      check("SELECT ?x { VALUES ?x { :z } FILTER EXISTS { VALUES ?y { :z } " + path + " } }", "z");
    }
  }

  @Test
  void aTripleOfTwoStoresCountsOnceBeforeABindThatReadsALaterVariable() {
    insert(0, "a p 1", "b p 2", "c p 3");
    insert(1, "a p 1", "b p 2", "c p 3");
    check(
        "SELECT ?x ?y { ?s :p ?o BIND(COALESCE(?y, ?o) AS ?x) BIND(?s AS ?y) }",
        "1 a",
        "2 b",
        "3 c");
  }

  @Test
  void aWideUnionAsksForSomeHundredBranchesAtATime() {
    insert(0, "a p 1");
    insert(1, "a p 2");
    String union = String.join(" UNION ", Collections.nCopies(1000, "{ :a :p ?b }"));
    List<RunStats> stats = new ArrayList<>();

    var rows =
        stores.select(
            new QueryEngine(stores, Endpoints.NONE), PREFIX + "SELECT ?b {" + union + "}", stats);

    assertEquals(2000, rows.size());
    assertEquals(4, stats.getFirst().work().rounds());
  }

  @Test
  void unionsOfUnionsAskOnlySoFarAhead() {
    insert(0, "a p 1");
    insert(1, "a p 2");
    String inner = String.join(" UNION ", Collections.nCopies(100, "{ :a :p ?b }"));
    String outer =
        String.join(" UNION ", Collections.nCopies(20, "{ " + inner + " FILTER(?b > 1) }"));
    List<RunStats> stats = new ArrayList<>();

    var rows =
        stores.select(
            new QueryEngine(stores, Endpoints.NONE), PREFIX + "SELECT ?b {" + outer + "}", stats);

    assertEquals(2000, rows.size());
    assertTrue(stats.getFirst().work().rounds() >= 4);
  }

  @Test
  void bindingsAreNotPushedWhereTheyWouldChangeScope() {
    insert(0, "a p 1", "a q 2", "a r 3");
    check("SELECT ?n ?m { ?d :p ?n OPTIONAL { ?d :q ?m OPTIONAL { ?d :r ?n } } }", "1 -");
    check("SELECT ?m { ?d :p ?n OPTIONAL { ?d :q ?m FILTER(?n > 0) } }", "2");
    check("SELECT ?n { ?d :p ?n { ?d :q ?m FILTER(!BOUND(?n)) } }", "1");
    check("SELECT ?m { ?d :p ?n OPTIONAL { ?e :q ?m { SELECT ?n { FILTER(!BOUND(?n)) } } } }", "2");
    check(
        "SELECT ?m { ?d :p ?n { OPTIONAL { ?e :q ?m { SELECT ?n { FILTER(!BOUND(?n)) } } } } }",
        "2");
    check("SELECT ?n { ?d :p ?n MINUS { ?e :q ?m } }", "1");
    check("SELECT ?n { ?d :p ?n FILTER NOT EXISTS { ?e :q ?m } }");
    check("SELECT ?n { VALUES ?d { :a UNDEF } ?d :p ?n }", "1", "1");
  }

  @Test
  void aSubqueryInsideExistsSeesTheOuterRow() {
    insert(0, "a p 1", "b p 2", "a q 1", "a q 2");
    insert(2, "b q 3", "c p 3");
    String outer = "SELECT ?d { ?d :p ?n FILTER ";
    check(outer + "EXISTS { SELECT ?d { ?d :q ?m } ORDER BY ?m LIMIT 1 } }", "a", "b");
    check(outer + "NOT EXISTS { SELECT ?d { ?d :q ?m } OFFSET 1 } }", "b", "c");
    check(outer + "EXISTS { SELECT ?n { ?e :q ?m FILTER(?m > ?n) } ORDER BY ?m } }", "a", "b");
    check(
        outer
            + "EXISTS { SELECT ?n { ?e :q ?m FILTER(?m > ?n) } GROUP BY ?n HAVING(COUNT(*) = 2) } }",
        "a");
    check(outer + "EXISTS { SELECT DISTINCT ?d { ?d :q ?m } OFFSET 1 } }");
    check(outer + "EXISTS { ?d :q ?m { BIND(?n + 0 * RAND() AS ?r) } FILTER(?r = 2) } }", "b");
    // A variable that the subquery does not select is its own.
    check(
        outer + "EXISTS { SELECT (COUNT(*) AS ?c) { ?d :q ?m } HAVING(COUNT(*) = 3) } }",
        "a",
        "b",
        "c");
  }

  @Test
  void anExistsOverManyOptionalVariablesIsExactOrRefused() {
    insert(0, "a p 1");
    check(unboundInExists(8), "a");
    assertEquals(
        ErrorCode.LIMIT_EXCEEDED,
        assertThrows(HindsightException.class, () -> stores.select(PREFIX + unboundInExists(40)))
            .code());
  }

  @Test
  void moreConstantsThanAReplicaTakesAreRefusedAtTheGateway() {
    insert(0, "a p 1");
    String list =
        IntStream.rangeClosed(0, 1 << 20)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(","));
    String query = PREFIX + "SELECT ?d { ?d :p ?n FILTER(?n IN (" + list + ")) }";
    assertEquals(
        ErrorCode.LIMIT_EXCEEDED,
        assertThrows(HindsightException.class, () -> stores.select(query)).code());
  }

  /** No outer variable is bound, so the inner filter must not see the inner bindings either. */
  private static String unboundInExists(int variables) {
    String optionals = "";
    String inner = "";
    for (int i = 0; i < variables; i++) {
      optionals += " OPTIONAL { ?d :q ?x" + i + " }";
      inner += " ?d :p ?x" + i + " { FILTER(!BOUND(?x" + i + ")) }";
    }
    return "SELECT ?d { ?d :p ?n" + optionals + " FILTER EXISTS {" + inner + " } }";
  }

  @Test
  void eachShardSendsOnlyItsBestRows() {
    for (int store = 0; store < 2; store++) {
      insert(
          store,
          IntStream.range(0, 40_000)
              .mapToObj(i -> "s" + i + " p " + i * 7919L % 20_000)
              .toArray(String[]::new));
    }
    List<RunStats> stats = new ArrayList<>();
    QueryEngine engine = new QueryEngine(stores, Endpoints.NONE);
    assertEquals(
        Stream.of(19_999, 19_998, 19_998).map(value -> List.of(Term.integer(value))).toList(),
        stores.select(
            engine, PREFIX + "SELECT ?v { ?s :p ?v } ORDER BY DESC(?v) OFFSET 1 LIMIT 3", stats));
    assertTrue(stats.getFirst().work().cells() <= 3 * 4 * 2, stats::toString);
    assertEquals(
        List.of("s20000"),
        text(stores.select(PREFIX + "SELECT ?s { ?s :p ?v } ORDER BY ?v DESC(?s) LIMIT 1")));
  }

  @Test
  void theShardsOfOneStoreGroupTheirOwnRows() {
    insert(
        2, IntStream.range(0, 3000).mapToObj(i -> "s" + i + " p " + i % 2).toArray(String[]::new));
    insert(2, "a q 5");
    List<RunStats> stats = new ArrayList<>();
    String grouped = "SELECT ?v (COUNT(*) AS ?n) (MAX(?s) AS ?m) { ?s :p ?v } GROUP BY ?v";
    assertEquals(
        List.of("0 1500 s998", "1 1500 s999"),
        text(stores.select(new QueryEngine(stores, Endpoints.NONE), PREFIX + grouped, stats)));
    assertTrue(stats.getFirst().work().cells() <= 3 * 2 * 3, stats::toString);
    check("SELECT (MIN(?v) AS ?m) (COUNT(?v) AS ?n) { ?s :q ?v }", "5 1");
    check("SELECT (MIN(?v) AS ?m) (COUNT(?v) AS ?n) { ?s :q ?v FILTER(?v > 5) }", "- 0");
  }

  @Test
  void aLongListOfIrisIsLookedUpOrHashed() {
    insert(0, "a p b", "a p c", "d p b");
    String list =
        IntStream.range(0, 40)
            .mapToObj(i -> ":x" + i % 30)
            .collect(Collectors.joining(", ", "(:b, :b, ", ")"));
    check("SELECT ?s { ?s :p ?o FILTER(?o IN " + list + ") }", "a", "d");
    check("SELECT ?o { :a :p ?o FILTER(?o NOT IN " + list + ") }", "c");
    check("SELECT ?s ?o { ?s :p :c OPTIONAL { ?s :p ?o FILTER(?o IN " + list + ") } }", "a b");
  }

  @Test
  void pathsCrossStores() {
    insert(0, "a p b");
    insert(2, "b p c", "c p a", "c q 1");
    check("SELECT ?x { :a :p* ?x }", "a", "b", "c");
    check("SELECT ?x { :z :p* ?x }", "z");
    check("SELECT ?x { ?x :p+ ?x }", "a", "b", "c");
    check("SELECT ?x { ?x :p?/:q 1 }", "b", "c");
    check("SELECT ?y { VALUES ?x { :z } ?x :p* ?y }");
  }

  @Test
  void whatFollowsAPathIsSoughtOnlyInStoresWithNamespacesThatItCanReach() {
    insert(0, "m:a q 1", "m:a p n:b", "m:a label 1", "k:alone q 1", "k:alone label 0");
    insert(1, "z:z label 9", "y:y label 8");
    insert(2, "n:b p o:c", "o:c label 3", "o:c r 1");
    String query = "SELECT ?n { ?x :q 1 . ?x :p* ?y . ?y :label ?n }";
    check(query, "0", "1", "3");
    check("SELECT ?n { ?x :q 1 . ?x :p+ ?y . ?y :label ?n }", "3");
    check("SELECT ?n { ?x :r 1 . ?y :p* ?x . ?y :label ?n }", "1", "3");
    check("SELECT ?n { ?x :r 1 . ?x ^:p+ ?y OPTIONAL { ?y :label ?n } }", "-", "1");

    stores.kill("s1-a");
    stores.kill("s1-b");
    assertEquals(List.of("0", "1", "3"), text(stores.select(PREFIX + query)));
  }

  @Test
  void aPathToANewNamespaceFindsItsStore() {
    insert(0, "m:a q 1", "m:a p n:b");
    insert(1, "z:z label 9");
    insert(2, "n:b label 2");
    String query = "SELECT ?n { ?x :q 1 . ?x :p* ?y . ?y :label ?n }";
    check(query, "2");
    insert(2, "n:b p z:z");
    check(query, "2", "9");
  }

  @Test
  void aPathFromAKnownNodeNeedsOnlyItsOwnPredicateOfACopy() {
    insert(0, "a p b", "a q 1", "z r 1");
    insert(2, "b p c", "c q 1");
    ServingCopy named = stores.copy(predicate -> predicate == null ? 0 : -1L);
    String known = "?x :q 1 . ?x :q ?n . ?x :p* ?y";
    Map.of(
            known,
            List.of("a", "b", "c", "c"),
            "VALUES ?y { :c :z :none } " + known,
            List.of("c", "c"),
            "VALUES ?y { :z :none } ?x :r 1 . ?x :r ?n . ?x :p* ?y",
            List.of("z"))
        .forEach(
            (where, expected) -> {
              Query query =
                  stores
                      .query(
                          Queries.parse(PREFIX + "SELECT ?y { " + where + " } ORDER BY ?y", null))
                      .on(named);
              assertTrue(query.isLocal(QueryBlocks.of(query.shape())), where);
              for (int seed = 0; seed < 100; seed++) {
                assertEquals(expected, text(stores.select(query, new Random(seed))), where);
              }
            });
  }

  @Test
  void subqueriesKeepTheirLimits() {
    insert(1, "a p 1", "b p 2", "b q 3");
    check("SELECT ?d { ?d :q ?m { SELECT ?d { ?d :p ?n } ORDER BY ?n LIMIT 1 } }");
    check("SELECT ?d { ?d :p ?n } ORDER BY DESC(?n) LIMIT 1", "b");
    check("SELECT ?g ?n { GRAPH ?g { SELECT (COUNT(*) AS ?n) { ?s :p ?o } } }", "s1 2");
  }

  @Test
  void aLongOverlappingResultStreamsInLittleMemory() {
    insert(0, numbered(0, 30_000));
    insert(2, numbered(20_000, 50_000));
    QueryEngine small =
        new QueryEngine(
            stores, Endpoints.NONE, new QueryEngine.Limits(256, 512, 1 << 20, 1 << 20, 0));

    List<List<Term>> rows =
        stores.select(small, PREFIX + "SELECT * { ?s :p ?o }", new ArrayList<>());

    assertEquals(50_000, rows.size());
    assertEquals(
        List.of("50000"),
        text(stores.select(small, "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }", new ArrayList<>())));
    assertEquals(50_000, new HashSet<>(rows).size());
    assertEquals(
        50_000,
        stores
            .select(small, PREFIX + "SELECT * { ?s :p ?o } ORDER BY ?o", new ArrayList<>())
            .size());
    var tooMuch =
        assertThrows(
            HindsightException.class,
            () ->
                stores.select(
                    small,
                    PREFIX
                        + "SELECT * { VALUES ?x { 1 } OPTIONAL { SELECT * { ?s :p ?o } ORDER BY ?o } }",
                    new ArrayList<>()));
    assertEquals(ErrorCode.MEMORY_LIMIT, tooMuch.code());
    assertEquals(0, stores.openCursors());
  }

  @Test
  void aLimitStopsTheStoresEarly() {
    insert(1, numbered(0, 30_000));
    List<RunStats> stats = new ArrayList<>();

    assertEquals(
        1,
        stores
            .select(new QueryEngine(stores, Endpoints.NONE), "SELECT * { ?s ?p ?o } LIMIT 1", stats)
            .size());

    assertTrue(stats.getFirst().work().cells() < 500, stats.toString());
    assertEquals(0, stores.openCursors());
  }

  @Test
  void aCountReadsNothingThatCannotOverlap() {
    insert(1, numbered(0, 30_000));
    insert(0, "a p b", "a q 1");
    List<RunStats> stats = new ArrayList<>();

    assertEquals(
        List.of("30002"),
        text(
            stores.select(
                new QueryEngine(stores, Endpoints.NONE),
                "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }",
                stats)));

    assertEquals(0, stats.getFirst().work().entries());
  }

  @Test
  void aLostReplicaCostsNothingAndALostStoreIsNamed() {
    insert(0, "a p 1");
    insert(1, "a q 2");
    insert(2, "a r 3");
    stores.kill("s1-a");
    stores.pause("s2-a");
    assertEquals(List.of("2 3"), text(stores.select(PREFIX + "SELECT ?m ?k { ?d :q ?m; :r ?k }")));

    stores.kill("s1-b");
    var failure =
        assertThrows(
            HindsightException.class,
            () -> stores.select(PREFIX + "SELECT * { ?d :p ?n OPTIONAL { ?d :q ?m } }"));
    assertEquals(ErrorCode.STORE_UNREACHABLE, failure.code());
    assertTrue(failure.getMessage().contains("store s1"), failure.getMessage());
    check("SELECT ?n { ?d :p ?n }", "1");
  }

  @Test
  void keyFiltersStopWastedRequestsAndSeeLaterInserts() {
    insert(0, "a p 1");
    insert(1, "b p 2");
    QueryEngine engine = stores.engineWithFilters();
    List<RunStats> stats = new ArrayList<>();
    for (int run = 0; run < 100_000 && (stats.isEmpty() || stats.getLast().stores() != 1); run++) {
      assertEquals(
          List.of("1"), text(stores.select(engine, PREFIX + "SELECT ?n { :a :p ?n }", stats)));
    }
    assertEquals(0b11, stats.getFirst().stores());
    assertEquals(0b01, stats.getLast().stores());

    insert(1, "a p 3");

    assertEquals(
        List.of("1", "3"), text(stores.select(engine, PREFIX + "SELECT ?n { :a :p ?n }", stats)));
  }

  @Test
  void aCheckOfBothEndsIsKeptFromAStoreThatHasEachButNotThePair() {
    insert(0, "a p 1");
    insert(1, "a p 2", "b p 1");
    QueryEngine engine = stores.engineWithFilters();
    String query = PREFIX + "SELECT ?g { GRAPH ?g { :a :p 1 } }";
    List<RunStats> stats = new ArrayList<>();
    for (int run = 0; run < 100_000 && (stats.isEmpty() || stats.getLast().stores() != 1); run++) {
      assertEquals(List.of("s0"), text(stores.select(engine, query, stats)));
    }
    assertEquals(0b01, stats.getLast().stores());

    insert(1, "a p 1");

    assertEquals(List.of("s0", "s1"), text(stores.select(engine, query, stats)));
  }

  private static String[] numbered(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> "n" + i + " p " + i).toArray(String[]::new);
  }

  private void insert(int store, String... triples) {
    Term graph = stores.catalog().layout().store(store).graph();
    stores.insert(
        store,
        Arrays.stream(triples)
            .map(triple -> triple.split(" "))
            .map(words -> new Quad(term(words[0]), term(words[1]), term(words[2]), graph))
            .toList());
  }

  private void check(String query, String... expected) {
    assertEquals(List.of(expected), text(stores.select(PREFIX + query)), query);
    for (int seed = 0; seed < 50; seed++) {
      assertEquals(
          List.of(expected),
          text(stores.select(Queries.parse(PREFIX + query, null), new Random(seed))),
          query + " with seed " + seed);
    }
  }

  private static Term term(String word) {
    return Character.isDigit(word.charAt(0))
        ? Term.integer(Long.parseLong(word))
        : Term.iri("urn:x:" + word);
  }

  private static List<String> text(List<List<Term>> rows) {
    return rows.stream()
        .map(
            row ->
                row.stream()
                    .map(term -> term == null ? "-" : term.text().replaceAll(".*:", ""))
                    .collect(Collectors.joining(" ")))
        .sorted()
        .toList();
  }
}
