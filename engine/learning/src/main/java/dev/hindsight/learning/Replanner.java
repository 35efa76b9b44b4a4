package dev.hindsight.learning;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.query.Query;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.SeenJoins;
import dev.hindsight.query.plan.ShapeClass;
import dev.hindsight.query.run.PreparedPlan;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one query's run goes on or starts again, for users' queries and for trials alike.
 *
 * <p>A run that blows its budget is planned again from the rows that it saw, on the same snapshot.
 * Each budget is four times the last, so what is thrown away stays within a small multiple of the
 * work of the plan that finishes.
 */
final class Replanner {
  /** A run that was cut off is taken to have been half done at best. */
  static final double CUT_OFF_FACTOR = 2;

  private static final double BUDGET_GROWTH = 4;

  /** However heavy a run is expected to be, it thinks again with most of its time still left. */
  private static final double SHARE_OF_TIME = 0.2;

  /** Starting again must promise to be this many times as cheap as going on. */
  private static final double SWITCH_MARGIN = 3;

  /** On a copy the run has already left the order that the estimates are about. */
  private static final double SWITCH_MARGIN_ON_COPY = 20;

  /** On a copy a join finds its own order, so a run that is merely heavy would gain nothing. */
  private static final double LEAST_ON_COPY_MICROS = 100_000;

  /** The least budget across stores for a plan with detours, which also finds its own order. */
  private static final double LEAST_RACING_MICROS = 40_000;

  private final Selector selector;
  private final KnownClass knownClass;
  private final Selection selection;
  private final Query query;
  private final BooleanSupplier permission;

  /** The least that each plan that was cut off would need. */
  private final Map<Long, Double> abandoned = new HashMap<>();

  private @Nullable CardinalityModel model;
  private @Nullable Choices next;
  private PreparedPlan plan;
  private double budget;
  private boolean permitted;

  /** The permission is asked for before a first restart on any plan but the baseline. */
  Replanner(
      Selector selector,
      KnownClass knownClass,
      Selection selection,
      Query query,
      BooleanSupplier permission) {
    this.selector = selector;
    this.knownClass = knownClass;
    this.selection = selection;
    this.query = query;
    this.permission = permission;
    plan = selection.plan();
    budget = selection.pinned() ? Double.POSITIVE_INFINITY : firstBudget();
  }

  /** The plan of the attempt that is under way. */
  PreparedPlan plan() {
    return plan;
  }

  /** The work at which that attempt is to ask {@link #overrun}. */
  double budget() {
    return budget;
  }

  /** Returns a higher budget to go on with, or 0 to start again with a better plan. */
  double overrun(RunStats soFar) {
    Choices best = selector.plan(knownClass, query.deadline(), () -> replan(soFar));
    budget = BUDGET_GROWTH * Math.max(budget, soFar.work().micros());
    next = best.id() != plan.choices().id() && mayRestartOn(best) ? best : null;
    return next == null ? budget : 0;
  }

  /** Moves on to the plan that an attempt was given up for. Returns false if there is none. */
  boolean restart() {
    if (next == null) {
      return false;
    }
    plan = selector.prepare(knownClass, next);
    next = null;
    return true;
  }

  /** Moves on to the baseline, with no budget. */
  void fallBack() {
    plan = selection.baseline();
    budget = Double.POSITIVE_INFINITY;
  }

  private boolean mayRestartOn(Choices choices) {
    if (choices.id() == selection.baseline().choices().id()) {
      return true;
    }
    permitted = permitted || permission.getAsBoolean();
    return permitted;
  }

  private double firstBudget() {
    double expected = selection.forecast().budget();
    double least = Math.max(Forecast.LEAST_BUDGET_MICROS, leastBudget());
    return expected <= least
        ? least
        : Math.max(
            least,
            Math.min(expected, SHARE_OF_TIME * 1000 * (double) query.deadline().remainingMillis()));
  }

  private double leastBudget() {
    if (ShapeClass.isOnCopy(knownClass.shapeClass())) {
      return LEAST_ON_COPY_MICROS;
    }
    return plan.detours() != null ? LEAST_RACING_MICROS : 0;
  }

  private Choices replan(RunStats run) {
    abandoned.put(plan.choices().id(), run.work().micros());
    model =
        (model == null ? selector.beliefs(knownClass) : model)
            .given(CardinalityModel.observed(plan, run));
    Estimates estimates = new SeenJoins(model.likeliest(), plan.choices(), run.rowsOut());
    Catalog catalog = query.catalog();
    Choices current = knownClass.cost(catalog, estimates, plan.choices());
    Choices best =
        Stream.of(
                knownClass.choose(catalog, estimates),
                knownClass.cost(catalog, estimates, selection.baseline().choices()))
            .min(Comparator.comparingDouble(this::price))
            .orElseThrow();
    double margin =
        ShapeClass.isOnCopy(knownClass.shapeClass()) ? SWITCH_MARGIN_ON_COPY : SWITCH_MARGIN;
    // A model that makes too little of the work in hand will make too little of another plan's.
    double optimism = run.work().micros() / Math.max(1, current.costMicros());
    return Math.max(price(best), optimism * best.costMicros()) * margin
            < price(current) - run.work().micros()
        ? best
        : current;
  }

  private double price(Choices choices) {
    return Math.max(
        choices.costMicros(), CUT_OFF_FACTOR * abandoned.getOrDefault(choices.id(), 0.0));
  }
}
