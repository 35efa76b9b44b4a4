package dev.hindsight.learning;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Decoder;
import dev.hindsight.learning.history.Decision;
import dev.hindsight.learning.history.SharedFanOuts;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Colocation;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.ShapeClass;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.wire.Fiber;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Works out a class's selection: for its first query, after a bulk load, and on a new decision. */
final class Selector {
  private static final Logger LOG = LoggerFactory.getLogger(Selector.class);

  /** Shapes with more items can take over a millisecond to plan. */
  private static final int MAX_ITEMS_ON_LOOP = 10;

  /**
   * The most items to plan on the loop where a pattern has one method and not four, and a greedy
   * order often does.
   */
  private static final int MAX_ITEMS_FOR_ONE_RUN = 16;

  /** An untried plan runs only if, on cautious estimates, it is this many times as cheap. */
  private static final double UNTRIED_MARGIN = 2;

  /** A smaller change in every estimate leaves what was learned standing. */
  private static final double MOVED_FACTOR = 1.6;

  /** A smaller one still is not worth a search: the load was of other predicates. */
  private static final double UNTOUCHED_FACTOR = 1.05;

  private final Decisions decisions;
  private final Supplier<SharedFanOuts> shared;
  private final Supplier<Colocation> colocation;
  private final Executor offLoop;
  private final Executor forWideShapes;
  private final Relatives relatives = new Relatives();

  Selector(Decisions decisions, Supplier<SharedFanOuts> shared, Executor offLoop) {
    this(decisions, shared, () -> Colocation.NONE, offLoop, offLoop);
  }

  /** Wide shapes can take seconds to plan, so no other waits in line behind them. */
  Selector(
      Decisions decisions,
      Supplier<SharedFanOuts> shared,
      Supplier<Colocation> colocation,
      Executor offLoop,
      Executor forWideShapes) {
    this.colocation = colocation;
    this.forWideShapes = forWideShapes;
    this.decisions = decisions;
    this.shared = shared;
    this.offLoop = offLoop;
  }

  /** The selection as of the catalog's statistics, or later ones. Call it in a fiber. */
  Selection select(KnownClass knownClass, Catalog catalog, Deadline deadline) {
    Selection known = knownClass.selection.get();
    if (isFresh(known, catalog)) {
      return requireNonNull(known);
    }
    if (isQuick(knownClass)) {
      return refresh(knownClass, catalog);
    }
    if (isWide(knownClass)) {
      return plan(knownClass, deadline, () -> refresh(knownClass, catalog));
    }
    CompletableFuture<Selection> mine = new CompletableFuture<>();
    CompletableFuture<Selection> theirs = knownClass.planning.compareAndExchange(null, mine);
    if (theirs == null) {
      mine.completeAsync(() -> refresh(knownClass, catalog), offLoop)
          .whenComplete((_, _) -> knownClass.planning.set(null));
    }
    return Fiber.await(theirs == null ? mine : theirs);
  }

  /**
   * Plans on the caller's loop if that is quick, and else waits for another thread to. The search
   * for a wide shape ends at the deadline.
   */
  <T> T plan(KnownClass knownClass, Deadline deadline, Supplier<T> planning) {
    return plan(
        knownClass,
        isWide(knownClass) && !isQuick(knownClass)
            ? () -> Optimizer.until(deadline, planning)
            : planning);
  }

  /** Plans with no deadline, for a plan that outlasts any one request. */
  <T> T plan(KnownClass knownClass, Supplier<T> planning) {
    return isQuick(knownClass)
        ? planning.get()
        : Fiber.await(
            CompletableFuture.supplyAsync(planning, isWide(knownClass) ? forWideShapes : offLoop));
  }

  private static boolean isWide(KnownClass knownClass) {
    return knownClass.shape.outline.shape().isWide();
  }

  /** A plan whose detours are planned on what history knows when they are needed. */
  PreparedPlan prepare(KnownClass knownClass, Choices choices) {
    return prepare(knownClass, choices, () -> beliefs(knownClass).likeliest());
  }

  private PreparedPlan prepare(
      KnownClass knownClass, Choices choices, Supplier<Estimates> beliefs) {
    return new PreparedPlan(
        knownClass.shape.outline,
        choices,
        (given, catalog, amendment) ->
            plan(
                knownClass,
                () ->
                    Optimizer.better(
                        knownClass.shape.outline,
                        catalog,
                        knownClass.shapeClass(),
                        amendment.apply(beliefs.get()),
                        given)));
  }

  private PreparedPlan baseline(KnownClass knownClass, Choices choices) {
    return prepare(knownClass, choices, () -> Estimates.CATALOG);
  }

  CardinalityModel beliefs(KnownClass knownClass) {
    return new CardinalityModel(knownClass.fanOuts, shared.get(), colocation.get());
  }

