package dev.hindsight.gateway.call;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Strays;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.StepClock;
import dev.hindsight.query.PlanSource;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.Served;
import dev.hindsight.query.ServingCopy;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.Confirmations;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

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
