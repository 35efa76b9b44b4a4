package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.TestFederation;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What is not repeatable is evaluated once, whatever the plan, the batch size and the replica. */
class EvaluatedOnceTest {
  private static final String PREFIX = "PREFIX : <urn:x:> ";
  private static final int TEAMS = 12;
  private static final int MEMBERS = 8;
  private static final int PLANS = 30;

  private static TestFederation stores;

  /** Members are in one store. Teams, each with two colours, are in another of a single shard. */
  @BeforeAll
  static void load(@TempDir Path folder) {
    stores = TestFederation.withUnlikeReplicas(folder, 2, 1);
    List<Quad> members = new ArrayList<>();
    List<Quad> teams = new ArrayList<>();
    for (int team = 0; team < TEAMS; team++) {
      teams.add(TestFederation.quad(1, "t" + team, "kind", team % 2 == 0 ? "Even" : "Odd"));
      teams.add(TestFederation.quad(1, "t" + team, "colour", "red" + team));
      teams.add(TestFederation.quad(1, "t" + team, "colour", "blue" + team));
      for (int member = 0; member < MEMBERS; member++) {
        members.add(TestFederation.quad(0, "m" + team + "-" + member, "in", "t" + team));
      }
    }
    stores.insert(0, members);
    stores.insert(1, teams);
  }

  @AfterAll
  static void close() {
    stores.close();
  }

