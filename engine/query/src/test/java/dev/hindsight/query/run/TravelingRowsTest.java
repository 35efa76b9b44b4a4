package dev.hindsight.query.run;

import static dev.hindsight.query.TestFederation.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Degrees;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Shortcut;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.Work;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What crosses the network between a gateway and two stores, and that it keeps its meaning. */
class TravelingRowsTest {
  @TempDir Path folder;

  /** The stores, with a count of the bytes of their pages. */
  private record Meter(TestFederation stores, AtomicLong bytes) implements Network {
    @Override
    public String self() {
      return stores.self();
    }

    @Override
    public CompletableFuture<byte[]> call(
        String node, Service service, byte[] request, long timeoutMillis) {
      return stores
          .call(node, service, request, timeoutMillis)
          .whenComplete((page, _) -> bytes.addAndGet(page == null ? 0 : page.length));
    }

    @Override
    public void serve(Service service, Handler handler) {}
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void termsThatDifferInTheirDigitsOrBeforeThemStayApart(boolean atSecondLevel) {
    List<Term> terms =
        Stream.of("", "a", "a/", "x".repeat(150), "x".repeat(200))
            .flatMap(
                stem ->
                    Stream.of("", "0", "00", "000", "0000", "7", "07", "007", "1007", "999", "1000")
                        .map(digits -> stem + digits))
            .flatMap(
                text ->
                    Stream.of(
                        Term.iri("urn:" + text),
                        Term.string(text),
                        Term.language(text, "en"),
                        Term.typed(text, "urn:type1")))
            .toList();
    try (TestFederation stores =
        atSecondLevel
            ? TestFederation.atSecondLevel(folder, 1, 1)
            : new TestFederation(folder, 1, 1)) {
      joinsEachToItself(stores, terms);
    }
  }

  @Test
  void termsOfMoreSeriesThanARunKeepsStillJoin() {
    try (TestFederation stores = new TestFederation(folder, 1, 1)) {
      joinsEachToItself(
          stores, IntStream.range(0, 34_000).mapToObj(it -> Term.iri("urn:" + it + "-5")).toList());
    }
  }

  /** Each term comes from one store, and goes to the other as a key, or meets it in a copy. */
  private static void joinsEachToItself(TestFederation stores, List<Term> terms) {
    for (int store = 0; store < 2; store++) {
      int home = store;
      stores.insert(
          store,
          all(
              terms.size(),
              at -> {
                Quad plain = quad(home, "s" + at, "p" + home, "");
                return new Quad(plain.subject(), plain.predicate(), terms.get(at), plain.graph());
              }));
    }
    stores.flush();
    var expected = new HashSet<List<Term>>();
    for (int at = 0; at < terms.size(); at++) {
      expected.add(List.of(Term.iri("urn:x:s" + at), terms.get(at), Term.iri("urn:x:s" + at)));
    }
    Query query =
        stores.query(
            Queries.parse("SELECT ?a ?o ?b { ?a <urn:x:p0> ?o . ?b <urn:x:p1> ?o }", null));
    QueryEngine engine = new QueryEngine(stores, Endpoints.NONE);
    // The second run finds the codes that the first has noted.
    for (Query asked : List.of(query, query, query.on(stores.copy(_ -> 1)))) {
      List<List<Term>> rows = stores.select(engine, asked, new ArrayList<>());
      assertEquals(terms.size(), rows.size());
      assertEquals(expected, new HashSet<>(rows));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 600})
  void aKeyThatAStoreWasSeenToLackIsFoundOnceItIsWritten(int keys) {
    try (TestFederation stores = new TestFederation(folder, 1, 1)) {
      stores.insert(0, all(keys, it -> quad(0, "a", "p", "b" + (1000 + it))));
      stores.insert(1, all(20_000, it -> quad(1, "b" + (1000 + 2 * it), "q", "c")));
      stores.flush();
      QueryEngine engine = new QueryEngine(stores, Endpoints.NONE);
      String text = "SELECT * { <urn:x:a> <urn:x:p> ?b . ?b <urn:x:q> ?c }";
      for (int run = 0; run < 3; run++) {
        assertEquals(keys / 2, stores.select(engine, text, new ArrayList<>()).size());
      }

      stores.insert(1, List.of(quad(1, "b1007", "q", "c")));

      assertEquals(keys / 2 + 1, stores.select(engine, text, new ArrayList<>()).size());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"?a (COUNT(*) AS ?n) %s GROUP BY ?a", "DISTINCT ?a ?b %s", "?a ?b ?c %s"})
  void theGatewayIntersectsListsOfAnyLengthsThatStoresOverlapIn(String form) {
    try (TestFederation stores = new TestFederation(folder, 1, 2)) {
      Random random = new Random(1);
      IntSupplier skewed = () -> (int) (400 * Math.pow(random.nextDouble(), 3));
      for (int store = 0; store < 2; store++) {
        int home = store;
        stores.insert(
            store,
            all(2500, _ -> quad(home, "n" + skewed.getAsInt(), "p", "n" + skewed.getAsInt())));
      }
      String cycle = "{ ?a <urn:x:p> ?b . ?b <urn:x:p> ?c . ?c <urn:x:p> ?a }";
      Query query = stores.query(Queries.parse("SELECT " + form.formatted(cycle), null));
      QueryEngine engine = new QueryEngine(stores, Endpoints.NONE);
      QueryBlocks blocks = QueryBlocks.of(query.shape());
      Choices baseline = Optimizer.choose(blocks, stores.catalog(), 0, Estimates.CATALOG);
      TestFederation.Rows rows = new TestFederation.Rows();

      stores.run(engine, query, new PreparedPlan(blocks, baseline), Double.POSITIVE_INFINITY, rows);

      List<List<Term>> expected =
          stores.select(engine, query.on(stores.copy(_ -> -1L)), new ArrayList<>());
      assertTrue(rows.shortcuts.contains(Shortcut.INTERSECTION_ACROSS_STORES));
      assertEquals(expected.size(), rows.all.size());
      assertEquals(new HashSet<>(expected), new HashSet<>(rows.all));
    }
  }

