package dev.hindsight.query.plan;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Aggregate.Kind;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A group's aggregates, divided into those that shards compute on one step's rows and those that
 * merge them. A sum is exact until it is merged, so no plan changes how it is rounded.
 *
 * @param early those that shards compute in part
 * @param late those that ignore repeats and are left to the gateway
 */
record PartialAggregates(List<Aggregate> early, List<Aggregate> late) {
  private static final Operand ZERO = new Operand.Constant(Term.integer(0));

  /** The aggregates of shards, those that merge them, and the means that follow from those. */
  record Stages(List<Aggregate> inShards, List<Aggregate> merging, List<Plan.Stage> means) {}

  /**
   * Null if an aggregate can be neither.
   *
   * @param settled the variables whose values no later step changes
   * @param subject the one whose values each lie in only one shard, if there is one
   * @param isThirdLevel whether shards know partial sums
   */
  static @Nullable PartialAggregates of(
      List<Aggregate> aggregates, Slots settled, @Nullable Operand subject, boolean isThirdLevel) {
    PartialAggregates split = new PartialAggregates(new ArrayList<>(), new ArrayList<>());
    for (Aggregate each : aggregates) {
      boolean merges =
          each.distinct()
              ? isThirdLevel && countsDistinct(each, subject)
              : each.takesCounts() && (isThirdLevel || !each.adds());
      if (merges
          && settled.containsAll(read(List.of(each)))
          && each.arguments().stream().allMatch(Expression::isDeterministic)) {
        split.early.add(each);
      } else if (each.ignoresRepeats() && isThirdLevel) {
        split.late.add(each);
      } else {
        return null;
      }
    }
    return split;
  }

  private static boolean countsDistinct(Aggregate aggregate, @Nullable Operand subject) {
    return aggregate.kind() == Kind.COUNT
        && !aggregate.star()
        && subject instanceof Operand.Variable
        && aggregate.arguments().equals(List.of(subject));
  }

  static Slots read(List<Aggregate> aggregates) {
    return new Variables.Analysis()
        .mentioned(aggregates.stream().flatMap(each -> each.arguments().stream()).toList());
  }

  boolean countsDistinct() {
    return early.stream().anyMatch(Aggregate::distinct);
  }

  /** These with their counts of distinct subjects left to the gateway. */
  PartialAggregates withoutDistinct() {
    List<Aggregate> others = new ArrayList<>(late);
    early.stream().filter(Aggregate::distinct).forEach(others::add);
    return new PartialAggregates(early.stream().filter(each -> !each.distinct()).toList(), others);
  }

  Stages stages(IntSupplier freshSlots) {
    Stages stages = new Stages(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Aggregate each : early) {
      if (each.kind() == Kind.AVG) {
        int sum = freshSlots.getAsInt();
        int count = freshSlots.getAsInt();
        stages.inShards.add(partialSum(sum, each));
        stages.inShards.add(new Aggregate(count, Kind.COUNT, false, true, List.of(), ""));
        stages.means.add(
            Plan.Stage.uncounted(new Plan.Bind(each.slot(), mean(sum, count)), sum, count));
      } else {
        stages.inShards.add(each.kind() == Kind.SUM ? partialSum(each.slot(), each) : each);
      }
    }
    stages.inShards.forEach(part -> stages.merging.add(merging(part)));
    return stages;
  }

  private static Aggregate partialSum(int slot, Aggregate of) {
    return new Aggregate(slot, Kind.PARTIAL_SUM, false, false, of.arguments(), "");
  }

  private static Expression mean(int sumSlot, int countSlot) {
    Operand count = new Operand.Variable(countSlot);
    return new Expression.Call(
        "if",
        List.of(
            new Expression.Call("=", List.of(count, ZERO)),
            ZERO,
            new Expression.Call("/", List.of(new Operand.Variable(sumSlot), count))));
  }

  private static Aggregate merging(Aggregate part) {
    return of(
        switch (part.kind()) {
          case COUNT -> Kind.SUM;
          case PARTIAL_SUM -> Kind.SUM_OF_PARTS;
          default -> part.kind();
        },
        part);
  }

  /** An aggregate of the values that another has left in its slot. */
  static Aggregate of(Kind kind, Aggregate part) {
    return new Aggregate(
        part.slot(), kind, false, false, List.of(new Operand.Variable(part.slot())), "");
  }
}