  /** Each pattern gives each team, or so many of them, one value of ?v. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          { ?t :kind :Even BIND(UUID() AS ?v) } UNION { ?t :kind :Odd BIND(BNODE() AS ?v) } => 12
          { ?t :kind ?k BIND(IF(EXISTS { ?t :old ?x }, :none, STRUUID()) AS ?v) } => 12
          { ?t :kind ?k BIND(UUID() AS ?v) OPTIONAL { ?t :gift ?m } } => 12
          OPTIONAL { ?t :kind ?k BIND(RAND() AS ?v) } => 12
          { GRAPH ?g { ?t :kind ?k BIND(UUID() AS ?v) } } => 12
          { GRAPH ?g { SELECT ?t ?v { ?t :kind ?k BIND(UUID() AS ?v) } LIMIT 50 } } => 12
          { SELECT ?t (SAMPLE(UUID()) AS ?v) { ?t :colour ?c } GROUP BY ?t } => 12
          { SELECT ?t (SAMPLE(?c) AS ?v) { ?t :colour ?c } GROUP BY ?t } => 12
          { SELECT ?t (GROUP_CONCAT(STR(?c)) AS ?v) { ?t :colour ?c } GROUP BY ?t } => 12
          { SELECT ?t ?v { ?t :kind ?v } LIMIT 5 } UNION { ?t :other ?v } => 5
          { SELECT ?t ?v { ?t :kind ?v } OFFSET 5 } UNION { ?t :other ?v } => 7
          OPTIONAL { { SELECT ?t ?v { ?t :kind ?v } LIMIT 5 } UNION { ?t :other ?v } } FILTER(BOUND(?v)) => 5
          { SELECT DISTINCT ?t ?v { ?t :colour ?c { SELECT ?t ?v { ?t :kind ?v } LIMIT 5 } } } => 5
          GRAPH ?g { SELECT ?t ?v { ?t :kind ?v } LIMIT 5 } => 5
          ?t :kind ?v MINUS { SELECT ?t { ?t :kind ?k } LIMIT 5 } => 7
          { ?t :kind ?k LATERAL { BIND(UUID() AS ?v) } } => 12
          OPTIONAL { ?t :kind ?k LATERAL { OPTIONAL { BIND(UUID() AS ?v) } } } => 12
          LATERAL { SELECT ?t (RAND() AS ?v) { ?t :kind ?k } } => 12
          LATERAL { SELECT * { ?t :kind ?k BIND(RAND() AS ?v) } } => 12
          LATERAL { SELECT ?m ?t ?v { { SELECT ?t (UUID() AS ?v) { ?t :kind ?k } } } } => 12
          LATERAL { SELECT ?m ?t ?v { ?m :in ?x { SELECT ?t (UUID() AS ?v) { ?t :kind ?k } } } LIMIT 9 } => 12
          """)
  void eachSolutionHasOneValueHoweverManyRowsItJoins(String pattern, int teams) {
    underManyPlans(
        "SELECT ?t ?v { ?m :in ?t . " + pattern + " }",
        rows -> {
          assertEquals(teams * MEMBERS, rows.size(), pattern);
          assertEquals(teams, rows.stream().distinct().count(), pattern);
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{ ?t :kind ?k FILTER(RAND() < 0.5) }",
        "{ ?t :kind ?k FILTER(RAND() >= 0.5) }",
        "{ SELECT ?t { ?t :kind ?k FILTER(RAND() <= 0.5) } }",
        "{ ?t :kind ?k FILTER EXISTS { FILTER(RAND() < 0.5) } }",
        "{ ?t :kind ?k OPTIONAL { ?t :colour ?c FILTER(RAND() < 0.3) } FILTER(!BOUND(?c)) }",
        "GRAPH ?g { ?t :kind ?k FILTER(RAND() < 0.5) }",
        "OPTIONAL { { ?t :kind ?k FILTER(RAND() < 0.5) } } FILTER(BOUND(?k))",
        "MINUS { ?t :kind ?k FILTER(RAND() < 0.5) }",
        "{ ?t :kind ?k LATERAL { FILTER(RAND() < 0.5) } }"
      })
  void aTeamThatIsPickedAtRandomComesWhole(String pattern) {
    underManyPlans(
        "SELECT ?t { ?m :in ?t . " + pattern + " }",
        rows -> assertEquals(rows.stream().distinct().count() * MEMBERS, rows.size(), pattern));
  }

  /** Each pattern gives so many rows, with so many values of ?v among them. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          LATERAL { OPTIONAL { ?t :kind ?k BIND(UUID() AS ?v) } } => 96 => 96
          LATERAL { ?t :colour ?c OPTIONAL { BIND(UUID() AS ?v) } } => 192 => 96
          LATERAL { ?t :colour ?c OPTIONAL { BIND(RAND() AS ?w) } OPTIONAL { BIND(BNODE() AS ?v) } } => 192 => 96
          LATERAL { ?t :colour ?c { ?t :kind ?k BIND(STRUUID() AS ?v) } } => 192 => 96
          LATERAL { ?t :colour ?c { BIND(UUID() AS ?v) } UNION { ?t :other ?v } } => 192 => 96
          LATERAL { ?t :colour ?c GRAPH ?g { ?t :kind ?k BIND(UUID() AS ?v) } } => 192 => 96
          LATERAL { ?t :colour ?c { ?t :kind ?k LATERAL { OPTIONAL { BIND(UUID() AS ?v) } } } } => 192 => 96
          LATERAL { ?t :colour ?c LATERAL { OPTIONAL { BIND(UUID() AS ?v) } } } => 192 => 192
          VALUES ?twice { 1 1 } LATERAL { OPTIONAL { BIND(UUID() AS ?v) } } => 192 => 192
          LATERAL { SELECT ?t ?v { ?t :colour ?c OPTIONAL { BIND(UUID() AS ?v) } } } => 192 => 12
          LATERAL { SELECT ?t ?v { { SELECT DISTINCT ?v { ?x :kind ?v } } } LIMIT 3 } => 192 => 2
          LATERAL { SELECT ?t ?v { { SELECT ?v { ?v :kind ?k } ORDER BY RAND() LIMIT 1 } } LIMIT 3 } => 96 => 1
          """)
  void aLateralStartsAfreshForEachRowAndItsSubqueriesForEachKey(
      String pattern, int size, int values) {
    underManyPlans(
        "SELECT ?v { ?m :in ?t . " + pattern + " }",
        rows -> {
          assertEquals(size, rows.size(), pattern);
          assertEquals(values, rows.stream().distinct().count(), pattern);
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{ SELECT ?v { ?v :kind ?k } ORDER BY RAND() LIMIT 3 }",
        "{ SELECT ?v { ?v :kind ?k } LIMIT 3 }",
        "{ SELECT (STRUUID() AS ?v) { VALUES ?n { 1 2 3 } } }",
        "GRAPH ?g { SELECT ?v { ?v :kind ?k } ORDER BY RAND() LIMIT 3 }",
        "GRAPH ?g { SELECT (UUID() AS ?v) { ?x :kind ?k FILTER(?x IN (:t0, :t1, :t2)) } }",
        "{ SELECT ?v ?even { { SELECT ?v { ?v :kind ?k } ORDER BY RAND() LIMIT 3 } } LIMIT 9 }"
      })
  void aLateralHasOneSampleForRowsThatBindAVariableAndRowsThatDoNot(String sample) {
    underManyPlans(
        "SELECT DISTINCT ?v { ?m :in ?t OPTIONAL { ?t :kind ?even FILTER(?even = :Even) } LATERAL { "
            + sample
            + " OPTIONAL { ?v :other ?even } } }",
        rows -> assertEquals(3, rows.size(), sample));
  }

  @Test
  void aMinusInALateralHasOneSampleForAllItsVariables() {
    underManyPlans(
        """
        SELECT DISTINCT ?u { ?m :in ?t LATERAL { { ?u :kind ?k } UNION { ?u :kind ?j } UNION { ?x :other ?y } MINUS {
          { SELECT ?u ?k ?j { ?u :kind ?k, ?j } ORDER BY RAND() LIMIT 5 } OPTIONAL { ?t :other ?o } } } }""",
        rows -> assertEquals(TEAMS - 5, rows.size()));
  }

  @Test
  void whatFollowsASearchForEachOfSeveralNamesRunsOnce(@TempDir Path folder) {
    try (TestFederation named = new TestFederation(folder, 1)) {
      named.insert(
          0,
          IntStream.range(0, 100)
              .mapToObj(i -> TestFederation.quad(0, "d" + i, "label", ""))
              .map(
                  it ->
                      new Quad(
                          it.subject(),
                          it.predicate(),
                          Term.string("oral coated tablet"),
                          it.graph()))
              .toList());
      ParsedQuery parsed =
          Queries.parse(
              PREFIX
                  + """
                  SELECT DISTINCT ?d { VALUES ?typed { 'oral' 'coated' 'tablet' }
                    ?d <http://jena.apache.org/text#query> (:label ?typed)
                    OPTIONAL { SELECT ?d ?l { ?d :label ?l } ORDER BY RAND() LIMIT 5 } FILTER(BOUND(?l)) }""",
              null);
      for (int seed = 0; seed < PLANS; seed++) {
        assertEquals(5, named.select(parsed, new SplittableRandom(seed)).size());
      }
    }
  }

  @Test
  void anExistsDrawsForEachOuterRow() {
    underManyPlans(
        "SELECT ?m { ?m :in ?t FILTER EXISTS { ?t :kind ?k FILTER(RAND() < 0.5) } }",
        rows -> {
          long teams =
              rows.stream().map(row -> row.getFirst().text().split("-")[0]).distinct().count();
          assertTrue(rows.size() < teams * MEMBERS, "every team came whole");
        });
  }

  @Test
  void aStoreDoesNotRunASampleTwiceToFindItsFirstPage() {
    long before = stores.timesTaken(Shortcut.CUTOFF_IN_STORE);
    underManyPlans(
        "SELECT DISTINCT ?c { { SELECT ?c { ?t :colour ?c ; :kind ?k } LIMIT 12 } } ORDER BY ?c LIMIT 2",
        rows -> assertEquals(2, rows.size()));
    assertEquals(before, stores.timesTaken(Shortcut.CUTOFF_IN_STORE));
  }

  @Test
  void aRandomOrderSamplesAllOfTheData(@TempDir Path folder) {
    try (TestFederation large = new TestFederation(folder, 1)) {
      large.insert(0, numbers(100_000));
      List<List<Term>> all = large.select(PREFIX + "SELECT ?o { ?s :n ?o }");
      var sample = large.select(PREFIX + "SELECT ?o { ?s :n ?o } ORDER BY RAND() LIMIT 1000");

      // 500 are expected, give or take 16.
      long early = all.stream().limit(50_000).filter(Set.copyOf(sample)::contains).count();
      assertTrue(early > 350 && early < 650, early + " came from the first half");
    }
  }

  @Test
  void solutionsOutlastTheTermsOfALongScan(@TempDir Path folder) {
    AtomicInteger calls = new AtomicInteger();
    Endpoints endpoint =
        (_, _, _, _, _) -> answer(Map.of("call", Term.integer(calls.incrementAndGet())));
    try (TestFederation large = new TestFederation(folder, 1)) {
      large.insert(0, numbers(2000));
      QueryEngine forgetful =
          new QueryEngine(
              large,
              endpoint,
              new QueryEngine.Limits(64, 64, 1L << 30, 1L << 31, Long.MAX_VALUE, 0));
      for (String pattern :
          List.of(
              "BIND(UUID() AS ?call)",
              "SELECT (STRUUID() AS ?call) { :s1 :n ?x } LIMIT 1",
              "SERVICE <urn:endpoint> { ?x :y ?call }")) {
        var rows =
            large.select(
                forgetful,
                PREFIX + "SELECT ?call { ?s :n ?o OPTIONAL { " + pattern + " } }",
                new ArrayList<>());

        assertEquals(2000, rows.size());
        assertEquals(1, rows.stream().distinct().count(), pattern);
      }
    }
  }

  @Test
  void anEndpointsBlankNodeStaysOneWhenARunForgetsItsTerms(@TempDir Path folder) {
    AtomicInteger calls = new AtomicInteger();
    Endpoints endpoint =
        (_, _, _, _, _) -> answer(Map.of("b", Term.blank("b" + calls.incrementAndGet())));
    try (TestFederation large = new TestFederation(folder, 1)) {
      large.insert(0, numbers(2000));
      var limits = new QueryEngine.Limits(64, 64, 1L << 30, 1L << 31, Long.MAX_VALUE, 0);
      var rows =
          large.select(
              new QueryEngine(large, endpoint, limits),
              PREFIX + "SELECT ?b { ?s :n ?o SERVICE <urn:e> { ?b :y 1 OPTIONAL { ?b :z ?s } } }",
              new ArrayList<>());

      assertEquals(2000, rows.size());
      assertEquals(1, rows.stream().distinct().count());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?t :kind ?e { SERVICE SILENT ?e { :x :y ?v } } UNION { ?t :other ?v }",
        "{ SERVICE SILENT ?e { :x :y ?v } } UNION { :x :other ?v } ?t :kind ?e",
        "?t :kind ?e SERVICE ?e { :x :y ?v }",
        "SERVICE ?e { :x :y ?v } ?t :kind ?e",
        "?t :kind ?e { ?t :colour ?c OPTIONAL { SERVICE SILENT ?e { :x :y ?v } } }",
        "?t :kind ?e { SERVICE ?e { :x :y ?v } BIND(UUID() AS ?id) } UNION { ?t :other ?v }",
        "?t :kind ?e { BIND(?e AS ?f) FILTER EXISTS { SERVICE ?e { :x :y ?w } } SERVICE ?e { :x :y ?v } }"
      })
  void aServiceWaitsForItsEndpoint(String pattern) {
    Endpoints echo = (address, _, _, _, _) -> answer(Map.of("v", Term.iri(address)));
    Query query =
        stores.query(Queries.parse(PREFIX + "SELECT DISTINCT ?t ?e ?v { " + pattern + " }", null));
    for (int seed = 0; seed < PLANS; seed++) {
      List<List<Term>> rows = stores.select(query, echo, new SplittableRandom(seed));

      assertEquals(TEAMS, rows.size(), pattern);
      rows.forEach(row -> assertEquals(row.get(1), row.get(2), pattern));
    }
  }

  private static Endpoints.Solutions answer(Map<String, Term> solution) {
    Deque<List<Map<String, Term>>> pages = new ArrayDeque<>(List.of(List.of(solution), List.of()));
    return new Endpoints.Solutions() {
      @Override
      public List<Map<String, Term>> next() {
        return pages.remove();
      }

      @Override
      public void close() {}
    };
  }

  private static List<Quad> numbers(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> TestFederation.quad(0, "s" + i, "n", "o" + i))
        .toList();
  }

  private static void underManyPlans(String text, Consumer<List<List<Term>>> check) {
    ParsedQuery parsed = Queries.parse(PREFIX + text, null);
    for (int seed = 0; seed < PLANS; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      check.accept(
          seed % 3 == 0
              ? stores.selectOnCopy(parsed, Query.ALL_STORES, random)
              : stores.select(parsed, random));
    }
  }
}
