package dev.hindsight.learning;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.learning.history.Sample;
import dev.hindsight.query.PlanSource;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Work;
import dev.hindsight.query.run.Budget;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.query.run.QueryEngine;
import org.jspecify.annotations.Nullable;

/** One user's query, from its selected plan to its last row, with each attempt put on record. */
final class Execution {
  private final QueryEngine engine;
  private final SampleBuffer recorder;
  private final KnownClass knownClass;
  private final Selection selection;
  private final Query query;
  private final Replanner replanner;

  private boolean detoured;
  private PlanSource source;

  Execution(
      QueryEngine engine,
      Selector selector,
      SampleBuffer recorder,
      KnownClass knownClass,
      Selection selection,
      Query query) {
    this.engine = engine;
    this.recorder = recorder;
    this.knownClass = knownClass;
    this.selection = selection;
    this.query = query;
    replanner = new Replanner(selector, knownClass, selection, query, knownClass.restarts::take);
    source = selection.source();
  }

  PreparedPlan plan() {
    return replanner.plan();
  }

  PlanSource source() {
    return source;
  }

  /** The last attempt, with the work of all. */
  RunStats run(ResultSink sink) {
    long start = Time.nanos();
    Work spent = Work.NONE;
    while (true) {
      RunStats run = attempt(sink);
      spent = spent.plus(run.work());
      detoured |= run.detoured();
      // An analysis counts steps out of their planned places too, which would mislead history.
      RunStats recorded = sink.clock() == null ? run : run.withoutCounts();
      if (run.finished()) {
        finished(recorded, spent.micros(), Time.nanos() - start);
        return run.withWork(spent);
      }
      report(RunTotals.whole(Sample.Kind.FAILURE, knownClass, plan(), query, recorded, 0), 0, null);
      replanner.restart();
      source = PlanSource.REPLANNED;
    }
  }

  private RunStats attempt(ResultSink sink) {
    try {
      sink.plan(query.shown(plan().id()), source);
      return engine.run(query, plan(), new Budget(replanner.budget(), replanner::overrun), sink);
    } catch (HindsightException failure) {
      boolean gaveUp =
          failure.code() == ErrorCode.CANCELLED || failure.code() == ErrorCode.DEADLINE;
      recorder.whole(
          new Observation(
              knownClass,
              selection,
              RunTotals.failure(knownClass, plan(), query),
              query,
              0,
              false,
              0,
              null,
              gaveUp));
      // What the baseline can answer must not fail because another plan needs more memory.
      if (failure.code() != ErrorCode.MEMORY_LIMIT
          || plan().id().equals(selection.baseline().id())
          || !sink.reset()) {
        throw failure;
      }
      replanner.fallBack();
      source = PlanSource.REPLANNED;
      return attempt(sink);
    }
  }

  private void finished(RunStats run, double spent, long nanos) {
    if (plan() == selection.plan()) {
      recorder.finished(knownClass, selection, query, run, nanos);
    } else {
      report(
          RunTotals.whole(Sample.Kind.OUTLIER, knownClass, plan(), query, run, nanos),
          spent,
          plan().choices());
    }
  }

  private void report(Sample sample, double micros, @Nullable Choices rescue) {
    recorder.whole(
        new Observation(knownClass, selection, sample, query, micros, detoured, 0, rescue, false));
  }
}
