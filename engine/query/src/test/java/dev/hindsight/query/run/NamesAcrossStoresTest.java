package dev.hindsight.query.run;

import static dev.hindsight.query.TestFederation.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Terms that are in no series travel as text, and have no order that their ids could show. */
class NamesAcrossStoresTest {
  private static final String PREFIX = "PREFIX : <urn:x:> SELECT ";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DISTINCT ?n { :a :has ?s . ?s :name ?n } ORDER BY ?n",
        "DISTINCT ?n ?s { :a :has ?s . ?s :name ?n } ORDER BY DESC(?n) ?s",
        "?n ?k { :a :has ?s . ?s :name ?n . ?s :kind ?k } ORDER BY DESC(?n) ?k",
        "DISTINCT ?n { :a :has ?s OPTIONAL { ?s :name ?n } } ORDER BY ?n",
        "?n (COUNT(*) AS ?c) { :a :has ?s . ?s :name ?n ; :kind ?k } GROUP BY ?n ORDER BY ?n"
      })
  void theFirstOfManyNamesAreThoseOfTheWholeOrder(String query) {
    try (TestFederation stores = new TestFederation(folder, 1, 1, 1)) {
      Random random = new Random(1);
      stores.insert(0, all(12_000, it -> quad(0, "a", "has", "s" + it)));
      stores.insert(0, all(6000, it -> quad(0, "s" + 2 * it, "kind", "k" + it % 7)));
      for (int store = 1; store < 3; store++) {
        int home = store;
        stores.insert(home, all(11_000, it -> named(home, "s" + it, random.nextInt(9000))));
      }
      List<List<Term>> sorted = stores.select(PREFIX + query);

      for (int limit : new int[] {1, 50, 400}) {
        assertEquals(sorted.subList(0, limit), stores.select(PREFIX + query + " LIMIT " + limit));
      }
    }
  }

  @Test
  void namesThatRecurInAPageKeepTheirRows() {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      List<Quad> quads = all(30_000, it -> named(0, "s" + it, it % 3 == 0 ? it % 5 : it % 9001));
      stores.insert(0, quads);
      stores.flush();

      List<List<Term>> rows = stores.select(PREFIX + "?s ?n { ?s :name ?n }");

      assertEquals(quads.size(), rows.size());
      assertEquals(
          new HashSet<>(quads.stream().map(it -> List.of(it.subject(), it.object())).toList()),
          new HashSet<>(rows));
    }
  }

  /** Two patterns ask for the same lists, which the second finds at the gateway. */
  @Test
  void oneStoreMayUseTheRoomForRowsThatTheOthersLeave() {
    try (TestFederation stores = new TestFederation(folder, 1, 1, 1, 1)) {
      stores.insert(0, all(3000, it -> quad(0, "a", "has", "s" + it)));
      for (int store = 1; store < 4; store++) {
        stores.insert(store, List.of(quad(store, "a", "has", "s" + store)));
      }
      var limits = new QueryEngine.Limits(64, 64, 1L << 30, 1L << 31, Long.MAX_VALUE, 1L << 29, 0);
      List<RunStats> stats = new ArrayList<>();

      List<List<Term>> rows =
          stores.select(
              new QueryEngine(stores, Endpoints.NONE, limits),
              PREFIX + "(COUNT(*) AS ?c) { VALUES ?k { :a } { ?k :has ?s } UNION { ?k :has ?t } }",
              stats);

      assertEquals(List.of(List.of(Term.integer(6000))), rows);
      assertEquals(3003, stats.getFirst().work().cells());
    }
  }

  @Test
  void anAttributeIsJoinedInItsStoreThoughItWasToBeFetched() {
    try (TestFederation stores = new TestFederation(folder, 2)) {
      stores.insert(0, all(50, it -> quad(0, "s" + it, "kind", "k")));
      stores.insert(0, all(5000, it -> named(0, "s" + it, it)));
      Query query = stores.query(Queries.parse(PREFIX + "* { ?s :kind :k ; :name ?n }", null));
      QueryBlocks blocks = QueryBlocks.of(query.shape());
      List<Choices.Move> moves =
          Optimizer.choose(blocks, stores.catalog(), 0, Estimates.CATALOG).blocks().getFirst();
      var fetching =
          new Choices(
              List.of(List.of(moves.getFirst(), moves.getLast().by(Choices.Method.FETCH))), 0);
      TestFederation.Rows rows = new TestFederation.Rows();

      RunStats stats =
          stores.run(
              new QueryEngine(stores, Endpoints.NONE),
              query,
              new PreparedPlan(blocks, fetching),
              Double.POSITIVE_INFINITY,
              rows);

      assertEquals(50, rows.all.size());
      assertTrue(stats.work().rounds() == 1 && stats.work().cells() == 100, stats.work()::toString);
    }
  }

  /** Some names have a language, and some are numbers, which sort before the rest. */
  private static Quad named(int store, String subject, int number) {
    Quad plain = quad(store, subject, "name", "");
    String text = Integer.toString(number * 7919, 36) + "x";
    Term name =
        number % 1000 == 0
            ? Term.integer(number)
            : number % 5 == 0 ? Term.language(text, "en") : Term.string(text);
    return new Quad(plain.subject(), plain.predicate(), name, plain.graph());
  }

  private static List<Quad> all(int count, IntFunction<Quad> quads) {
    return IntStream.range(0, count).mapToObj(quads).toList();
  }
}
