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
import dev.hindsight.ledger.Hold;
import dev.hindsight.ledger.Waivers;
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
 * Lets a query or an update see a commit only once that would outlive the ledger. A commit is in
 * snapshots a moment before its replicas have synced it, and for longer if they are down.
 *
 * <p>A query waits for the commits to its predicates in the stores that it may read. If one store
 * is silent, the query runs on the replicas instead, and waits only if it really asks that store.
 * So a dead store still fails only the requests that need it.
 */
public final class LastingReads implements QueryRunner {
  private static final long PATIENCE_MILLIS = 1_000;
  private static final long LIMIT_MILLIS = 3_000;
  private static final int MOST_PATTERNS = 40_000;

  private final QueryRunner next;
  private final Confirmations confirmations;
  private final Cache<String, List<Reach>> reaches =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MOST_PATTERNS)
          .<String, List<Reach>>weigher((_, patterns) -> 1 + patterns.size())
          .build();

  public LastingReads(QueryRunner next, Confirmations confirmations) {
    this.next = next;
    this.confirmations = confirmations;
  }

  @Override
  public void run(Query query, ResultSink sink) {
    Map<Shard, CompletableFuture<Boolean>> open = new HashMap<>();
    unconfirmed(query)
        .forEach((shard, commit) -> open.put(shard, confirmations.await(shard.id(), commit)));
    open.entrySet().removeIf(each -> isConfirmed(each, PATIENCE_MILLIS, query));
    if (open.isEmpty()) {
      next.run(query, sink);
      return;
    }
    Query watched = (query.footprint() == null ? query.watched() : query).on(ServingCopy.NONE);
    Guarded guarded = new Guarded(watched, sink, open);
    next.run(watched, guarded);
    guarded.check();
  }

  private IdentityHashMap<Shard, Long> unconfirmed(Query query) {
    Catalog catalog = query.catalog();
    long waived = confirmations.waived();
    long unrepaired = Strays.putOff(catalog);
    IdentityHashMap<Shard, Long> commits = new IdentityHashMap<>(4);
    for (Reach reach : reaches.get(query.shape().id(), _ -> Reach.of(query.shape()))) {
      long stores = reach.stores(query, waived);
      if ((stores & waived) != 0) {
        throw new HindsightException(
            ErrorCode.STORE_UNREACHABLE,
            Waivers.explain(catalog.layout().store(Long.numberOfTrailingZeros(stores & waived))));
      }
      if (unrepaired != 0) {
        Strays.requireNone(catalog, reach.strayStores(query, unrepaired), query.stores());
      }
      Term subject = Reach.term(reach.subject(), query);
      Term predicate = Reach.term(reach.predicate(), query);
      for (Hold hold : confirmations.holds()) {
        if ((stores & hold.storeIn(catalog)) != 0 && hold.covers(subject, predicate)) {
          throw hold.refusal(catalog, query.stores());
        }
      }
      stores &= predicate == null ? stores : catalog.summary().stores(predicate);
      for (; stores != 0; stores &= stores - 1) {
        for (Shard shard : catalog.layout().shardsOf(Long.numberOfTrailingZeros(stores))) {
          long commit = confirmations.unconfirmed(catalog, shard.id(), predicate);
          if (commit > 0 && (subject == null || shard.owns(subject.hash()))) {
            commits.merge(shard, commit, Math::max);
          }
        }
      }
    }
    return commits;
  }

  /** The time for which others have already waited in vain counts. */
  private boolean isConfirmed(
      Map.Entry<Shard, CompletableFuture<Boolean>> commit, long patienceMillis, Query query) {
    long millis =
        Math.min(
            query.deadline().remainingMillis(),
            patienceMillis - confirmations.silentMillis(commit.getKey().id()));
    if (commit.getValue().isDone() || millis <= 0) {
      return commit.getValue().isDone();
    }
    return Fiber.await(
        commit.getValue().copy().completeOnTimeout(false, millis, TimeUnit.MILLISECONDS));
  }

  /** Passes on nothing that came from a store with an unconfirmed commit. */
  private final class Guarded implements ResultSink {
    private final Query query;
    private final ResultSink sink;
    private final Map<Shard, CompletableFuture<Boolean>> open;

    Guarded(Query query, ResultSink sink, Map<Shard, CompletableFuture<Boolean>> open) {
      this.query = query;
      this.sink = sink;
      this.open = open;
    }

    void check() {
      long asked = requireNonNull(query.footprint()).asked();
      for (Map.Entry<Shard, CompletableFuture<Boolean>> commit : open.entrySet()) {
        Shard shard = commit.getKey();
        if ((asked >>> shard.store() & 1) != 0 && !isConfirmed(commit, LIMIT_MILLIS, query)) {
          query.deadline().check();
          throw new HindsightException(
              ErrorCode.STORE_UNREACHABLE,
              "store %s is unreachable: fewer than %d of the %d replicas of shard %d have confirmed a write that the request would see"
                  .formatted(
                      query.catalog().layout().store(shard.store()).name(),
                      shard.majority(),
                      shard.voters().size(),
                      shard.id()));
        }
      }
    }

    @Override
    public @Nullable StepClock clock() {
      return sink.clock();
    }

    @Override
    public void plan(String id, PlanSource source) {
      sink.plan(id, source);
    }

    @Override
    public void served(Served by) {
      sink.served(by);
    }

    @Override
    public void rows(int[][] columns, int count, Terms terms) {
      check();
      sink.rows(columns, count, terms);
    }

    @Override
    public boolean reset() {
      return sink.reset();
    }
  }
}