  /** What the decisions that hold now make of a selection. */
  Selection decided(KnownClass knownClass, Selection selection) {
    Decision pin = decisions.pin(knownClass.shape.id, knownClass.key);
    boolean pinned = pin != null;
    Decision decision = pinned ? pin : decisions.current(knownClass.shape.id, knownClass.key);
    if (decision == null) {
      return selection.toBaseline("no better plan is known");
    }
    Selection result = selection.toBaseline(decision.reason());
    if (decision.choices().length > 0) {
      try {
        Choices stored = Choices.read(new Decoder(decision.choices()));
        Choices costed =
            knownClass.cost(selection.catalog(), beliefs(knownClass).likeliest(), stored);
        double micros = decision.work() > 0 ? decision.work() : costed.costMicros();
        result =
            result.running(prepare(knownClass, costed), Forecast.guess(micros), decision.reason());
      } catch (RuntimeException unfit) {
        LOG.warn(
            "Plan {} does not fit shape {}: {}",
            decision.plan(),
            knownClass.shape.id,
            unfit.toString());
        result = selection.toBaseline("the stored plan does not fit this version");
      }
    }
    if (!pinned && result.isLearned()) {
      relatives.learned(knownClass);
    }
    return pinned ? result.pin() : result;
  }

  private static boolean isFresh(@Nullable Selection known, Catalog catalog) {
    return known != null && known.catalog().statisticsEpoch() >= catalog.statisticsEpoch();
  }

  private static boolean isQuick(KnownClass knownClass) {
    return knownClass.shape.outline.items()
        <= (runsOnceOnCopy(knownClass) ? MAX_ITEMS_FOR_ONE_RUN : MAX_ITEMS_ON_LOOP);
  }

  private static boolean runsOnceOnCopy(KnownClass knownClass) {
    return knownClass.shape.isPassing() && ShapeClass.isOnCopy(knownClass.shapeClass());
  }

  private Selection refresh(KnownClass knownClass, Catalog catalog) {
    return requireNonNull(
        knownClass.selection.updateAndGet(
            known -> {
              try {
                if (known == null) {
                  return first(knownClass, catalog);
                }
                return isFresh(known, catalog) ? known : recost(knownClass, known, catalog);
              } catch (IllegalArgumentException unfit) {
                LOG.warn("Shape {} runs its baseline", knownClass.shape.id, unfit);
                PreparedPlan baseline =
                    baseline(knownClass, knownClass.choose(catalog, Estimates.CATALOG));
                return Selection.ofBaseline(catalog, baseline, "no other plan could be costed", 0);
              }
            }));
  }

  private Selection first(KnownClass knownClass, Catalog catalog) {
    if (runsOnceOnCopy(knownClass)) {
      // No decision concerns it, or it would be remembered.
      Choices choices =
          Optimizer.chooseForOneRun(knownClass.shape.outline, catalog, knownClass.shapeClass());
      return Selection.ofBaseline(
          catalog, baseline(knownClass, choices), "no better plan is known", 0);
    }
    PreparedPlan baseline = baseline(knownClass, knownClass.choose(catalog, Estimates.CATALOG));
    Selection selection = decided(knownClass, Selection.ofBaseline(catalog, baseline, "", 0));
    if (selection.pinned() || decisions.current(knownClass.shape.id, knownClass.key) != null) {
      return selection;
    }
    Selection related = fromRelative(knownClass, selection);
    if (related != null) {
      return related;
    }
    Selection inherited = inherited(knownClass, selection);
    if (inherited != null) {
      return inherited;
    }
    // The guard checks such a plan only if the shape is still remembered at its next query.
    return shared.get().isEmpty() || knownClass.shape.arrival != KnownShape.Arrival.NEW
        ? selection
        : predicted(knownClass, selection, "the history of other shapes predicts");
  }

  /**
   * The plan that has won with another LIMIT, OFFSET or length of list, unless the model says that
   * this shape's numbers take its gain away. The guard tries it at once.
   */
  private @Nullable Selection fromRelative(KnownClass knownClass, Selection selection) {
    KnownClass relative = relatives.of(knownClass);
    Selection won = relative == null ? null : relative.selection.get();
    if (relative == null
        || won == null
        || !won.isLearned()
        || won.pinned()
        || decisions.current(relative.shape.id, relative.key) == null) {
      return null;
    }
    Catalog catalog = selection.catalog();
    Choices theirs = won.plan().choices();
    Choices here;
    try {
      Choices translated = knownClass.shape.family().translate(theirs, relative.shape.family());
      here = knownClass.cost(catalog, Estimates.CATALOG, translated);
    } catch (IllegalArgumentException unfit) {
      return null;
    }
    // The catalog misjudges both alike, so its ratios can be compared.
    double there = relative.cost(catalog, Estimates.CATALOG, theirs).costMicros();
    double share = here.costMicros() / selection.baseline().choices().costMicros();
    double shareThere = there / won.baseline().choices().costMicros();
    return here.id() == selection.baseline().choices().id()
            || share > Math.max(1, MOVED_FACTOR * shareThere)
        ? null
        : selection.running(
            prepare(knownClass, here),
            Forecast.guess(won.forecast().mean() * here.costMicros() / Math.max(1, there)),
            "it won its trials with another LIMIT, OFFSET or length of list");
  }

