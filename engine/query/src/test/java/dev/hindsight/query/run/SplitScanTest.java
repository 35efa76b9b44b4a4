package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.ShapeClass;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Loops;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups and first rows of a scan that several cores share are those that the stores give. */
class SplitScanTest {
  private static final int BATCH_ROWS = 64;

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
    QueryBlocks blocks = QueryBlocks.of(query.shape());
    PreparedPlan plan =
        new PreparedPlan(
            blocks,
            Optimizer.choose(blocks, query.catalog(), ShapeClass.ON_COPY, Estimates.CATALOG));
    // In the smaller memory, helpers give up their parts and the main run spills.
    for (long bytes : new long[] {1L << 30, 1L << 20}) {
      QueryEngine engine =
          new QueryEngine(
              stores,
              Endpoints.NONE,
              new QueryEngine.Limits(BATCH_ROWS, 1024, bytes, 1L << 31, Long.MAX_VALUE));
      TestFederation.Rows rows = new TestFederation.Rows();
      Fiber.await(
          Fiber.start(loops.next(), () -> engine.run(query, plan, Double.POSITIVE_INFINITY, rows)));
      assertEquals(Set.copyOf(expected), Set.copyOf(rows.all));
      assertEquals(expected.size(), rows.all.size());
    }
  }
}
