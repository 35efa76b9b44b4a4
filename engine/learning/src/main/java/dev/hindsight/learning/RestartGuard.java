package dev.hindsight.learning;

import dev.hindsight.query.plan.PlanComparison;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that planning a run again pays. It replays a query that was planned again, restarts and
 * all, against the baseline run to its end, and settles the class's {@link RestartCredit}.
 */
final class RestartGuard {
  private static final int MAX_RUNNING = 2;
  private static final long RECHECK_NANOS = 14_000_000_000L;

  private final TrialRunner laboratory;
  private final Set<KnownClass> running = new HashSet<>();
  private long losses;

  RestartGuard(TrialRunner laboratory) {
    this.laboratory = laboratory;
  }

  void onRestart(Observation seen, long nowNanos) {
    KnownClass knownClass = seen.knownClass();
    boolean isDue =
        knownClass.restarts.isLow()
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
    var recent =
        new QuerySample.Recent(QuerySample.bare(seen.query(), selection), "", seen.micros());
    var bout = new Trial.Bout(knownClass, selection, selection.plan(), recent, true);
    laboratory
        .duel(knownClass, PlanComparison.forRestarts(), List.of(bout))
        .thenAccept(
            outcome -> {
              running.remove(knownClass);
              settle(knownClass, outcome);
            });
  }

  void addMetrics(Map<String, Number> metrics) {
    metrics.put("hindsight_replans_lost_total", losses);
  }

  private void settle(KnownClass knownClass, TrialRunner.Outcome<PlanComparison> outcome) {
    PlanComparison duel = outcome.result();
    switch (duel == null ? PlanComparison.Verdict.UNDECIDED : duel.verdict()) {
      case HOLDS -> knownClass.restarts.won();
      case FAILS -> {
        losses++;
        knownClass.restarts.lost();
      }
      case UNDECIDED -> {}
    }
  }
}
