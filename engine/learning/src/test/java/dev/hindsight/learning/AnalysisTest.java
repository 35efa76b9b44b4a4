package dev.hindsight.learning;

import static dev.hindsight.query.TestFederation.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Degrees;
import dev.hindsight.core.Term;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LocalNetworks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The rows that an analysis shows when a run leaves the planned order. Maker 0 and town 0 lead to
 * hubs. Predicates that end in "In" lie in one store, and those that end in "Apart" in four.
 */
class AnalysisTest {
  private static final int HUB = 6_000;
  private static final String CHAIN =
      "?x :maker# :maker%d . ?r :about# ?x . ?r :site# ?y . ?y :town# :town%d";

  private static final LocalNetworks NETWORKS = new LocalNetworks();
  private static TestFederation stores;
  private static Learner learner;

  @BeforeAll
  static void load(@TempDir Path folder) {
    stores = new TestFederation(folder, 1, 1, 1, 1);
    for (String place : List.of("In", "Apart")) {
      int next = place.equals("In") ? 0 : 1;
      link(0, HUB / 3 + 1, "product", "maker" + place, i -> "maker" + i);
      link(next, 2 * HUB, "review", "about" + place, i -> "product" + (i < HUB ? 0 : small(i)));
      link(2 * next, 2 * HUB, "review", "site" + place, i -> "site" + (i < HUB ? small(i) : 0));
      link(3 * next, HUB / 3 + 1, "site", "town" + place, i -> "town" + i);
    }
    learner =
        Learner.start(
            new QueryEngine(stores, Endpoints.NONE),
            NETWORKS.start("g0"),
            stores.loops(),
            () -> CompletableFuture.completedFuture(stores.catalog()),
            List.of("p0"),
            () -> List.of("g0"));
  }

  private static int small(int review) {
    return 1 + review % HUB / 3;
  }

  private static void link(
      int store, int count, String subject, String predicate, IntFunction<String> object) {
    stores.insert(
        store,
        IntStream.range(0, count)
            .mapToObj(i -> quad(store, subject + i, predicate, object.apply(i)))
            .toList());
  }

  @AfterAll
  static void stop() {
    learner.close();
    NETWORKS.close();
    stores.close();
  }

  @ParameterizedTest
  @CsvSource({"In, true", "In, false", "Apart, false"})
  void eachStepShowsTheRowsOfTheOrderThatGaveTheAnswer(String place, boolean onCopy) {
    for (String chain : List.of(CHAIN.formatted(0, 7), CHAIN.formatted(7, 0))) {
      Query query = query("* { " + chain.replace("#", place) + " }", onCopy);

      List<Long> rows = shown(query, "<urn:x:").stream().map(Long.class::cast).sorted().toList();

      assertEquals(4, rows.size(), chain);
      assertTrue(rows.getFirst() > 0 && rows.getLast() == 3, chain + " shows " + rows);
    }
  }

  @ParameterizedTest
  @CsvSource({"In, true", "Apart, false"})
  void stepsAreListedInTheOrderThatRan(String place, boolean onCopy) {
    for (String chain : List.of(CHAIN.formatted(0, 7), CHAIN.formatted(7, 0))) {
      Query query = query("* { " + chain.replace("#", place) + " }", onCopy);
      List<Map<?, ?>> steps = analyzed(query);
      for (int at = 1; at < steps.size(); at++) {
        Object before = steps.get(at - 1).get("actualRows");
        assertEquals(before, steps.get(at).get("actualRowsIn"), steps.toString());
      }
    }
  }