  /**
   * The plan that has won in another class of a heavy shape, if what that class has seen says that
   * it wins here too. A shape can have more classes than runs. The guard tries it at once.
   */
  private @Nullable Selection inherited(KnownClass knownClass, Selection selection) {
    KnownClass sibling = knownClass.exemplars().findAny().orElse(null);
    if (sibling == null) {
      return null;
    }
    Estimates seen = beliefs(sibling).likeliest();
    Catalog catalog = selection.catalog();
    Choices theirs = knownClass.cost(catalog, seen, sibling.selected().plan().choices());
    double baseline = knownClass.cost(catalog, seen, selection.baseline().choices()).costMicros();
    return baseline < Forecast.HEAVY_MICROS
            || theirs.costMicros() > PairedComparison.HEAVY_MARGIN * baseline
        ? null
        : selection.running(
            prepare(knownClass, theirs),
            Forecast.guess(theirs.costMicros()),
            "it won its trials in class " + KnownClass.describe(sibling.key));
  }

  /** The selection, or a plan that the model is sure is much better. The guard tries it at once. */
  private Selection predicted(KnownClass knownClass, Selection selection, String basis) {
    if (ShapeClass.isOnCopy(knownClass.shapeClass())) {
      return selection; // The join mends its own order, so an untried plan gains little.
    }
    Decision last = decisions.current(knownClass.shape.id, knownClass.key);
    if (last != null && last.isBaseline()) {
      return selection; // The model's favourite may be the plan that was revoked.
    }
    Catalog catalog = selection.catalog();
    CardinalityModel model = beliefs(knownClass);
    double current =
        knownClass.cost(catalog, model.likeliest(), selection.plan().choices()).costMicros();
    Selection unchanged = selection.expecting(Forecast.guess(current));
    if (current < Forecast.LEAST_BUDGET_MICROS / 2) {
      return unchanged;
    }
    Choices best = knownClass.choose(catalog, model.cautious());
    if (best.costMicros() * UNTRIED_MARGIN > current) {
      return unchanged;
    }
    Choices likely = knownClass.cost(catalog, model.likeliest(), best);
    String reason =
        String.format(Locale.ROOT, "%s %.2g of the work", basis, likely.costMicros() / current);
    return selection.running(
        prepare(knownClass, likely), Forecast.guess(likely.costMicros()), reason);
  }

  private Selection recost(KnownClass knownClass, Selection old, Catalog catalog) {
    if (knownClass.shape.outline.everyPredicate(it -> catalog.hasSameCounts(old.catalog(), it))) {
      return old.asOf(catalog);
    }
    Choices oldBaseline = knownClass.cost(catalog, Estimates.CATALOG, old.baseline().choices());
    if (!moved(old.baseline().choices(), oldBaseline, UNTOUCHED_FACTOR)) {
      return old.asOf(catalog);
    }
    Choices fresh = knownClass.choose(catalog, Estimates.CATALOG);
    Estimates likeliest = beliefs(knownClass).likeliest();
    Choices current = knownClass.cost(catalog, likeliest, old.plan().choices());
    if (fresh.id() == oldBaseline.id()
        && !moved(old.baseline().choices(), fresh, MOVED_FACTOR)
        && !moved(old.plan().choices(), current, MOVED_FACTOR)) {
      return old.asOf(catalog);
    }
    Selection next =
        Selection.ofBaseline(
            catalog,
            baseline(knownClass, fresh),
            "the data changed, and no better plan is known",
            old.era() + 1);
    if (old.pinned()) {
      return decided(knownClass, next);
    }
    if (old.isLearned()
        && current.costMicros() < knownClass.cost(catalog, likeliest, fresh).costMicros()) {
      next =
          next.running(
              prepare(knownClass, current), Forecast.guess(current.costMicros()), old.reason());
    }
    return predicted(knownClass, next, "the data changed, and its new counts predict");
  }

  private static boolean moved(Choices before, Choices after, double factor) {
    Iterator<Choices.Move> now = after.blocks().stream().flatMap(List::stream).iterator();
    return before.blocks().stream()
        .flatMap(List::stream)
        .anyMatch(move -> differ(move.catalogFanOut(), now.next().catalogFanOut(), factor));
  }

  private static boolean differ(double one, double other, double factor) {
    return one > other * factor || other > one * factor;
  }
}
