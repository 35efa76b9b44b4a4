package dev.hindsight.gateway.call;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Strays;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.query.Reach;
import dev.hindsight.query.ResultSink;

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
    long out = catalog.outages().stores();
    long unrepaired = Strays.putOff(catalog);
    if ((out | unrepaired) != 0) {
      for (Reach reach : Reach.of(query.shape())) {
        requireInService(catalog, reach.stores(query, out));
        Strays.requireNone(catalog, reach.strayStores(query, unrepaired), query.stores());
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
}
