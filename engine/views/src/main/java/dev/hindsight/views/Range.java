package dev.hindsight.views;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.VariableLimit;
import dev.hindsight.functions.Evaluator;
import dev.hindsight.functions.Magnitude;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The values of one dimension that lie within one query's limits. */
final class Range {
  /** The limits of a shape on one variable. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Limits(
      int slot,
      List<VariableLimit> limits,
      List<Evaluator> bounds,
      List<Evaluator> conditions,
      int[] parameters) {
    static Limits of(List<Expression> conditions) {
      List<VariableLimit> limits =
          conditions.stream().map(it -> requireNonNull(VariableLimit.of(it))).toList();
      return new Limits(
          limits.getFirst().slot(),
          limits,
          limits.stream().map(limit -> Evaluator.compile(limit.bound())).toList(),
          conditions.stream().map(Evaluator::compile).toList(),
          conditions.stream().flatMapToInt(it -> Rewriting.parameters(it).stream()).toArray());
    }
  }

  private final Limits limits;
  private final Constants constants;
  private final Dictionary dictionary;
  private final Map<Integer, Boolean> tested = new HashMap<>();
  private final int scale;

  /**
   * Magnitudes between the inner bounds are surely within, and those past the outer ones are not.
   */
  private double outerLow = Double.NEGATIVE_INFINITY;

  private double innerLow = Double.NEGATIVE_INFINITY;
  private double innerHigh = Double.POSITIVE_INFINITY;
  private double outerHigh = Double.POSITIVE_INFINITY;

  Range(Limits limits, Constants constants, Dictionary dictionary) {
    this.limits = limits;
    this.constants = constants.lasting();
    this.dictionary = dictionary;
    List<Magnitude> bounds = limits.bounds.stream().map(constants::magnitude).toList();
    int first = bounds.getFirst().scale();
    scale = bounds.stream().allMatch(bound -> bound.scale() == first) ? first : Magnitude.NO_SCALE;
    for (int i = 0; i < bounds.size(); i++) {
      double bound = bounds.get(i).value();
      double slack = Magnitude.slack(scale, bound);
      if (limits.limits.get(i).lower()) {
        outerLow = Math.max(outerLow, bound - slack);
        innerLow = Math.max(innerLow, bound + slack);
      } else {
        innerHigh = Math.min(innerHigh, bound - slack);
        outerHigh = Math.min(outerHigh, bound + slack);
      }
    }
  }

  /** Whether magnitudes decide for all but the values near its bounds. */
  boolean hasScale() {
    return scale != Magnitude.NO_SCALE;
  }

  boolean holdsAll(int ofScale, double least, double most) {
    return ofScale == scale && scale != Magnitude.NO_SCALE && least > innerLow && most < innerHigh;
  }

  boolean holdsNone(int ofScale, double least, double most) {
    return ofScale == scale
        && scale != Magnitude.NO_SCALE
        && (most < outerLow || least > outerHigh);
  }

  boolean holds(int id) {
    int own = dictionary.scale(id);
    double value = dictionary.value(id);
    return holdsAll(own, value, value)
        || (!holdsNone(own, value, value)
            && tested.computeIfAbsent(
                id,
                _ ->
                    constants.holds(
                        limits.conditions, List.of(limits.slot), _ -> dictionary.term(id))));
  }
}
