package dev.hindsight.learning;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Decoder;
import dev.hindsight.learning.history.Decision;
import dev.hindsight.learning.history.SharedFanOuts;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Planner;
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

/** Works out a cell's selection: for its first query, after a bulk load, and on a new decision. */
final class Selector {
  private static final Logger LOG = LoggerFactory.getLogger(Selector.class);

  /** Shapes with more items can take over a millisecond to plan. */
  private static final int MAX_ITEMS_ON_LOOP = 10;

  /** The same where a pattern has one method and not four, and a greedy order often does. */
  private static final int MAX_ITEMS_FOR_ONE_RUN = 16;

  /** An untried plan runs only if, on cautious estimates, it is this many times as cheap. */
  private static final double UNTRIED_MARGIN = 2;

  /** A smaller change in every estimate leaves what was learned standing. */
  private static final double MOVED_FACTOR = 1.6;

  /** A smaller one still is not worth a search: the load was of other predicates. */
  private static final double UNTOUCHED_FACTOR = 1.05;

  private final Decisions decisions;
  private final Supplier<SharedFanOuts> shared;
  private final Executor offLoop;

  Selector(Decisions decisions, Supplier<SharedFanOuts> shared, Executor offLoop) {
    this.decisions = decisions;
    this.shared = shared;
    this.offLoop = offLoop;
  }

  /** The selection as of the catalog's statistics, or later ones. Call it in a fiber. */
  Selection select(Cell cell, Catalog catalog) {
    Selection known = cell.selection.get();
    if (isFresh(known, catalog)) {
      return requireNonNull(known);
    }
    if (isQuick(cell)) {
      return refresh(cell, catalog);
    }
    CompletableFuture<Selection> mine = new CompletableFuture<>();
    CompletableFuture<Selection> theirs = cell.planning.compareAndExchange(null, mine);
    if (theirs == null) {
      mine.completeAsync(() -> refresh(cell, catalog), offLoop)
          .whenComplete((_, _) -> cell.planning.set(null));
    }
    return Fiber.await(theirs == null ? mine : theirs);
  }

  /** Plans on the caller's loop if that is quick, and else waits for another thread to. */
  <T> T plan(Cell cell, Supplier<T> planning) {
    return isQuick(cell)
        ? planning.get()
        : Fiber.await(CompletableFuture.supplyAsync(planning, offLoop));
  }

  /** A plan whose detours are planned on what history knows when they are needed. */
  PreparedPlan prepare(Cell cell, Choices choices) {
    return prepare(cell, choices, () -> beliefs(cell).likeliest());
  }

  private PreparedPlan prepare(Cell cell, Choices choices, Supplier<Estimates> beliefs) {
    return new PreparedPlan(
        cell.shape.outline,
        choices,
        (given, catalog, amendment) ->
            plan(
                cell,
                () ->
                    Planner.better(
                        cell.shape.outline,
                        catalog,
                        cell.shapeClass(),
                        amendment.apply(beliefs.get()),
                        given)));
  }

  private PreparedPlan baseline(Cell cell, Choices choices) {
    return prepare(cell, choices, () -> Estimates.CATALOG);
  }

  Beliefs beliefs(Cell cell) {
    return new Beliefs(cell.fanOuts, shared.get());
  }

  /** What the decisions that hold now make of a selection. */
  Selection decided(Cell cell, Selection selection) {
    Decision pin = decisions.pin(cell.shape.id, cell.key);
    boolean pinned = pin != null;
    Decision decision = pinned ? pin : decisions.current(cell.shape.id, cell.key);
    if (decision == null) {
      return selection.toBaseline("no better plan is known");
    }
    Selection result = selection.toBaseline(decision.reason());
    if (decision.choices().length > 0) {
      try {
        Choices stored = Choices.read(new Decoder(decision.choices()));
        Choices costed = cell.cost(selection.catalog(), beliefs(cell).likeliest(), stored);
        double micros = decision.work() > 0 ? decision.work() : costed.costMicros();
        result = result.running(prepare(cell, costed), Forecast.guess(micros), decision.reason());
      } catch (RuntimeException unfit) {
        LOG.warn(
            "Plan {} does not fit shape {}: {}", decision.plan(), cell.shape.id, unfit.toString());
        result = selection.toBaseline("the stored plan does not fit this version");
      }
    }
    return pinned ? result.pin() : result;
  }

  private static boolean isFresh(@Nullable Selection known, Catalog catalog) {
    return known != null && known.catalog().statisticsEpoch() >= catalog.statisticsEpoch();
  }

