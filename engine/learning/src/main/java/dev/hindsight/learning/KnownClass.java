package dev.hindsight.learning;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.learning.history.FanOut;
import dev.hindsight.query.Query;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.ShapeClass;
import dev.hindsight.query.run.PreparedPlan;
import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One class of one shape: the unit that has a plan.
 *
 * <p>The catalog knows which constants are hubs, but not which lie next to one. So each class has a
 * twin, for the constants that proved far heavier than the rest when they ran.
 */
final class KnownClass {
  private static final int MAX_HEAVY_CONSTANTS = 2_048;

  final KnownShape shape;

  /** The class, shifted left; the lowest bit marks the heavy twin. */
  final long key;

  /** Null until the first query has been planned. */
  final AtomicReference<@Nullable Selection> selection = new AtomicReference<>();

  /** The planning that is under way off the event loops, if any. */
  final AtomicReference<@Nullable CompletableFuture<Selection>> planning = new AtomicReference<>();

  /** A copy of the fan-outs in {@link ClassState#history}, for the event loops. */
  volatile Map<Long, FanOut> fanOuts = Map.of();

  /** Whether so little is known that each run should be reported whole. */
  volatile boolean rare = true;

  /**
   * Whether its queries read some patterns from the copy, and others from stores. Gateways cover
   * different parts, so a trial here then says nothing of them, nor theirs of this one.
   */
  volatile boolean mixed;

  /** The query that a trial is running, or ran last. */
  volatile @Nullable Query replaying;

  /** Whether its learned plan beat a heavy one here, so that new classes may start on it. */
  volatile boolean isExemplar;

  /** Owned by the learning thread. */
  final ClassState classState = new ClassState();

  private final Set<Integer> heavyConstants = ConcurrentHashMap.newKeySet();

  private volatile boolean hasHeavyConstants;

  /** Null until one of its runs has been heavy, so that light classes pay nothing for it. */
  private volatile @Nullable WorkByConstants workByConstants;

  KnownClass(KnownShape shape, long key) {
    this.shape = shape;
    this.key = key;
  }

  long shapeClass() {
    return key >>> 1;
  }

  /** On a copy, a join sees the hubs for itself. */
  boolean mayHaveTwin() {
    return (key & 1) == 0 && !ShapeClass.isOnCopy(shapeClass());
  }

  static String describe(long key) {
    return ShapeClass.describe(key >>> 1) + ((key & 1) != 0 ? ", heavy when it last ran" : "");
  }

  /** What its name stands for. */
  String meaning() {
    return ShapeClass.meaning(shape.outline, shapeClass())
        + ((key & 1) != 0
            ? "; with these constants, the last run took far more work than usual"
            : "");
  }

  Selection selected() {
    return requireNonNull(selection.get());
  }

  void update(UnaryOperator<Selection> change) {
    selection.updateAndGet(current -> change.apply(requireNonNull(current)));
  }

  void noteWork(Query query, Selection ran, double micros) {
    WorkByConstants known = workByConstants;
    if (known == null && micros >= Forecast.HEAVY_MICROS) {
      known = new WorkByConstants();
      workByConstants = known;
    }
    if (known != null) {
      known.put(query, ran, micros);
    }
  }

  /** The work of the last run with the query's constants, or else the class's mean. */
  double predictedMicros(Query query, Selection current) {
    WorkByConstants known = workByConstants;
    double mean = current.forecast().mean();
    return known == null ? mean : known.getOrDefault(query, current, mean);
  }

  /** The other classes of its shape, in the same place, that run a plan which beat a heavy one. */
  Stream<KnownClass> exemplars() {
    return shape.knownClasses.values().stream()
        .filter(sibling -> sibling != this && sibling.isExemplar)
        .filter(
            sibling ->
                ShapeClass.isOnCopy(sibling.shapeClass()) == ShapeClass.isOnCopy(shapeClass()))
        .filter(sibling -> sibling.selected().isLearned() && !sibling.selected().pinned());
  }

  boolean knowsAsHeavy(Query query) {
    return hasHeavyConstants && heavyConstants.contains(Arrays.hashCode(query.parameters()));
  }

  void markHeavy(Query query) {
    if (heavyConstants.size() >= MAX_HEAVY_CONSTANTS) {
      heavyConstants.remove(heavyConstants.iterator().next());
    }
    heavyConstants.add(Arrays.hashCode(query.parameters()));
    hasHeavyConstants = true;
  }

  /** No trial goes on with a query that its user gave up. Call it on the learning thread. */
  void abandon(Query query) {
    classState.panel.withdraw(query);
    Query replay = replaying;
    if (replay != null && Arrays.equals(replay.parameters(), query.parameters())) {
      replay.deadline().cancel();
    }
  }

  void forgetHeavy() {
    heavyConstants.clear();
  }

  Choices choose(Catalog catalog, Estimates estimates) {
    return Optimizer.choose(shape.outline, catalog, shapeClass(), estimates);
  }

  Choices cost(Catalog catalog, Estimates estimates, Choices fixed) {
    return Optimizer.cost(shape.outline, catalog, shapeClass(), estimates, fixed);
  }

  PreparedPlan prepare(Choices choices) {
    return new PreparedPlan(shape.outline, choices);
  }
}
