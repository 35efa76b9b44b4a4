package dev.hindsight.query.run;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.plan.Lookup;
import dev.hindsight.query.plan.Work;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One run's part in a race around hubs.
 *
 * <p>A replica announces a long list before it reads it, and waits. The run waits too, with all
 * that it has, while a {@link Detours detour} runs on the same snapshot. That gives up at a list
 * nearly as long, and the first run then goes on. So of two hubs only the smaller is read.
 */
final class Race {
  /** About what an entry costs once it has been sent, and asked about in the next step. */
  private static final double ENTRY_MICROS = 1.5;

  /** A detour may take this much work, and twice that of its longest list. */
  private static final double PLAIN_MICROS = 3_000;

  private static final double MOST_MICROS = 500_000;

  /**
   * A detour is left at a list of this share of the hub, as it has the earlier steps to make up.
   */
  private static final double LONGEST_SHARE = 0.75;

  private static final int MAX_DEPTH = 3;

  /** What may befall one plan and not another. */
  private static final Set<ErrorCode> MISHAPS =
      EnumSet.of(ErrorCode.MEMORY_LIMIT, ErrorCode.STORE_UNREACHABLE, ErrorCode.OVERLOADED);

  private final QueryEngine engine;
  private final Query query;
  private final PreparedPlan plan;
  private final ResultSink sink;
  private final @Nullable Race waiting;
  private final int depth;
  private final long longest;
  private final double mostMicros;

  /** Later steps may be as long as one that the run has gone through. */
  private long accepted;

  /** For the first run of a query. */
  Race(QueryEngine engine, Query query, PreparedPlan plan, ResultSink sink) {
    this(engine, query, plan, sink, null, Long.MAX_VALUE, MOST_MICROS);
  }

  private Race(
      QueryEngine engine,
      Query query,
      PreparedPlan plan,
      ResultSink sink,
      @Nullable Race waiting,
      long longest,
      double mostMicros) {
    this.mostMicros = mostMicros;
    this.engine = engine;
    this.query = query;
    this.plan = plan;
    this.sink = sink;
    this.waiting = waiting;
    this.longest = longest;
    depth = waiting == null ? 0 : waiting.depth + 1;
  }

  /** How many index entries a look-up may read unannounced. */
  long quietEntries(Lookup lookup) {
    Detours detours = plan.detours();
    return detours == null || depth == MAX_DEPTH || query.transaction() != null
        ? longest
        : Math.min(longest, Math.max(accepted, detours.harmless(lookup)));
  }

  /** Whether the run that waits for this one had better go on. */
  boolean isLostAt(long entries) {
    return entries > longest;
  }

  /**
   * Runs a detour, if there is one to try. The sink must be empty, and is so again unless the
   * detour has finished.
   *
   * @param sunk the work that this run has done
   */
  @Nullable RunStats around(Lookup lookup, int keys, long entries, Work sunk) {
    Detours detours = plan.detours();
    if (detours == null
        || depth == MAX_DEPTH
        || entries <= quietEntries(lookup)
        || sunk.micros() >= mostMicros) {
      return null;
    }
    Detours.Detour detour = detours.around(query, lookup, keys, entries);
    PreparedPlan other = detour.plan;
    if (other == null || !detour.isOpen() || isRunning(other)) {
      return null;
    }
    long limit = Math.min(longest, (long) (LONGEST_SHARE * entries));
    double micros = Math.min(mostMicros - sunk.micros(), PLAIN_MICROS + 2 * ENTRY_MICROS * limit);
    accepted = 2 * entries;
    try {
      RunStats run =
          engine.run(
              query,
              other,
              new QueryRun.Budget(micros, _ -> 0),
              sink,
              new Race(engine, query, other, sink, this, limit, micros));
      double spent = run.work().micros();
      double hub = ENTRY_MICROS * entries;
      detour.account(run.finished() ? hub - Math.max(sunk.micros(), spent) : -spent, hub);
      return run;
    } catch (HindsightException failure) {
      if (MISHAPS.contains(failure.code()) && sink.reset()) {
        return null;
      }
      throw failure;
    }
  }

  private boolean isRunning(PreparedPlan other) {
    return plan.id().equals(other.id()) || (waiting != null && waiting.isRunning(other));
  }
}