  @Test
  void aSideThatSeveralBatchesJoinIsCountedOnce() {
    link(0, 60_000, "pair", "party", i -> "drug" + i % 200);
    link(0, 60_000, "pair", "party", i -> "drug" + i / 200 % 200);
    link(0, 68, "drug", "treats", _ -> "gout");
    link(0, 37, "drug", "treats", _ -> "flu");
    Query query = query("* { ?a :treats :flu . ?pair :party ?a, ?b . ?b :treats :gout }", true);
    assertEquals(Set.of(37L, 68L), Set.copyOf(shown(query, "treats")), analyzed(query)::toString);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DISTINCT ?y { ?x :maker# :maker7 . ?r :about# ?x ; :site# ?s . ?s :town# ?y } | site | merged rows
          ?x (COUNT(*) AS ?n) { ?x :maker# :maker7 . ?r :about# ?x ; :site# ?s . ?s :town# ?y } GROUP BY ?x | town | counted branch
          DISTINCT ?x { ?x :maker# :maker7 . ?r :about# ?x ; :site# ?s . ?s :town# ?y } | town | tested branch
          DISTINCT ?y { ?x :maker# :maker7 . ?r :about# ?x . ?r :site#+ ?y } | PATH | merged starts
          """)
  void anExplanationNamesEachStepsShortcutsWithoutRunningIt(
      String select, String step, String shortcut) {
    for (String place : List.of("In", "Apart")) {
      List<?> planned = planned(query(select.replace("#", place), true), step);
      assertTrue(planned.contains(shortcut), place + " plans " + planned);
    }
    // One store runs it all.
    List<?> inStore = planned(query(select.replace("#", "In"), false), step);
    assertTrue(inStore.contains(shortcut), "the store plans " + inStore);
  }

  @Test
  void anExplanationNamesIntersectionsAndZips() {
    stores.insert(
        0,
        IntStream.range(0, 900)
            .mapToObj(i -> quad(0, "n" + i / 30, "next", "n" + i % 30))
            .toList());
    Degrees degrees = new Degrees(3_000, 3_000.0 * 900, Map.of());
    stores.count(0, Term.iri("urn:x:next"), new Counts(90_000, degrees, degrees));
    String triangle = "* { ?a :next ?b . ?b :next ?c . ?c :next ?a }";
    assertEquals(List.of("intersection", "intersection"), planned(query(triangle, true), "next"));
    String star =
        "?a (COUNT(DISTINCT ?b) AS ?n) (COUNT(DISTINCT ?c) AS ?m)"
            + " { :n1 :next ?a . ?a :next ?b . ?c :next ?a } GROUP BY ?a";
    assertTrue(planned(query(star, true), "next").contains("zipped branches"));
    assertEquals(List.of(), planned(query("* { ?a :next ?b . ?b :next ?c }", true), "next"));
  }

  private static List<?> planned(Query query, String text) {
    return ((List<?>) learner.explain(query, false).get("steps"))
        .stream()
            .map(step -> (Map<?, ?>) step)
            .filter(step -> step.get("step").toString().contains(text))
            .filter(step -> step.containsKey("plannedShortcuts"))
            .flatMap(step -> ((List<?>) step.get("plannedShortcuts")).stream())
            .toList();
  }

  @Test
  void aStepWhoseRowsAreGroupedInTheStoreIsCounted() {
    Query query = query("?x (MIN(?r) AS ?n) { ?r :aboutApart ?x } GROUP BY ?x", false);

    assertEquals(List.of(2L * HUB), shown(query, "aboutApart"));
  }

  @Test
  void aStepThatIsAnsweredFromTheIndexsCountsShowsNoRows() {
    assertEquals(List.of(), shown(query("(COUNT(*) AS ?n) { ?r :aboutIn ?x }", true), "aboutIn"));
  }

  @Test
  void historyHearsNothingOfAnOrderThatWasGivenUp() {
    for (String chain : List.of(CHAIN.formatted(0, 7), CHAIN.formatted(7, 0))) {
      List<RunStats> stats = new ArrayList<>();
      Query query = query("* { " + chain.replace("#", "In") + " }", true);

      stores.select(new QueryEngine(stores, Endpoints.NONE), query, stats);

      RunStats run = stats.getFirst();
      assertFalse(
          IntStream.range(0, run.rowsIn().length)
              .anyMatch(item -> run.rowsIn()[item] > 0 && run.rowsOut()[item] == 0),
          chain);
    }
  }

  private static Query query(String text, boolean onCopy) {
    Query query = stores.query(Queries.parse("PREFIX : <urn:x:> SELECT " + text, null));
    return onCopy ? query.on(stores.copy(Coverage.ALL)) : query;
  }

  /** The actual rows of the steps that have some text in them. */
  private static List<?> shown(Query query, String text) {
    return analyzed(query).stream()
        .filter(step -> step.get("step").toString().contains(text))
        .filter(step -> step.containsKey("actualRows"))
        .map(step -> step.get("actualRows"))
        .toList();
  }

  private static List<Map<?, ?>> analyzed(Query query) {
    Map<String, Object> report =
        Fiber.await(Fiber.start(stores.loops().next(), () -> learner.explain(query, true)));
    return ((List<?>) report.get("steps"))
        .stream().<Map<?, ?>>map(step -> (Map<?, ?>) step).toList();
  }
}
