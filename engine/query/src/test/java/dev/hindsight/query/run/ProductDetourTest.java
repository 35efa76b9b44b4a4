package dev.hindsight.query.run;

import static dev.hindsight.query.TestFederation.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProductDetourTest {
  private static final int SITES = 130;

  /** Each list is short, so no replica announces one. */
  @Test
  void aPlanWhoseRowsMultiplyInTheGatewayChangesCourse(@TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1, 1, 1, 1)) {
      List<String> names = List.of("in", "near", "serves");
      for (int store = 0; store < names.size(); store++) {
        int home = store;
        stores.insert(
            store,
            IntStream.range(0, SITES)
                .mapToObj(site -> quad(home, "site" + site, names.get(home), "land"))
                .toList());
      }
      stores.insert(
          3,
          IntStream.range(0, SITES)
              .mapToObj(site -> quad(3, "site" + site, "refers", "site" + (site + 1) % SITES))
              .toList());
      Query query =
          stores.query(
              Queries.parse(
                  """
                  PREFIX : <urn:x:> SELECT (COUNT(*) AS ?n) {
                    ?a :in :land . ?b :near :land . ?c :serves :land . ?a :refers ?b . ?b :refers ?c }
                  """,
                  null));
      QueryBlocks blocks = QueryBlocks.of(query.shape());
      Estimates collapsed = (step, _) -> blocks.describe(step.item()).contains("refers") ? 1 : 1e-4;
      Choices product = Optimizer.choose(blocks, stores.catalog(), 0, collapsed);
      PreparedPlan racing = new PreparedPlan(blocks, product, (_, _, _) -> Optional.empty());

      assertTrue(rowsPassed(stores, query, new PreparedPlan(blocks, product)) > 2_000_000);
      assertTrue(rowsPassed(stores, query, racing) < 200_000);
      assertEquals(0, stores.openCursors());
    }
  }

  private static long rowsPassed(TestFederation stores, Query query, PreparedPlan plan) {
    TestFederation.Rows rows = new TestFederation.Rows();
    RunStats stats =
        stores.run(
            new QueryEngine(stores, Endpoints.NONE), query, plan, Double.POSITIVE_INFINITY, rows);
    assertEquals(List.of(List.of(Term.integer(SITES))), rows.all);
    return stats.work().rows();
  }
}
