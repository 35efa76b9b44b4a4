package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.Terms;
import dev.hindsight.query.Congestion;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.ShapeClass;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Computation;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Loops;
import dev.hindsight.wire.RunQueue;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups and first rows of a scan that several cores share are those that the stores give. */
class SplitScanTest {
  private static final int BATCH_ROWS = 64;
  private static final double NO_BUDGET = Double.POSITIVE_INFINITY;

  @TempDir static Path folder;
  private static TestFederation stores;
  private static EventLoopGroup loops;

  @BeforeAll
  static void load() {
    loops = Loops.create("split", 4);
    stores = new TestFederation(folder, 1);
    Random random = new Random(1);
    List<Quad> quads = new ArrayList<>();
    for (int n = 0; n < 20_000; n++) {
      Quad type = TestFederation.quad(0, "r" + n, "type", "Report");
      Term value =
          switch (n % 50) {
            case 0 -> Term.of(TermKind.DOUBLE, random.nextInt(999) + "e-2");
            case 1, 2, 3 -> Term.of(TermKind.DECIMAL, random.nextInt(99) + ".25");
            default -> Term.integer(random.nextInt(300));
          };
      quads.add(type);
      quads.add(
          TestFederation.quad(0, "r" + n, "drug", "d" + random.nextInt(1 + random.nextInt(90))));
      quads.add(new Quad(type.subject(), Term.iri("urn:x:age"), value, type.graph()));
      if (n % 3 == 0) {
        quads.add(TestFederation.quad(0, "r" + n, "drug", "d" + n));
      }
    }
    stores.insert(0, quads);
    stores.settleCopy();
    stores.delete(0, quads.subList(5000, 5100));
    stores.insert(
        0,
        List.of(
            TestFederation.quad(0, "new", "type", "Report"),
            TestFederation.quad(0, "new", "drug", "d1")));
  }

  @AfterAll
  static void close() {
    stores.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ?d (COUNT(*) AS ?n) (SUM(?a) AS ?s) (AVG(IF(?a > 9, 1.5, -2)) AS ?m) (MIN(?a) AS ?l) { ?r :type :Report; :drug ?d; :age ?a } GROUP BY ?d",
        "SELECT ?k (COUNT(DISTINCT ?d) AS ?n) (MAX(STR(?r)) AS ?m) { ?r :drug ?d; :age ?a BIND(CONCAT('k', STR(FLOOR(?a / 10))) AS ?k) } GROUP BY ?k",
        "SELECT (COUNT(DISTINCT ?k) AS ?n) { ?r :drug ?d BIND(UCASE(STR(?d)) AS ?k) }",
        "SELECT (SUM(?a) AS ?s) (COUNT(*) AS ?n) { ?r :age ?a FILTER(?a >= 20) FILTER(?a < 200) }",
        "SELECT (AVG(?a) AS ?m) (MAX(?a) AS ?x) (SUM(DISTINCT ?a) AS ?s) { ?r :age ?a }",
        "SELECT ?d (COUNT(?r) AS ?n) { ?r :drug ?d } GROUP BY ?d",
        "SELECT ?r (COUNT(?a) AS ?n) { ?r :type :Report OPTIONAL { ?r :age ?a } FILTER NOT EXISTS { ?r :drug :d0 } } GROUP BY ?r",
        "SELECT ?r ?k { ?r :type :Report; :age ?a BIND(?a + 1000 AS ?k) } ORDER BY DESC(?k) ?r LIMIT 70"
      })
  void theAnswerIsThatOfOneRun(String body) {
    ParsedQuery parsed = Queries.parse("PREFIX : <urn:x:> " + body, null);
    QueryEngine plain = new QueryEngine(stores, Endpoints.NONE);
    List<List<Term>> expected = stores.select(plain, stores.query(parsed), new ArrayList<>());
    Query query = stores.query(parsed).on(stores.copy(Coverage.ALL));
    // In the smaller memory, helpers give up their parts and the main run spills.
    for (long bytes : new long[] {1L << 30, 1L << 20}) {
      QueryEngine engine =
          new QueryEngine(
              stores,
              Endpoints.NONE,
              new QueryEngine.Limits(BATCH_ROWS, 1024, bytes, 1L << 31, Long.MAX_VALUE));
      TestFederation.Rows rows = new TestFederation.Rows();
      Fiber.await(Fiber.start(loops.next(), () -> engine.run(query, plan(query), NO_BUDGET, rows)));
      assertEquals(Set.copyOf(expected), Set.copyOf(rows.all));
      assertEquals(expected.size(), rows.all.size());

      TestFederation.Rows moved = new TestFederation.Rows();
      besideAComputation(() -> engine.run(query, plan(query), NO_BUDGET, moved));
      assertEquals(Set.copyOf(expected), Set.copyOf(moved.all));
      assertEquals(expected.size(), moved.all.size());
    }
  }

  @Test
  void aRunOnAnotherLoopAnswersOnItsOwnAndAdmissionCanStopIt() {
    String text = "PREFIX : <urn:x:> SELECT * { ?r :age ?a . ?s :age ?b FILTER(?a + ?b < 500) }";
    QueryEngine engine = new QueryEngine(stores, Endpoints.NONE);
    HindsightException refusal = new HindsightException(ErrorCode.OVERLOADED, "too heavy");
    Set<EventExecutor> heardOn = ConcurrentHashMap.newKeySet();
    AtomicInteger reports = new AtomicInteger();
    Congestion admission =
        new Congestion() {
          @Override
          public boolean mayRefuse() {
            return true;
          }

          @Override
          public boolean worked(long remoteNanos) {
            heardOn.add(Fiber.currentLoop());
            reports.incrementAndGet();
            if (Fiber.chargedNanos() > 30_000_000) {
              throw refusal;
            }
            return false;
          }
        };
    ResultSink sink =
        new ResultSink() {
          @Override
          public void rows(int[][] columns, int count, Terms terms) {
            heardOn.add(Fiber.currentLoop());
          }

          @Override
          public boolean reset() {
            return false;
          }
        };
    Query query =
        stores.query(Queries.parse(text, null)).on(stores.copy(Coverage.ALL)).heldBy(admission);
    besideAComputation(
        () -> {
          PreparedPlan plan = plan(query);
          assertSame(
              refusal,
              assertThrows(
                  HindsightException.class, () -> engine.run(query, plan, NO_BUDGET, sink)));
          assertEquals(Set.of(Fiber.currentLoop()), heardOn);
          return true;
        });
    // A run on its own loop reports every thousand rows.
    assertTrue(reports.get() < 10, reports + " reports");
  }

  private static PreparedPlan plan(Query query) {
    QueryBlocks blocks = QueryBlocks.of(query.shape());
    Choices choices =
        Optimizer.choose(blocks, query.catalog(), ShapeClass.ON_COPY, Estimates.CATALOG);
    return new PreparedPlan(blocks, new Choices(choices.blocks(), 1e6));
  }

  /** Runs a body on a loop that is taken, while another has never had anything to do. */
  private static void besideAComputation(Supplier<?> body) {
    EventLoopGroup pair = Loops.create("pair", 2);
    pair.forEach(loop -> loop.submit(() -> RunQueue.of(loop)).syncUninterruptibly());
    EventExecutor home = pair.next();
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    try {
      Fiber.start(home, () -> Computation.run(_ -> Fiber.await(ended)));
      Fiber.await(Fiber.start(home, body));
    } finally {
      ended.complete(true);
      pair.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }
}
