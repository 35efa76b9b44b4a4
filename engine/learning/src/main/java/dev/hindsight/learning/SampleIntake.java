package dev.hindsight.learning;

import dev.hindsight.core.Time;
import dev.hindsight.learning.history.Decision;
import dev.hindsight.learning.history.Runs;
import dev.hindsight.learning.history.Sample;
import dev.hindsight.learning.log.LogClient;
import dev.hindsight.query.Query;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Takes the event loops' samples to the log, and keeps each class's forecast up to date. */
final class SampleIntake {
  private static final String PASSING_SHAPES = "passing";
  private static final int RARE_QUERIES = 12;
  private static final long RARE_GAP_NANOS = 10_000_000_000L;

  private final LogClient log;
  private final Decisions decisions;
  private final Explorer explorer;
  private final RegressionGuard guard;
  private final RestartGuard restarts;
  private long finished;
  private long covered;
  private long replanned;
  private double workMicros;

  SampleIntake(
      LogClient log,
      Decisions decisions,
      Explorer explorer,
      RegressionGuard guard,
      RestartGuard restarts) {
    this.restarts = restarts;
    this.decisions = decisions;
    this.log = log;
    this.explorer = explorer;
    this.guard = guard;
  }

  void take(List<Observation> observations, long nowNanos) {
    Map<KnownClass, Long> runs = new HashMap<>();
    observations.forEach(
        seen -> runs.merge(seen.knownClass(), seen.sample().runs().count(), Long::sum));
    runs.keySet().forEach(knownClass -> noticeChangedData(knownClass, nowNanos));
    observations.forEach(seen -> take(seen, runs.getOrDefault(seen.knownClass(), 0L), nowNanos));
    observations.stream()
        .filter(seen -> seen.end() == Observation.End.ABANDONED)
        .forEach(seen -> seen.knownClass().abandon(seen.query()));
    for (KnownClass knownClass : runs.keySet()) {
      ClassState classState = knownClass.classState;
      knownClass.rare =
          classState.queriesOfThisPlan < RARE_QUERIES
              || nowNanos - classState.lastSeenNanos > RARE_GAP_NANOS;
      classState.lastSeenNanos = nowNanos;
      forecast(knownClass);
      guard.onTraffic(knownClass, nowNanos);
      noteOwnChange(knownClass);
    }
  }

  /** Logs the runs of shapes that were not remembered as those of one shape. */
  void takePassing(Runs runs) {
    if (runs.count() > 0) {
      log.append(new Sample(Sample.Kind.FOLDED, PASSING_SHAPES, 0, "", 0, runs, List.of()));
      workMicros += runs.work();
    }
  }

  void addMetrics(Map<String, Number> metrics) {
    metrics.put("hindsight_forecast_runs_total", finished);
    metrics.put("hindsight_forecast_covered_total", covered);
    metrics.put("hindsight_queries_replanned_total", replanned);
    restarts.addMetrics(metrics);
    metrics.put("hindsight_query_work_seconds_total", workMicros / 1e6);
  }

  private void take(Observation seen, long recentRuns, long nowNanos) {
    KnownClass knownClass = seen.knownClass();
    ClassState classState = knownClass.classState;
    Sample sample = seen.sample();
    Selection selection = seen.selection();
    log.append(sample);
    boolean current = selection.era() == classState.era;
    if (current) {
      classState.history.add(sample);
    }
    if (seen.end() == Observation.End.FAILED || seen.end() == Observation.End.ABANDONED) {
      return;
    }
    Runs runs = sample.runs();
    finished += runs.count();
    covered += seen.covered();
    classState.queries += runs.count();
    classState.queriesOfThisPlan += runs.count();
    classState.lease.count(runs.logWork());
    if (seen.end() == Observation.End.ANSWERED) {
      knownClass.shape.traffic.add(Time.epochMillis(), runs, selection.isLearned());
    }
    boolean showsPlansWork = current && !seen.detoured();
    String plan = showsPlansWork ? selection.plan().id() : "";
    if (knownClass.shape.isReplayable) {
      Query bare = QuerySample.bare(seen.query(), selection);
      classState.panel.offer(
          new QuerySample.Recent(bare, plan, seen.micros(), seen.nanos()),
          runs.count(),
          recentRuns,
          nowNanos);
    }
    if (seen.rescue() != null) {
      replanned++;
      classState.suggestion = seen.rescue();
      restarts.onRestart(seen, nowNanos);
    }
    knownClass.shape.restarts.earn(runs.count());
    if (showsPlansWork
        && knownClass.mayHaveTwin()
        && selection.forecast().isOutlier(seen.micros())) {
      knownClass.markHeavy(seen.query());
    }
    double micros = Math.max(runs.work(), seen.micros());
    workMicros += micros;
    explorer.onTraffic(knownClass, micros, nowNanos);
  }

  private static void noticeChangedData(KnownClass knownClass, long nowNanos) {
    ClassState classState = knownClass.classState;
    int era = knownClass.selected().era();
    if (era != classState.era) {
      classState.era = era;
      classState.restart();
      classState.lease.shorten(nowNanos);
      knownClass.forgetHeavy();
    }
  }

  /** Changes that the model or a lapsed lease made here, with no decision, are on record too. */
  private void noteOwnChange(KnownClass knownClass) {
    Selection selection = knownClass.selected();
    ClassState classState = knownClass.classState;
    String plan = selection.isLearned() ? selection.plan().id() : "";
    if (plan.equals(classState.notedPlan)) {
      return;
    }
    classState.notedPlan = plan;
    Decision decision = decisions.current(knownClass.shape.id, knownClass.key);
    if (!selection.pinned() && !plan.equals(decision == null ? "" : decision.plan())) {
      classState.note(
          new Decision(
              knownClass.shape.id,
              knownClass.key,
              0,
              plan,
              new byte[0],
              0,
              Time.epochMillis(),
              selection.reason()));
    }
  }

  private static void forecast(KnownClass knownClass) {
    Selection selection = knownClass.selected();
    Runs runs = knownClass.classState.history.runsOf(selection.plan().id());
    Forecast old = selection.forecast();
    Forecast next = Forecast.of(runs);
    // Each new selection starts a new fold, so a forecast that has settled is left alone.
    if (next.runs() >= 2
        && next.mean() > 0
        && (next.runs() > old.runs() * 1.5
            || hasMoved(old.high(), next.high())
            || hasMoved(old.mean(), next.mean()))) {
      knownClass.fanOuts = Map.copyOf(knownClass.classState.history.steps());
      knownClass.selection.compareAndSet(selection, selection.expecting(next));
    }
  }

  private static boolean hasMoved(double from, double to) {
    return Math.abs(Math.log(to / from)) > 0.2;
  }
}
