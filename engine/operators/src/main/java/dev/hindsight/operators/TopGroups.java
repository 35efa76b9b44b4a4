package dev.hindsight.operators;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.functions.Accumulator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * Picks the groups that may be among the first of an order by an aggregate, so that no other's
 * result becomes a term.
 */
record TopGroups(int aggregate, boolean descending, long needed) {
  /** Far more than the relative error of an {@link Accumulator#estimate}. */
  private static final double SLACK = 1e-9;

  /**
   * An order's input. If that is groups and only BINDs, the groups leave out what is not needed.
   */
  static Plan inputOf(Plan.Order order) {
    if (order.keys().isEmpty()
        || order.keys().getFirst().breaksTies()
        || !(order.input() instanceof Plan.Sequence(var stages))
        || stages.isEmpty()
        || !(stages.getFirst().plan() instanceof Plan.External(GroupOperator groups))) {
      return order.input();
    }
    Algebra.SortKey key = order.keys().getFirst();
    var value = key.value();
    BitSet bound = groups.slots();
    for (Plan.Stage stage : stages.subList(1, stages.size()).reversed()) {
      // Binding a slot again may drop rows.
      if (!(stage.plan() instanceof Plan.Bind bind) || bound.get(bind.slot())) {
        return order.input();
      }
      bound.set(bind.slot());
      value = value.equals(new Operand.Variable(bind.slot())) ? bind.value() : value;
    }
    int aggregate = value instanceof Operand.Variable(int slot) ? groups.aggregateIn(slot) : -1;
    if (aggregate < 0) {
      return order.input();
    }
    TopGroups top = new TopGroups(aggregate, key.descending(), order.needed());
    Plan.Stage first = stages.getFirst();
    List<Plan.Stage> all = new ArrayList<>(stages);
    all.set(
        0,
        new Plan.Stage(
            new Plan.External(groups.giving(top)), first.item(), first.dead(), first.anchor()));
    return new Plan.Sequence(all);
  }

  /** Their numbers, of so many. */
  int[] among(Run run, Accumulator[] accumulators, int groups) {
    Accumulator results = accumulators[aggregate];
    double sign = descending ? 1 : -1;
    PriorityQueue<Double> best = new PriorityQueue<>();
    double last = Double.NEGATIVE_INFINITY;
    for (int group = 0; group < groups; group++) {
      double own = sign * results.estimate(group);
      if (own > last) {
        best.add(own);
        last = best.size() < needed ? last : best.remove();
      }
      run.spend(1);
    }
    double least = last - SLACK * Math.abs(last);
    IntStream.Builder contenders = IntStream.builder();
    for (int group = 0; group < groups; group++) {
      if (!(sign * results.estimate(group) < least)) {
        contenders.add(group);
      }
    }
    return contenders.build().toArray();
  }
}