  @Test
  void theTextOfASeriesTravelsOnce() {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      stores.insert(0, all(3000, it -> quad(0, "a-report-with-the-number-" + it, "p", "o")));
      stores.flush();
      // After a stall a second replica would be asked too, and the text be counted twice.
      stores.kill("s0-b");
      Meter meter = new Meter(stores, new AtomicLong());

      List<List<Term>> rows =
          stores.select(
              new QueryEngine(meter, Endpoints.NONE),
              "SELECT ?s { ?s <urn:x:p> <urn:x:o> }",
              new ArrayList<>());

      assertEquals(3000, new HashSet<>(rows).size());
      assertTrue(meter.bytes.get() < 6 * 3000, meter.bytes + " bytes");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT ?c { <urn:x:a> <urn:x:p> ?b . ?b <urn:x:q> ?c }",
        "SELECT ?c (COUNT(*) AS ?n) { <urn:x:a> <urn:x:p> ?b . ?b <urn:x:q> ?c } GROUP BY ?c"
      })
  void aStoreMergesTheRowsOfKeysThatAreNotReadAgain(String text) {
    try (TestFederation stores = new TestFederation(folder, 1, 1)) {
      stores.insert(0, all(200, it -> quad(0, "a", "p", "b" + it)));
      stores.insert(1, all(20_000, it -> quad(1, "b" + it / 20, "q", "c" + it % 20)));
      List<RunStats> stats = new ArrayList<>();

      List<List<Term>> rows = stores.select(new QueryEngine(stores, Endpoints.NONE), text, stats);

      assertEquals(20, rows.size());
      assertTrue(rows.stream().allMatch(row -> row.size() == 1 || row.contains(Term.integer(200))));
      Work work = stats.getFirst().work();
      assertTrue(work.cells() < 400, work::toString);
    }
  }

  @Test
  void aStoreLeavesOutTheRowsThatALaterPatternWouldDrop() {
    try (TestFederation stores = new TestFederation(folder, 1, 1)) {
      stores.insert(0, all(200, it -> quad(0, "a", "p", "b" + it)));
      stores.insert(1, all(4000, it -> quad(1, "b" + it / 20, "q", "c" + it % 1000)));
      stores.insert(0, all(10, it -> quad(0, "c" + it, "in", "basket")));
      // By these counts, it would cost far more to start at the basket.
      stores.count(0, Term.iri("urn:x:p"), evenCounts(1_000_000, 5000, 1_000_000));
      stores.count(1, Term.iri("urn:x:q"), evenCounts(100_000_000, 5_000_000, 1000));
      stores.count(0, Term.iri("urn:x:in"), evenCounts(30_000, 1000, 100));
      String text = "PREFIX : <urn:x:> SELECT * { :a :p ?b . ?b :q ?c . ?c :in :basket }";
      List<RunStats> stats = new ArrayList<>();

      List<List<Term>> rows = stores.select(new QueryEngine(stores, Endpoints.NONE), text, stats);

      assertEquals(40, rows.size());
      Work work = stats.getFirst().work();
      assertTrue(work.cells() < 400, work::toString);
    }
  }

  @Test
  @Timeout(120)
  void manyKeysThatGoToBothStoresComeToGoToTheOneThatHasThem() {
    try (TestFederation stores = new TestFederation(folder, 1, 1, 1)) {
      stores.insert(0, all(1000, it -> quad(0, "a", "p", "b" + it)));
      stores.insert(1, all(4000, it -> quad(1, "b" + 2 * it, "q", "c" + it)));
      stores.insert(2, all(4000, it -> quad(2, "b" + (2 * it + 1), "q", "c" + it)));
      QueryEngine engine = stores.engineWithFilters();
      String text = "SELECT * { <urn:x:a> <urn:x:p> ?b . ?b <urn:x:q> ?c }";
      List<RunStats> stats = new ArrayList<>();

      do {
        assertEquals(1000, stores.select(engine, text, stats).size());
      } while (stats.getLast().work().keys() > 1100);

      assertEquals(2000, stats.getFirst().work().keys());
    }
  }

  private static Counts evenCounts(long triples, long subjects, long objects) {
    return new Counts(
        triples,
        new Degrees(subjects, (double) triples * triples / subjects, Map.of()),
        new Degrees(objects, (double) triples * triples / objects, Map.of()));
  }

  private static List<Quad> all(int count, IntFunction<Quad> quads) {
    return IntStream.range(0, count).mapToObj(quads).toList();
  }
}