  private static boolean isQuick(Cell cell) {
    return cell.shape.outline.items()
        <= (runsOnceOnCopy(cell) ? MAX_ITEMS_FOR_ONE_RUN : MAX_ITEMS_ON_LOOP);
  }

  private static boolean runsOnceOnCopy(Cell cell) {
    return cell.shape.isPassing() && ShapeClass.isOnCopy(cell.shapeClass());
  }

  private Selection refresh(Cell cell, Catalog catalog) {
    return requireNonNull(
        cell.selection.updateAndGet(
            known -> {
              try {
                if (known == null) {
                  return first(cell, catalog);
                }
                return isFresh(known, catalog) ? known : recost(cell, known, catalog);
              } catch (IllegalArgumentException unfit) {
                LOG.warn("Shape {} runs its baseline", cell.shape.id, unfit);
                PreparedPlan baseline = baseline(cell, cell.choose(catalog, Estimates.CATALOG));
                return Selection.ofBaseline(catalog, baseline, "no other plan could be costed", 0);
              }
            }));
  }

  private Selection first(Cell cell, Catalog catalog) {
    if (runsOnceOnCopy(cell)) {
      // No decision concerns it, or it would be remembered.
      Choices choices = Planner.chooseForOneRun(cell.shape.outline, catalog, cell.shapeClass());
      return Selection.ofBaseline(catalog, baseline(cell, choices), "no better plan is known", 0);
    }
    PreparedPlan baseline = baseline(cell, cell.choose(catalog, Estimates.CATALOG));
    Selection selection = decided(cell, Selection.ofBaseline(catalog, baseline, "", 0));
    if (selection.pinned() || decisions.current(cell.shape.id, cell.key) != null) {
      return selection;
    }
    // The guard checks such a plan only if the shape is still remembered at its next query.
    return shared.get().bySignature().isEmpty() || cell.shape.arrival != KnownShape.Arrival.NEW
        ? selection
        : predicted(cell, selection, "the history of other shapes predicts");
  }

  /** The selection, or a plan that the model is sure is much better. The guard tries it at once. */
  private Selection predicted(Cell cell, Selection selection, String basis) {
    if (ShapeClass.isOnCopy(cell.shapeClass())) {
      return selection; // The join mends its own order, so an untried plan gains little.
    }
    Decision last = decisions.current(cell.shape.id, cell.key);
    if (last != null && last.isBaseline()) {
      return selection; // The model's favourite may be the plan that was revoked.
    }
    Catalog catalog = selection.catalog();
    Beliefs beliefs = beliefs(cell);
    double current =
        cell.cost(catalog, beliefs.likeliest(), selection.plan().choices()).costMicros();
    Selection unchanged = selection.expecting(Forecast.guess(current));
    if (current < Forecast.LEAST_BUDGET_MICROS / 2) {
      return unchanged;
    }
    Choices best = cell.choose(catalog, beliefs.cautious());
    if (best.costMicros() * UNTRIED_MARGIN > current) {
      return unchanged;
    }
    Choices likely = cell.cost(catalog, beliefs.likeliest(), best);
    String reason =
        String.format(Locale.ROOT, "%s %.2g of the work", basis, likely.costMicros() / current);
    return selection.running(prepare(cell, likely), Forecast.guess(likely.costMicros()), reason);
  }

  private Selection recost(Cell cell, Selection old, Catalog catalog) {
    if (cell.shape.outline.everyPredicate(it -> catalog.hasSameCounts(old.catalog(), it))) {
      return old.asOf(catalog);
    }
    Choices oldBaseline = cell.cost(catalog, Estimates.CATALOG, old.baseline().choices());
    if (!moved(old.baseline().choices(), oldBaseline, UNTOUCHED_FACTOR)) {
      return old.asOf(catalog);
    }
    Choices fresh = cell.choose(catalog, Estimates.CATALOG);
    Estimates likeliest = beliefs(cell).likeliest();
    Choices current = cell.cost(catalog, likeliest, old.plan().choices());
    if (fresh.id() == oldBaseline.id()
        && !moved(old.baseline().choices(), fresh, MOVED_FACTOR)
        && !moved(old.plan().choices(), current, MOVED_FACTOR)) {
      return old.asOf(catalog);
    }
    Selection next =
        Selection.ofBaseline(
            catalog,
            baseline(cell, fresh),
            "the data changed, and no better plan is known",
            old.era() + 1);
    if (old.pinned()) {
      return decided(cell, next);
    }
    if (old.isLearned()
        && current.costMicros() < cell.cost(catalog, likeliest, fresh).costMicros()) {
      next =
          next.running(prepare(cell, current), Forecast.guess(current.costMicros()), old.reason());
    }
    return predicted(cell, next, "the data changed, and its new counts predict");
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
