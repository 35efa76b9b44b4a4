package dev.hindsight.query.plan;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.operators.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Takes ORDER BY with LIMIT down through DISTINCT and GROUP BY, as a {@link Plan.Cutoff} on the
 * rows below them. A sort of plain rows makes its own. Either kind may have one in its first
 * fragment too.
 *
 * <pre>
 * limit 20                           limit 20
 *   order by desc(?t)                  order by desc(?t)
 *     group by ?r ?t          =>         group by ?r ?t
 *       rows                               cutoff at 20 of (?r ?t) by desc(?t)
 *                                            rows
 * </pre>
 */
final class Cutoffs {
  /** In blind rows. A fragment with fewer is not worth running twice. */
  private static final double LEAST_ROWS_IN_STORE = 64;

  /** With no identity, each row counts. */
  private record Wanted(Algebra.SortKey key, Slots identity, int needed) {}

  private final int blindRows;

  private final PlanBuilder builder;

  /** By the number of the block whose rows it is on. */
  private final Map<Integer, Wanted> wanted = new HashMap<>();

  Cutoffs(PlanBuilder builder, int blindRows) {
    this.blindRows = blindRows;
    this.builder = builder;
  }

  boolean isOn(Block block) {
    return wanted.containsKey(block.id());
  }

  /** The plan of a subquery's body, under its cutoff if it has one. */
  Plan around(Operation.Subquery subquery, Plan rows) {
    Wanted own = wanted.get(subquery.body().id());
    if (own == null
        || own.identity.isEmpty()
        || !subquery.substituted().isEmpty()
        || !builder.runsAtThirdLevel()) {
      return rows;
    }
    builder.noted(own.key.value());
    return new Plan.Cutoff(rows, own.key, own.identity.toArray(), own.needed, false);
  }

  /**
   * Whether a block's first fragment sends only its best rows. It may if it can run twice and each
   * of them gives a row of the block, and it pays if they are few among many.
   */
  boolean isInStore(Block block, Part part) {
    Wanted own = wanted.get(block.id());
    if (own == null
        || part.site() == null
        || !part.before().unit()
        || !builder.mayShipThirdLevel()
        || !part.moves().stream().allMatch(move -> block.item(move).repeatable())) {
      return false;
    }
    Choices.Move last = part.moves().getLast();
    Slots certain = certainAfter(block, part);
    return (blindRows == 0
            || last.rows() * last.fanOut()
                >= Math.max(LEAST_ROWS_IN_STORE * blindRows, 4.0 * own.needed))
        && certain.containsAll(Slots.of(own.key.value().slots().boxed().toList()))
        && (own.identity.isEmpty() || own.identity.meets(certain))
        && keepsEveryRow(block, part);
  }

  /**
   * What cuts off the rows of such a fragment, which hold some variables. Every row that it is
   * given counts towards the threshold, so nothing after it may drop one.
   */
  UnaryOperator<Plan> inStore(Block block, Part part, Slots held) {
    Wanted own = requireNonNull(wanted.get(block.id()));
    builder.noted(own.key.value());
    Slots identity = (own.identity.isEmpty() ? held : own.identity).and(certainAfter(block, part));
    return rows -> new Plan.Cutoff(rows, own.key, identity.toArray(), own.needed, true);
  }

  private static Slots certainAfter(Block block, Part part) {
    return part.moves().stream()
        .map(move -> block.item(move).variables().certain())
        .reduce(Slots.NONE, Slots::plus);
  }

  /**
   * Whether all the rest of a block is OPTIONALs, and BINDs of variables that nothing else binds.
   */
  private static boolean keepsEveryRow(Block block, Part first) {
    Slots sent = Slots.of(first.moves().stream().map(Choices.Move::position).toList());
    Slots bound = Slots.NONE;
    for (int position : sent.toArray()) {
      bound = bound.plus(block.items().get(position).variables().possible());
    }
    for (int position = 0; position < block.items().size(); position++) {
      Item item = block.items().get(position);
      if (!sent.has(position)
          && !(item.operation() instanceof Operation.Extension)
          && !(item.operation() instanceof Operation.Assign(int slot, _) && !bound.has(slot))) {
        return false;
      }
      bound = bound.plus(item.variables().possible());
    }
    return true;
  }

