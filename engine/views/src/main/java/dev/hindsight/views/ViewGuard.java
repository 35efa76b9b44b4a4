package dev.hindsight.views;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.plan.PlanComparison;
import dev.hindsight.wire.Fiber;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Holds a shape's views to the test that learned plans must pass. Some real answers are timed, with
 * the upkeep that they had to do, and each is paired with a run of its baseline plan. If the views
 * lose, they are left out for queries that are as cheap as those that lost; dearer ones keep them.
 *
 * <p>It compares computing time. Waits would speak against a view just when it is needed most.
 */
final class ViewGuard {
  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A shape that is seldom asked is judged by the pairs that it has by then. */
  private static final long LONGEST_TRIAL_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** The predictions and the times of one query vary by about so much. */
  private static final double MARGIN = 1.5;

  private static final int MOST_DEAR = 1024;

  private record Answer(Query query, long nanos) {}

  private final ToDoubleFunction<Query> predictedMicros;

  /** Hashes of constants that took longer than the views that lost, whatever was predicted. */
  private final Set<Integer> dear = ConcurrentHashMap.newKeySet();

  private volatile Backoff backoff = new Backoff();
  private volatile long leftOutNanos;
  private long lostNanos;
  private volatile double leftOutMicros;
  private volatile long dueNanos = Time.nanos();
  private volatile @Nullable Answer untried;
  private PlanComparison trial = PlanComparison.forRenewal();
  private double lostMicros;

  ViewGuard(ToDoubleFunction<Query> predictedMicros) {
    this.predictedMicros = predictedMicros;
  }

  boolean leavesOut(Query query) {
    return !backoff.isOver()
        && predictedMicros.applyAsDouble(query) <= leftOutMicros
        && !dear.contains(Arrays.hashCode(query.parameters()));
  }

  void ranWithoutViews(Query query, long computingNanos) {
    if (!backoff.isOver() && computingNanos > MARGIN * leftOutNanos && dear.size() < MOST_DEAR) {
      dear.add(Arrays.hashCode(query.parameters()));
    }
  }

  boolean wantsAnswer() {
    return untried == null && Time.nanos() - dueNanos >= 0;
  }

  void answered(Query query, long computingNanos) {
    untried = new Answer(query, computingNanos);
  }

  /** Runs one pair, if an answer awaits it. For one fiber at a time. */
  void advance(QueryRunner withoutViews) {
    Answer answer = untried;
    if (answer == null) {
      return;
    }
    if (trial.timedPairs() == 0) {
      dueNanos = Time.nanos();
    }
    pair(answer, withoutViews);
    if (Time.nanos() - dueNanos > LONGEST_TRIAL_NANOS) {
      trial.endEarly();
    }
    PlanComparison.Verdict verdict = trial.verdict();
    if (verdict == PlanComparison.Verdict.FAILS) {
      leftOutMicros = MARGIN * lostMicros;
      leftOutNanos = lostNanos;
      dear.clear();
      backoff.begin();
    } else if (verdict == PlanComparison.Verdict.HOLDS && backoff.isOver()) {
      backoff = new Backoff();
    }
    if (verdict != PlanComparison.Verdict.UNDECIDED) {
      trial = PlanComparison.forRenewal();
      lostMicros = 0;
      lostNanos = 0;
      dueNanos = Time.nanos() + PAUSE_NANOS;
    }
    untried = null;
  }

  /** The baseline is stopped once it has clearly lost, so a trial costs about as much as a read. */
  private void pair(Answer answer, QueryRunner withoutViews) {
    Deadline deadline = Deadline.afterMillis(2 + TimeUnit.NANOSECONDS.toMillis(2 * answer.nanos));
    long start = Fiber.computingNanos();
    boolean finished = true;
    try {
      withoutViews.run(answer.query.asBaseline(deadline), ResultSink.DISCARD);
    } catch (HindsightException _) {
      finished = false;
    }
    long nanos = Fiber.computingNanos() - start;
    if (nanos >= answer.nanos || finished) {
      trial.add(answer.nanos, nanos, true);
    }
    if (nanos < answer.nanos && finished) {
      lostMicros = Math.max(lostMicros, predictedMicros.applyAsDouble(answer.query));
      lostNanos = Math.max(lostNanos, answer.nanos);
    }
  }
}
