package dev.hindsight.bench.heavy;

import dev.hindsight.bench.graph.Property;
import dev.hindsight.bench.shape.Shape.Repeat;
import java.util.List;

/**
 * A part of a group pattern. Variables and constants alike are numbered slots of a row, and a set
 * of slots is a {@code long} with a bit for each.
 */
sealed interface Element {
  /** The slots that it shares with the group around it. */
  long slots();

  static long slots(List<? extends Element> group) {
    return group.stream().mapToLong(Element::slots).reduce(0, (left, right) -> left | right);
  }

  /** A predicate, followed from subject to object or backwards. */
  record Hop(Property property, boolean forward) {}

  /** A triple pattern, or a path that takes any of the hops, once or repeatedly. */
  record Triple(int subject, List<Hop> hops, Repeat repeat, int object) implements Element {
    @Override
    public long slots() {
      return 1L << subject | 1L << object;
    }
  }

  record Filter(Expression condition) implements Element {
    @Override
    public long slots() {
      return condition.slots();
    }
  }

  record Bind(Expression value, int slot) implements Element {
    @Override
    public long slots() {
      return value.slots() | 1L << slot;
    }
  }

  record Optional(List<Element> group) implements Element {
    @Override
    public long slots() {
      return Element.slots(group);
    }
  }

  record Union(List<List<Element>> branches) implements Element {
    @Override
    public long slots() {
      return Element.slots(branches.stream().flatMap(List::stream).toList());
    }
  }

  /**
   * A query or a subquery.
   *
   * @param keys the slots of GROUP BY
   * @param afterGrouping HAVING, and the expressions of SELECT and ORDER BY
   * @param limit 0 for none
   */
  record Select(
      long columns,
      boolean distinct,
      List<Element> where,
      long keys,
      List<Aggregate> aggregates,
      List<Element> afterGrouping,
      List<SortKey> order,
      int limit)
      implements Element {
    @Override
    public long slots() {
      return columns;
    }

    boolean grouped() {
      return keys != 0 || !aggregates.isEmpty();
    }
  }

  record Aggregate(String function, boolean distinct, Expression argument, int slot) {
    boolean ignoresRepeats() {
      return distinct || function.equals("MIN") || function.equals("MAX");
    }
  }

  record SortKey(int slot, boolean descending) {}
}
