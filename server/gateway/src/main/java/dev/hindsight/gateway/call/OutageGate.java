package dev.hindsight.gateway.call;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.LegacyStrayGraphs;
import dev.hindsight.catalog.Standby;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.plan.Pattern;
import java.util.List;

/**
 * Fails a query that may need a store which is waived or fenced, or graphs that await their repair.
 * The catalog may lack such a store's last writes, so no summary, copy or mirror can stand in for
 * it. Only the graphs that the query names, and the caller's rights, can rule it out.
 */
public record OutageGate(QueryRunner next) implements QueryRunner {
  @Override
  public void run(Query query, ResultSink sink) {
    next.run(checked(query), sink);
  }

  /** The query, if it may run. */
  public static Query checked(Query query) {
    Catalog catalog = query.catalog();
    if (Standby.awaitsRefill(catalog)) {
      throw new HindsightException(
          ErrorCode.NOT_READY,
          "this standby answers again once 'hindsight restore --follow' has refilled it");
    }
    long out = catalog.outages().stores();
    long unrepaired = LegacyStrayGraphs.putOff(catalog);
    if ((out | unrepaired) != 0) {
      for (Pattern pattern : Pattern.allOf(query.shape())) {
        requireInService(catalog, stores(pattern, query, out));
        LegacyStrayGraphs.requireNone(
            catalog, strayStores(pattern, query, unrepaired), query.stores());
      }
    }
    return query;
  }

  /** Fails, with its name, if any store in a mask is waived or fenced. */
  public static void requireInService(Catalog catalog, long stores) {
    long out = stores & catalog.outages().stores();
    if (out != 0) {
      throw new HindsightException(
          ErrorCode.STORE_UNREACHABLE,
          catalog.outages().explain(catalog.layout().store(Long.numberOfTrailingZeros(out))));
    }
  }

  /**
   * The mask of the stores that hold a pattern's graphs.
   *
   * @param unknown those that may hold graphs of which the catalog knows nothing
   */
  private static long stores(Pattern pattern, Query query, long unknown) {
    List<Term> graphs = pattern.graphs(query);
    if (graphs == null) {
      return query.stores() & query.catalog().layout().allStores();
    }
    long stores = 0;
    for (Term each : graphs) {
      stores |= query.catalog().holders(each) | (query.catalog().home(each) < 0 ? unknown : 0);
    }
    return query.stores() & stores;
  }

  /** Those of some stores whose {@link LegacyStrayGraphs} a pattern may match. */
  private static long strayStores(Pattern pattern, Query query, long among) {
    Catalog catalog = query.catalog();
    Term wanted = pattern.predicate(query.parameters());
    long stores =
        among & query.stores() & (wanted == null ? among : catalog.summary().stores(wanted));
    List<Term> graphs = pattern.graphs(query);
    return graphs == null || stores == 0
        ? stores
        : stores
            & graphs.stream()
                .mapToLong(each -> LegacyStrayGraphs.mayHold(catalog, each))
                .reduce(0, (some, more) -> some | more);
  }
}
