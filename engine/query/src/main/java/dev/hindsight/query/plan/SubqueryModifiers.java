package dev.hindsight.query.plan;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.operators.Operators;
import dev.hindsight.operators.Plan;
import java.util.List;
import java.util.stream.Stream;

/** What a subquery's modifiers ask of the rows below them. */
final class SubqueryModifiers {
  private static final long MAX_ROWS_HELD_IN_SHARD = 100_000;

  private SubqueryModifiers() {}

  static List<Expression> expressions(Algebra modifier) {
    return modifier.expressions();
  }

  /** Whether they hold every row that they give, and no LIMIT bounds those. Only gateways spill. */
  static boolean mayNeedDisk(List<Algebra> modifiers) {
    for (Algebra modifier : modifiers) {
      if (modifier instanceof Algebra.Window(_, long offset, long limit)
          && Math.max(offset, limit) <= MAX_ROWS_HELD_IN_SHARD) {
        return false;
      }
      if (modifier instanceof Algebra.Distinct || modifier instanceof Algebra.Order) {
        return true;
      }
    }
    return false;
  }

  /**
   * Modifiers that drop repeats before they sort, if the sort reads only what is selected. It then
   * has fewer rows, and a LIMIT reaches it.
   */
  static List<Algebra> distinctFirst(List<Algebra> modifiers) {
    int at = modifiers.size() - 3;
    if (at < 0
        || !(modifiers.get(at) instanceof Algebra.Distinct distinct)
        || !(modifiers.get(at + 1) instanceof Algebra.Project project)
        || !(modifiers.get(at + 2) instanceof Algebra.Order order)
        || !Slots.of(project.slots())
            .containsAll(new Variables.Analysis().mentioned(order.expressions()))) {
      return modifiers;
    }
    return Stream.concat(
            modifiers.subList(0, at).stream(), Stream.of(project, order, distinct, project))
        .toList();
  }

  /** The demand on a modifier's input, given that on its output. */
  static RowDemand below(Algebra modifier, RowDemand above) {
    Slots read = new Variables.Analysis().mentioned(expressions(modifier));
    return switch (modifier) {
      case Algebra.Window(_, long offset, long limit) ->
          new RowDemand(
              above.live(),
              offset == 0 && limit == 1,
              limit > Long.MAX_VALUE - offset ? Long.MAX_VALUE : offset + limit,
              above.forgets());
      case Algebra.Distinct(Algebra.Project(_, var slots)) ->
          new RowDemand(Slots.of(slots), true, above.rows(), above.forgets());
      case Algebra.Project(_, var slots) ->
          new RowDemand(
              above.live().and(Slots.of(slots)), above.distinct(), above.rows(), above.forgets());
      case Algebra.Order _ ->
          new RowDemand(above.live().plus(read), above.distinct(), Long.MAX_VALUE, above.forgets());
      case Algebra.Group(_, var keys, var aggregates) -> {
        boolean distinct = aggregates.stream().allMatch(Aggregate::ignoresRepeats);
        yield new RowDemand(
            Slots.of(keys).plus(read),
            distinct,
            Long.MAX_VALUE,
            above.forgets(),
            !distinct && aggregates.stream().allMatch(Aggregate::takesCounts),
            aggregates.stream()
                .map(
                    each ->
                        Slots.of(keys).plus(new Variables.Analysis().mentioned(each.arguments())))
                .distinct()
                .toList());
      }
      default -> throw new IllegalArgumentException("not a modifier: " + modifier);
    };
  }

  /** The plan of a modifier. It makes at least the first {@code needed} rows. */
  static Plan apply(Algebra modifier, Plan input, long needed) {
    return switch (modifier) {
      case Algebra.Window(_, long offset, long limit) -> new Plan.Window(input, offset, limit);
      case Algebra.Distinct(Algebra.Project(_, var slots)) ->
          new Plan.Distinct(input, Slots.of(slots).toArray());
      case Algebra.Order(_, var keys) -> new Plan.Order(input, keys, needed);
      case Algebra.Group(_, var keys, var aggregates) ->
          new Plan.Group(input, Slots.of(keys).toArray(), aggregates);
      default -> input;
    };
  }

  /**
   * A modifier's plan for where the rows' reader holds no terms. A modifier that holds rows may
   * spill.
   */
  static Plan spilling(Plan modifier) {
    return modifier instanceof Plan.Group
            || modifier instanceof Plan.Order
            || modifier instanceof Plan.Distinct
        ? new Plan.External(Operators.spilling(modifier))
        : modifier;
  }
}
