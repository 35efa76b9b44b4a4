package dev.hindsight.learning;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.learning.history.Sample;
import dev.hindsight.query.PlanSource;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.ShapeClass;
import dev.hindsight.query.plan.Work;
import dev.hindsight.query.run.Budget;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.query.run.QueryEngine;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One user's query, from its selected plan to its last row.
 *
 * <p>A run that blows its budget is planned again from the rows that it saw, on the same snapshot.
 * Each budget is four times the last, so what is thrown away stays within a small multiple of the
 * work of the plan that finishes.
 */
final class Execution {
  private static final double BUDGET_GROWTH = 4;

  /** Starting again must promise to be this many times as cheap as going on. */
  private static final double SWITCH_MARGIN = 1.5;

  /** On a copy a join finds its own order, so a run that is merely heavy would gain nothing. */
  private static final double LEAST_ON_COPY_MICROS = 100_000;

  /** Likewise across stores for a plan with detours. */
  private static final double LEAST_RACING_MICROS = 40_000;

  private final QueryEngine engine;
  private final Selector selector;
  private final SampleBuffer recorder;
  private final KnownClass knownClass;
  private final Selection selection;
  private final Query query;

  /** The least that each plan that was cut off would need. */
  private final Map<Long, Double> abandoned = new HashMap<>();

  private @Nullable Beliefs beliefs;
  private @Nullable Choices next;
  private double budget;
  private boolean detoured;
  private PreparedPlan plan;
  private PlanSource source;

  Execution(
      QueryEngine engine,
      Selector selector,
      SampleBuffer recorder,
      KnownClass knownClass,
      Selection selection,
      Query query) {
    this.engine = engine;
    this.selector = selector;
    this.recorder = recorder;
    this.knownClass = knownClass;
    this.selection = selection;
    this.query = query;
    plan = selection.plan();
    source = selection.source();
  }

  PreparedPlan plan() {
    return plan;
  }

  PlanSource source() {
    return source;
  }

  /** The last attempt, with the work of all. */
  RunStats run(ResultSink sink) {
    long start = System.nanoTime();

    budget =
        selection.pinned()
            ? Double.POSITIVE_INFINITY
            : Math.max(leastBudget(), selection.forecast().budget());
    Work spent = Work.NONE;
    while (true) {
      RunStats run = attempt(sink);
      spent = spent.plus(run.work());
      detoured |= run.detoured();
      if (run.finished()) {
        finished(run, spent.micros(), System.nanoTime() - start);
        return run.withWork(spent);
      }
      report(RunTotals.whole(Sample.Kind.FAILURE, knownClass, plan, query, run, 0), 0, null);
      plan = selector.prepare(knownClass, requireNonNull(next));
      source = PlanSource.REPLANNED;
    }
  }

  private double leastBudget() {
    if (ShapeClass.isOnCopy(knownClass.shapeClass())) {
      return LEAST_ON_COPY_MICROS;
    }
    return plan.detours() != null ? LEAST_RACING_MICROS : 0;
  }

  /** Returns a higher budget to go on with, or 0 to start again with a better plan. */
  private double overrun(RunStats soFar) {
    next = selector.plan(knownClass, query.deadline(), () -> replan(soFar));
    budget = BUDGET_GROWTH * Math.max(budget, soFar.work().micros());
    return next.id() == plan.choices().id() ? budget : 0;
  }

  private RunStats attempt(ResultSink sink) {
    try {
      sink.plan(query.shown(plan.id()), source);
      return engine.run(query, plan, new Budget(budget, this::overrun), sink);
    } catch (HindsightException failure) {
      boolean gaveUp =
          failure.code() == ErrorCode.CANCELLED || failure.code() == ErrorCode.DEADLINE;
      recorder.whole(
          new Observation(
              knownClass,
              selection,
              RunTotals.failure(knownClass, plan, query),
              query,
              0,
              false,
              0,
              null,
              gaveUp));
      // What the baseline can answer must not fail because another plan needs more memory.
      if (failure.code() != ErrorCode.MEMORY_LIMIT
          || plan.id().equals(selection.baseline().id())
          || !sink.reset()) {
        throw failure;
      }
      plan = selection.baseline();
      source = PlanSource.REPLANNED;
      budget = Double.POSITIVE_INFINITY;
      return attempt(sink);
    }
  }

  private Choices replan(RunStats run) {
    abandoned.put(plan.choices().id(), run.work().micros());
    beliefs =
        (beliefs == null ? selector.beliefs(knownClass) : beliefs)
            .given(Beliefs.observed(plan.choices(), run));
    Estimates estimates = beliefs.likeliest();
    Catalog catalog = query.catalog();
    Choices current = knownClass.cost(catalog, estimates, plan.choices());
    Choices best =
        Stream.of(
                knownClass.choose(catalog, estimates),
                knownClass.cost(catalog, estimates, selection.baseline().choices()))
            .min(Comparator.comparingDouble(this::price))
            .orElseThrow();
    return price(best) * SWITCH_MARGIN < price(current) - run.work().micros() ? best : current;
  }

  /** A plan that was cut off is taken to have been half done at best. */
  private double price(Choices choices) {
    return Math.max(choices.costMicros(), 2 * abandoned.getOrDefault(choices.id(), 0.0));
  }

  private void finished(RunStats run, double spent, long nanos) {
    if (plan == selection.plan()) {
      recorder.finished(knownClass, selection, query, run, nanos);
    } else {
      report(
          RunTotals.whole(Sample.Kind.OUTLIER, knownClass, plan, query, run, nanos),
          spent,
          plan.choices());
    }
  }

  private void report(Sample sample, double micros, @Nullable Choices rescue) {
    recorder.whole(
        new Observation(knownClass, selection, sample, query, micros, detoured, 0, rescue, false));
  }
}
