package dev.hindsight.views;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Volatility;
import java.util.List;
import java.util.Set;

/**
 * A part of a shape that a table can stand in for: a group, or the input of an order that only the
 * first rows are taken from.
 *
 * @param top the group, or the order
 * @param above the operators over it, from the nearest on
 */
record Subquery(Algebra top, List<Algebra> above) {
  /** The outermost ones within some algebra. An order over a group is left to the query. */
  static List<Subquery> in(Algebra algebra, List<Algebra> above) {
    if (algebra instanceof Algebra.Group) {
      return List.of(new Subquery(algebra, above));
    }
    if (algebra instanceof Algebra.Graph || runsForEachRow(algebra)) {
      return List.of();
    }
    Subquery here = new Subquery(algebra, above);
    List<Subquery> inner = here.inner();
    return inner.isEmpty() && algebra instanceof Algebra.Order && here.rowsNeeded() > 0
        ? List.of(here)
        : inner;
  }

  List<Subquery> inner() {
    List<Algebra> deeper = Rewriting.joined(List.of(top), above);
    return top.operands().stream().flatMap(operand -> in(operand, deeper).stream()).toList();
  }

  Algebra body() {
    return top.operands().getFirst();
  }

  /** Of an order: whether DISTINCT lies between it and its window. */
  boolean isDistinct() {
    return above.size() > 1 && above.get(1) instanceof Algebra.Distinct;
  }

  /** Of an order: see {@link Ranking#rowsNeededBy}. */
  int rowsNeeded() {
    int at = isDistinct() ? 2 : 1;
    return at < above.size() && above.get(at) instanceof Algebra.Window window
        ? Ranking.rowsNeededBy(window)
        : 0;
  }

  /** Of an order: the selected variables, in the order in which they break its ties. */
  List<Integer> selected(List<Integer> outputs) {
    List<Integer> slots = ((Algebra.Project) above.getFirst()).slots();
    boolean isOutermost = above.stream().skip(1).noneMatch(Algebra.Project.class::isInstance);
    return isOutermost && Set.copyOf(slots).equals(Set.copyOf(outputs))
        ? outputs.stream().distinct().toList()
        : slots;
  }

  /** Whether its rows follow from the data alone, each from the solutions near one anchor. */
  boolean mayBeKept() {
    // The top may sample, since any of a group's values will do for as long as the group has it.
    Volatility volatility = new Volatility();
    return volatility.isRepeatable(body())
        && top.expressions().stream().allMatch(volatility::isRepeatable)
        && top.parts()
            .allMatch(
                part ->
                    !runsForEachRow(part)
                        && !(part instanceof Algebra.Graph graph && !graph.input().matchesTriple())
                        && !(part instanceof Algebra.Group group
                            && group.aggregates().stream().anyMatch(Subquery::needsItsRows)));
  }

  /** What it reads depends on the rows around it, so no anchor bounds what a write can change. */
  private static boolean runsForEachRow(Algebra part) {
    return part instanceof Algebra.Lateral
        || part instanceof Algebra.ForEach
        || part instanceof Algebra.PathSearch;
  }

  private static boolean needsItsRows(Aggregate aggregate) {
    return aggregate.kind() == Aggregate.Kind.GROUP_CONCAT
        || (aggregate.star() && aggregate.distinct());
  }
}
