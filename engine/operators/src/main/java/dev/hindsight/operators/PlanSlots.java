package dev.hindsight.operators;

import dev.hindsight.algebra.Expression;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out how wide the batches of a plan must be. */
public final class PlanSlots {
  private int highest = -1;

  private PlanSlots() {}

  /** The highest slot that a plan for a replica uses, or that is among some others. */
  public static int highest(Plan plan, int[]... others) {
    PlanSlots slots = new PlanSlots().in(plan);
    Arrays.stream(others).forEach(slots::of);
    return slots.highest;
  }

  private PlanSlots in(@Nullable Plan plan) {
    return switch (plan) {
      case null -> this;
      case Plan.Match match -> of(match.places());
      case Plan.Count(var pattern, int slot) -> in(pattern).of(slot);
      case Plan.Sample sample -> in(sample.pattern()).of(sample.weight());
      case Plan.Sequence(var stages) -> {
        stages.forEach(stage -> in(stage.plan()).of(stage.dead()));
        yield this;
      }
      case Plan.Conjunction join -> {
        join.members().forEach(it -> in(it.plan()).of(it.mentions()).of(it.binds()).of(it.needs()));
        Plan.Merging merging = join.merging();
        if (merging != null) {
          merging.readers().forEach(this::of);
          counts(merging.countSlot());
        }
        yield of(join.given()).of(join.kept());
      }
      case Plan.Pipeline pipeline -> in(pipeline.stages());
      case Plan.Filter(var condition) -> of(List.of(condition));
      case Plan.Membership test -> of(List.of(test.term()));
      case Plan.Bind(int slot, var value) -> of(slot).of(List.of(value));
      case Plan.LeftJoin(var right, int origin) -> in(right).of(origin);
      case Plan.Exists(var pattern, int origin, int mark) -> in(pattern).of(origin, mark);
      case Plan.Union(var branches) -> {
        branches.forEach(this::in);
        yield this;
      }
      case Plan.Values values -> of(values.slots());
      case Plan.HashJoin(var right, var slots) -> in(right).of(slots);
      case Plan.ValueJoin join ->
          in(join.right())
              .in(join.lookUp())
              .of(join.shared())
              .of(join.slots())
              .of(join.leftKeys())
              .of(join.rightKeys())
              .of(join.spare());
      case Plan.Minus(var right, var slots) -> in(right).of(slots);
      case Plan.Closure path ->
          in(path.step())
              .in(path.stepBack())
              .of(path.start(), path.end(), path.from(), path.to())
              .of(path.carried());
      case Plan.Reaches(var path, var goal) -> in(path).in(goal);
      case Plan.PathCount count -> in(count.path()).counts(count.countSlot());
      case Plan.Edges edges -> in(edges.step()).of(edges.from(), edges.to());
      case Plan.ForEach each -> in(each.body()).of(each.slot());
      case Plan.Correlated(var body, var keys, var slots) -> in(body).of(keys).of(slots);
      case Plan.Seeded(var body, var keys, var slots) -> in(body).of(keys).of(slots);
      case Plan.Group group -> {
        group.aggregates().forEach(each -> of(each.slot()).of(each.arguments()));
        yield in(group.input()).of(group.keys()).counts(group.countSlot());
      }
      case Plan.Order order -> {
        order.keys().forEach(key -> of(List.of(key.value())));
        yield in(order.input());
      }
      case Plan.Distinct(var input, var slots) -> in(input).of(slots);
      case Plan.Cutoff cutoff ->
          in(cutoff.input()).of(List.of(cutoff.key().value())).of(cutoff.identity());
      case Plan.Window window -> in(window.input());
      case Plan.External _ ->
          throw new IllegalArgumentException("only a gateway can run this plan");
    };
  }

  private PlanSlots counts(int first) {
    return of(first, first + Plan.Merging.SLOTS - 1);
  }

  private PlanSlots of(List<? extends Expression> values) {
    return of(values.stream().flatMapToInt(Expression::slots).toArray());
  }

  private PlanSlots of(int... slots) {
    highest = Arrays.stream(slots).reduce(highest, Math::max);
    return this;
  }
}
