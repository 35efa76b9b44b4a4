package dev.hindsight.learning;

import dev.hindsight.query.Query;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks that planning a run again pays. It replays a query that was planned again on the baseline,
 * against the work and the time that its user's query took in all, and settles the shape's {@link
 * RestartCredit}.
 */
final class RestartGuard {
  private static final int MAX_RUNNING = 2;
  private static final long RECHECK_NANOS = 14_000_000_000L;

  /** A restart that saves this factor of work has paid, even if its user was slow to read. */
  private static final double CLEAR_SAVING = 2;

  private final TrialRunner laboratory;
  private final Set<KnownClass> running = new HashSet<>();
  private long losses;

  RestartGuard(TrialRunner laboratory) {
    this.laboratory = laboratory;
  }

  void onRestart(Observation seen, long nowNanos) {
    KnownClass knownClass = seen.knownClass();
    boolean isDue =
        knownClass.shape.restarts.isLow()
            || nowNanos - knownClass.classState.restartsCheckedNanos > RECHECK_NANOS;
    if (!isDue
        || !knownClass.shape.isReplayable
        || !QuerySample.canKeep(seen.query())
        || running.size() >= MAX_RUNNING
        || !running.add(knownClass)) {
      return;
    }
    knownClass.classState.restartsCheckedNanos = nowNanos;
    Selection selection = seen.selection();
    Query bare = QuerySample.bare(seen.query(), selection);
    var recent = new QuerySample.Recent(bare, "", seen.micros(), seen.nanos());
    laboratory
        .run(
            knownClass,
            List.of(recent),
            trial -> trial.chase(knownClass, selection.baseline(), recent))
        .thenAccept(
            outcome -> {
              running.remove(knownClass);
              settle(knownClass, recent, outcome.result());
            });
  }

  void addMetrics(Map<String, Number> metrics) {
    metrics.put("hindsight_replans_lost_total", losses);
  }

  private void settle(
      KnownClass knownClass, QuerySample.Recent restarted, Trial.@Nullable Run baseline) {
    if (baseline == null) {
      return;
    }
    if (baseline.isBeatenBy(restarted) || baseline.micros() > CLEAR_SAVING * restarted.micros()) {
      knownClass.shape.restarts.won();
    } else if (baseline.stats().finished()) {
      losses++;
      knownClass.shape.restarts.lost();
    }
  }
}