  /** Hears of a subquery before anything inside it is planned. */
  void note(Operation.Subquery subquery) {
    long needed = Long.MAX_VALUE;
    Slots distinct = null;
    List<Algebra.SortKey> keys = List.of();
    for (Algebra modifier : subquery.modifiers()) {
      boolean isOutermost = distinct == null && keys.isEmpty() && needed == Long.MAX_VALUE;
      if (modifier instanceof Algebra.Window && isOutermost) {
        needed = SubqueryModifiers.below(modifier, RowDemand.all(Slots.NONE, false)).rows();
      } else if (modifier instanceof Algebra.Distinct(Algebra.Project(_, var slots))
          && distinct == null) {
        distinct = Slots.of(slots);
      } else if (modifier instanceof Algebra.Order order) {
        keys = order.keys();
      } else if (!(modifier instanceof Algebra.Project)) {
        return;
      }
    }
    if (!subquery.substituted().isEmpty() || !Plan.Cutoff.suits(keys, needed)) {
      return;
    }
    if (!noteGroups(subquery.body(), keys.getFirst(), distinct, (int) needed)
        && (distinct == null || !distinct.isEmpty())) {
      Slots identity = distinct == null ? Slots.NONE : distinct;
      wanted.put(subquery.body().id(), new Wanted(keys.getFirst(), identity, (int) needed));
    }
  }

  /**
   * Says whether the sorted rows are groups, none of which is dropped, and takes the order there.
   */
  private boolean noteGroups(
      Block sorted, Algebra.SortKey key, @Nullable Slots distinct, int needed) {
    if (sorted.items().isEmpty()
        || !(sorted.items().getFirst().operation() instanceof Operation.Subquery inner)
        || inner.original() != null) {
      return false;
    }
    Slots bound = sorted.items().getFirst().variables().possible();
    Expression value = key.value();
    for (Item item : sorted.items().subList(1, sorted.items().size()).reversed()) {
      // Binding a variable again may drop rows.
      if (!(item.operation() instanceof Operation.Assign(int slot, var assigned))
          || bound.has(slot)) {
        return false;
      }
      bound = bound.with(slot);
      value = value.equals(new Operand.Variable(slot)) ? assigned : value;
    }
    Slots identity;
    Expression ofRows = null;
    List<Algebra> modifiers =
        inner.modifiers().stream().filter(it -> !(it instanceof Algebra.Project)).toList();
    switch (modifiers.size() == 1 ? modifiers.getFirst() : null) {
      case Algebra.Distinct(Algebra.Project(_, var slots)) -> identity = Slots.of(slots);
      case Algebra.Group group -> {
        identity = Slots.of(group.keys());
        ofRows = extremeOf(group, value, key.descending());
      }
      case null, default -> {
        return false;
      }
    }
    boolean isOfKeys =
        value.isDeterministic() && identity.containsAll(Slots.of(value.slots().boxed().toList()));
    Expression sortedBy = isOfKeys ? value : ofRows;
    if (sortedBy == null
        || identity.isEmpty()
        || (distinct != null && !distinct.containsAll(identity))) {
      return false;
    }
    Algebra.SortKey below = new Algebra.SortKey(sortedBy, key.descending());
    if (Plan.Cutoff.suits(List.of(below), needed)) {
      wanted.put(inner.body().id(), new Wanted(below, identity, needed));
    }
    return true;
  }

  /**
   * The argument of an aggregate that gives the first value in the order, if that is the value and
   * the only aggregate. A group's other rows then count for nothing.
   */
  private static @Nullable Expression extremeOf(
      Algebra.Group group, Expression value, boolean descending) {
    if (group.aggregates().size() != 1) {
      return null;
    }
    Aggregate only = group.aggregates().getFirst();
    return value.equals(new Operand.Variable(only.slot()))
            && only.kind() == (descending ? Aggregate.Kind.MAX : Aggregate.Kind.MIN)
        ? only.arguments().getFirst()
        : null;
  }
}
