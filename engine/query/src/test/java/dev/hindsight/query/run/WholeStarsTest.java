package dev.hindsight.query.run;

import static dev.hindsight.query.TestFederation.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.query.Query;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.Work;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reports that each lie whole in one of two stores, of which the second has two shards. */
class WholeStarsTest {
  private static final int REPORTS = 900;
  private static final String STAR = "{ ?r <urn:x:drug> ?drug ; <urn:x:sex> ?sex }";
  private static final String COUNTS =
      "SELECT ?drug ?sex (COUNT(*) AS ?n) " + STAR + " GROUP BY ?drug ?sex ORDER BY ?drug ?sex";

  private TestFederation stores;
  private QueryEngine engine;

  @BeforeEach
  void start(@TempDir Path folder) {
    stores = new TestFederation(folder, 1, 2);
    for (int store = 0; store < 2; store++) {
      int home = store;
      stores.insert(
          store,
          IntStream.range(0, REPORTS)
              .filter(number -> number % 2 == home)
              .boxed()
              .flatMap(number -> report(home, number))
              .toList());
    }
    engine = stores.engineWithFilters();
  }

  @AfterEach
  void stop() {
    stores.close();
  }

  @Test
  @Timeout(120)
  void aStarThatKeepsBeingJoinedAtTheGatewayComesToTravelWholeWithItsGroups() {
    assertTrue(check(COUNTS).cells() > REPORTS);

    while (check(COUNTS).cells() > REPORTS / 10) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
    }
  }

  @Test
  void eachStoreSendsOnlyItsFirstRows() {
    prove();

    assertTrue(check("SELECT ?r ?sex " + STAR + " ORDER BY DESC(?r) LIMIT 3").cells() < 50);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT ?r { ?r <urn:x:drug> ?drug FILTER NOT EXISTS { ?r <urn:x:sex> <urn:x:unknown> } }",
        "SELECT ?r { ?r <urn:x:drug> ?drug OPTIONAL { ?r <urn:x:sex> ?sex FILTER(?sex = <urn:x:unknown>) } FILTER(!BOUND(?sex)) } GROUP BY ?r"
      })
  void aSharedSubjectThatAnotherStoreRulesOutSetsNoThreshold(String rows) {
    for (int store = 0; store < 2; store++) {
      for (int late = 0; late < 4; late++) {
        String report = "z" + store + late;
        stores.insert(store, List.of(quad(store, report, "drug", "d0")));
        stores.insert(1 - store, List.of(quad(1 - store, report, "sex", "unknown")));
      }
    }
    ParsedQuery page = Queries.parse(rows + " ORDER BY DESC(?r) LIMIT 1", null);
    for (int seed = 0; seed < 60; seed++) {
      assertEquals(
          List.of(List.of(Term.iri("urn:x:r99"))), stores.select(page, new SplittableRandom(seed)));
    }
    assertTrue(stores.timesTaken(Shortcut.CUTOFF_IN_STORE) > 0);
    assertTrue(stores.timesTaken(Shortcut.SHARED_SUBJECTS) > 0);
  }

  @Test
  void aSubjectThatALaterWriteScattersOrRepeatsCountsOnce() {
    prove();

    stores.insert(1, List.of(quad(1, "r0", "sex", "unknown")));
    stores.insert(1, report(1, 2).toList());
    stores.insert(0, List.of(quad(0, "new", "drug", "d0")));
    stores.insert(1, List.of(quad(1, "new", "sex", "unknown")));

    assertTrue(check(COUNTS).cells() < REPORTS / 5);
    check("SELECT ?drug ?sex { <urn:x:new> <urn:x:drug> ?drug ; <urn:x:sex> ?sex }");
  }

  @Test
  void aWriteThatDoesNotListItsKeysEndsTheProof() {
    prove();

    stores.insert(
        1, IntStream.range(0, 5000).mapToObj(it -> quad(1, "r" + it, "sex", "unknown")).toList());

    assertFalse(isProven());
    check(COUNTS);
  }

  @Test
  void aProofIsNotUsedForAnEarlierVersion() {
    List<Quad> stray = List.of(quad(1, "r0", "sex", "unknown"));
    stores.insert(1, stray);
    Catalog scattered = stores.catalog();
    stores.delete(1, stray);
    prove();

    Query query = query(COUNTS);
    check(query.replay(scattered, query.deadline()));
  }

  @Test
  void storesThatShareMostSubjectsGetNoProofForThosePredicates() {
    stores.insert(
        1,
        IntStream.range(0, REPORTS).mapToObj(it -> quad(1, "r" + it, "sex", "unknown")).toList());
    stores.insert(
        0, IntStream.range(0, REPORTS).mapToObj(it -> quad(0, "r" + it, "drug", "d9")).toList());

    prove();

    assertFalse(isProven());
  }

  private static Stream<Quad> report(int store, int number) {
    return Stream.of(
        quad(store, "r" + number, "drug", "d" + number % 3),
        quad(store, "r" + number, "sex", number % 5 == 0 ? "female" : "male"));
  }

  private Query query(String text) {
    return stores.query(Queries.parse(text, null));
  }

  private void prove() {
    Query query = query(COUNTS);
    engine.proveStars(query, QueryBlocks.of(query.shape()), stores.loops().next());
  }

  private boolean isProven() {
    return engine.colocation().byStores().values().stream()
        .anyMatch(it -> it.predicates().size() == 2);
  }

  private Work check(String text) {
    return check(query(text));
  }

  /** Compares the answer with the baseline's, which uses no proof, and gives the run's work. */
  private Work check(Query query) {
    List<RunStats> stats = new ArrayList<>();
    List<List<Term>> rows = stores.select(engine, query, stats);
    assertEquals(stores.select(engine, query.asBaseline(query.deadline()), stats), rows);
    assertFalse(rows.isEmpty());
    return stats.getFirst().work();
  }
}
