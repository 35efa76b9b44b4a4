package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.query.Query;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.sparql.Queries;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One plan that runs again and again, so that its operators have a history. */
final class KeptPlan {
  private final TestFederation stores;
  private final QueryEngine engine;
  private @Nullable PreparedPlan plan;

  KeptPlan(TestFederation stores, QueryEngine engine) {
    this.stores = stores;
    this.engine = engine;
  }

  /** Runs a query of the first one's shape, and compares its rows with those given. */
  RunStats check(String text, List<List<Term>> expected) {
    Query query = stores.query(Queries.parse(text, null));
    if (plan == null) {
      QueryBlocks blocks = QueryBlocks.of(query.shape());
      plan =
          new PreparedPlan(
              blocks, Optimizer.choose(blocks, stores.catalog(), 0, Estimates.CATALOG));
    }
    TestFederation.Rows rows = new TestFederation.Rows();
    RunStats stats = stores.run(engine, query, plan, Double.POSITIVE_INFINITY, rows);
    assertEquals(expected.size(), rows.all.size());
    assertEquals(Set.copyOf(expected), Set.copyOf(rows.all));
    return stats;
  }

  static Quad quad(int store, String subject, String predicate, String object) {
    return new Quad(iri(subject), iri(predicate), iri(object), Term.iri("urn:store:s" + store));
  }

  static Term iri(String name) {
    return Term.iri("urn:x:" + name);
  }
}
