package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.VariableLimit;
import dev.hindsight.functions.Evaluator;
import java.util.List;
import java.util.stream.Stream;

/** The {@link VariableLimit}s that some filters put on one variable. */
final class Bounds {
  /** Some neighbours in an {@link ObjectIndex.Order}. */
  record Span(int from, int to) {}

  private record Bound(Evaluator test, boolean lower) {}

  private final int slot;
  private final List<Bound> bounds;

  /** Of the plans, it takes those that it {@link #covers}. */
  Bounds(int slot, Stream<Plan> plans) {
    this.slot = slot;
    bounds =
        plans
            .filter(plan -> covers(slot, plan))
            .flatMap(plan -> conjuncts(((Plan.Filter) plan).condition()))
            .map(
                test ->
                    new Bound(
                        Evaluator.compile(test), requireNonNull(VariableLimit.of(test)).lower()))
            .toList();
  }

  /** Whether a plan is a filter of nothing but limits on a variable. */
  static boolean covers(int slot, Plan plan) {
    return plan instanceof Plan.Filter(var condition)
        && condition.isDeterministic()
        && conjuncts(condition)
            .map(VariableLimit::of)
            .allMatch(limit -> limit != null && limit.slot() == slot);
  }

  private static Stream<Expression> conjuncts(Expression condition) {
    return condition instanceof Expression.Call(var function, var arguments)
            && function.equals("&&")
        ? arguments.stream()
        : Stream.of(condition);
  }

  boolean isEmpty() {
    return bounds.isEmpty();
  }

  /** The objects that pass, in an order that is searchable. The filters themselves judge. */
  Span within(Run run, ObjectIndex index, ObjectIndex.Order order) {
    int[][] columns = new int[slot + 1][];
    columns[slot] = index.objects;
    int from = 0;
    int to = index.objects.length;
    for (Bound bound : bounds) {
      int low = from;
      for (int high = to; low < high; ) {
        int middle = (low + high) >>> 1;
        if (bound.test.test(run, columns, order.places()[middle]) == bound.lower) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      from = bound.lower ? low : from;
      to = bound.lower ? to : low;
    }
    return new Span(from, to);
  }
}
