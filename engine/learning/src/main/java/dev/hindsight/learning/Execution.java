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

  private Work spent = Work.NONE;

  /** How far the last attempt had come, if it ended in an error. */
  private @Nullable RunStats stopped;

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
    replanner =
        new Replanner(selector, knownClass, selection, query, knownClass.shape.restarts::take);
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
    while (true) {
      RunStats run = attempt(sink);
      RunStats recorded = count(run, sink);
      if (run.finished()) {
        finished(recorded, Time.nanos() - start);
        return run.withWork(spent);
      }
      report(cutOff(recorded), null, Observation.End.FAILED);
      replanner.restart();
      source = PlanSource.REPLANNED;
    }
  }

  private RunStats attempt(ResultSink sink) {
    stopped = null;
    try {
      sink.plan(query.shown(plan().id()), source);
      Budget budget =
          new Budget(
              replanner.budget(),
              Double.POSITIVE_INFINITY,
              replanner::overrun,
              run -> stopped = run);
      return engine.run(query, plan(), budget, sink);
    } catch (HindsightException failure) {
      failed(failure.code(), sink);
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

  /** Adds an attempt's work to the query's, and returns what history is to hear of it. */
  private RunStats count(RunStats run, ResultSink sink) {
    spent = spent.plus(run.work());
    detoured |= run.detoured();
    // An analysis counts steps out of their planned places too, which would mislead history.
    return sink.clock() == null ? run : run.withoutCounts();
  }

  private void finished(RunStats run, long nanos) {
    knownClass.noteWork(query, selection, spent.micros());
    if (plan() == selection.plan()) {
      recorder.finished(knownClass, selection, query, run, nanos);
    } else {
      report(
          RunTotals.whole(Sample.Kind.OUTLIER, knownClass, plan(), query, run, nanos),
          plan().choices(),
          Observation.End.ANSWERED);
    }
  }

  /**
   * A run that was stopped from outside still shows which steps gave more rows than was thought.
   */
  private void failed(ErrorCode code, ResultSink sink) {
    boolean gaveUp = code == ErrorCode.CANCELLED || code == ErrorCode.DEADLINE;
    if (!gaveUp || stopped == null) {
      report(
          RunTotals.failure(knownClass, plan(), query),
          null,
          gaveUp ? Observation.End.ABANDONED : Observation.End.FAILED);
      return;
    }
    Sample sample = cutOff(count(stopped, sink));
    boolean tooSlow = !query.deadline().isCancelled() && spent.micros() >= Forecast.HEAVY_MICROS;
    if (tooSlow && !detoured) {
      knownClass.noteWork(query, selection, Replanner.CUT_OFF_FACTOR * spent.micros());
    }
    report(sample, null, tooSlow ? Observation.End.TOO_SLOW : Observation.End.ABANDONED);
  }

  private Sample cutOff(RunStats run) {
    return RunTotals.whole(Sample.Kind.FAILURE, knownClass, plan(), query, run, 0);
  }

  private void report(Sample sample, @Nullable Choices rescue, Observation.End end) {
    recorder.whole(
        new Observation(
            knownClass, selection, sample, query, spent.micros(), detoured, 0, rescue, end));
  }
}
