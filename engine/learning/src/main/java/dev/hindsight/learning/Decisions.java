package dev.hindsight.learning;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Time;
import dev.hindsight.learning.history.Changes;
import dev.hindsight.learning.history.Decision;
import dev.hindsight.query.run.PreparedPlan;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The decisions that this gateway has made or heard of, for any shape. Any thread may ask. */
final class Decisions {
  /** The class of a decision that pins or unpins all classes of a shape. */
  static final long WHOLE_SHAPE = -1;

  static final String BASELINE = "baseline";

  private static final int MAX_SHAPES = 10_000;

  private final Cache<String, Changes> shapes =
      Caffeine.newBuilder().maximumSize(MAX_SHAPES).executor(Runnable::run).build();

  /** The class of the decisions that pin or unpin one class, apart from those that it learns. */
  static long pinOf(long key) {
    return WHOLE_SHAPE - 1 - key;
  }

  static boolean isPin(long shapeClass) {
    return shapeClass <= WHOLE_SHAPE;
  }

  /** The key of the class that a decision is about, or {@link #WHOLE_SHAPE}. */
  static long subjectOf(Decision decision) {
    long shapeClass = decision.shapeClass();
    return shapeClass < WHOLE_SHAPE ? WHOLE_SHAPE - 1 - shapeClass : shapeClass;
  }

  /** Returns whether the decision is news, and now holds. */
  synchronized boolean add(Decision decision) {
    Changes changes = shapes.get(decision.shape(), _ -> new Changes());
    return changes.add(decision) && changes.current(decision.shapeClass()) == decision;
  }

  synchronized @Nullable Decision current(String shape, long key) {
    Changes changes = shapes.getIfPresent(shape);
    return changes == null ? null : changes.current(key);
  }

  /** The pin that holds a class: its own, or else its shape's. */
  @Nullable Decision pin(String shape, long key) {
    return Stream.of(current(shape, pinOf(key)), current(shape, WHOLE_SHAPE))
        .filter(pin -> pin != null && !pin.isBaseline())
        .findFirst()
        .orElse(null);
  }

  /** The keys of the classes that have pins of their own. */
  List<Long> pinnedClasses(String shape) {
    return all(shape).stream()
        .filter(each -> each.shapeClass() < WHOLE_SHAPE && !each.isBaseline())
        .filter(each -> each.equals(current(shape, each.shapeClass())))
        .map(Decisions::subjectOf)
        .toList();
  }

  /** Whether any gateway has decided anything about a shape. */
  boolean concern(String shape) {
    return shapes.getIfPresent(shape) != null;
  }

  synchronized List<Decision> all(String shape) {
    Changes changes = shapes.getIfPresent(shape);
    return changes == null ? List.of() : changes.all();
  }

  /** The decision that would follow the current one. With no plan, it is for the baseline. */
  Decision next(String shape, long key, @Nullable PreparedPlan plan, double micros, String reason) {
    return plan == null
        ? next(shape, key, "", new byte[0], micros, reason)
        : next(shape, key, plan.id(), encode(plan), micros, reason);
  }

  static byte[] encode(PreparedPlan plan) {
    Encoder choices = new Encoder();
    plan.choices().write(choices);
    return choices.toBytes();
  }

  Decision next(String shape, long key, String plan, byte[] choices, double micros, String reason) {
    Decision last = current(shape, key);
    long number = last == null ? 1 : last.number() + 1;
    return new Decision(shape, key, number, plan, choices, micros, Time.epochMillis(), reason);
  }
}
