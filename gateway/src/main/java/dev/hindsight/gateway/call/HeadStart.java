package dev.hindsight.gateway.call;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.engine.Deadline;
import dev.hindsight.gateway.results.Answer;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultCache;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Runs a light query on the last known catalog while its own snapshot is being taken, which through
 * a relay takes as long as the query does. Nothing is sent until the snapshot has come. The answer
 * stands only if no commit since has touched what it read, and is then the snapshot's answer too.
 */
public final class HeadStart {
  private static final double MOST_PREDICTED_MICROS = 20_000;

  /** Bounds what is wasted on a query that was wrongly thought light. */
  private static final long MOST_MILLIS = 500;

  /** A gateway with more calls lacks processor time, which a head start does not save. */
  private static final int MOST_RUNNING_CALLS = 16;

  /** After a longer rest, the last known catalog is likely to be far behind. */
  private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Failures that say nothing of the data. */
  private static final Set<ErrorCode> FINAL = EnumSet.of(ErrorCode.OVERLOADED, ErrorCode.CANCELLED);

  /** Ends a run whose answer is too long to hold back. Its plan is not to blame. */
  private static final class TooLong extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooLong() {
      super(null, null, false, false);
    }
  }

  private final ResultCache results;
  private final boolean wanted;
  private final LongAdder kept = new LongAdder();
  private final LongAdder dropped = new LongAdder();
  private volatile long lastAskedNanos = System.nanoTime() - LONGEST_REST_NANOS;

  /**
   * @param wanted whether snapshots are slow enough for it
   */
  public HeadStart(ResultCache results, boolean wanted) {
    this.results = results;
    this.wanted = wanted;
  }

  public Map<String, Number> metrics() {
    return Map.of(
        "hindsight_head_starts_kept_total", kept.sum(),
        "hindsight_head_starts_dropped_total", dropped.sum());
  }

  /**
   * Says whether the answer is now whole, at the call's snapshot. If not, it is still empty.
   *
   * @param query makes the query on the call's catalog
   */
  public boolean fill(Call call, Supplier<Query> query, Answer answer) {
    if (!wanted) {
      return false;
    }
    Backend backend = call.backend();
    Catalog known = backend.ledger().latest();
    long nowNanos = System.nanoTime();
    long restNanos = nowNanos - lastAskedNanos;
    lastAskedNanos = nowNanos;
    if (known == null
        || restNanos > LONGEST_REST_NANOS
        || backend.running().size() > MOST_RUNNING_CALLS) {
      return false;
    }
    Query early = call.supposing(known, query);
    if (early == null
        || backend.predictedMicros().applyAsDouble(early) > MOST_PREDICTED_MICROS
        || !results.canVouchFor(early.shape())) {
      return false;
    }
    early =
        early.watched(
            Deadline.afterMillis(Math.min(MOST_MILLIS, call.deadline().remainingMillis())));
    CompletableFuture<Catalog> snapshot = backend.ledger().snapshot();
    boolean whole = run(early, answer);
    Catalog fresh = call.adopt(snapshot);
    if (call.rights().read() == early.stores() && whole && results.stillHolds(early, fresh)) {
      kept.increment();
      return true;
    }
    dropped.increment();
    answer.reset();
    return false;
  }

  private boolean run(Query early, Answer answer) {
    answer.beforeSending(
        () -> {
          throw new TooLong();
        });
    try {
      results.run(early, answer);
      return true;
    } catch (TooLong _) {
      return false;
    } catch (HindsightException failure) {
      if (FINAL.contains(failure.code())) {
        throw failure;
      }
      return false;
    } finally {
      answer.beforeSending(() -> {});
    }
  }
}
