package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import org.jspecify.annotations.Nullable;

/**
 * What holds where a piece of algebra stands.
 *
 * @param graph null for the default graph
 * @param substituted variables of an enclosing EXISTS or LATERAL, which are visible everywhere
 * @param nodes variables that hold terms of the active graph in every row that counts
 * @param existence whether it only matters that there is a solution, not how many or in what order
 * @param alone whether nothing has been joined before it, so that it makes each solution once
 */
record Context(
    @Nullable Operand graph,
    Slots substituted,
    Slots nodes,
    boolean existence,
    boolean alone,
    Subqueries subqueries) {
  static final Context TOP =
      new Context(null, Slots.NONE, Slots.NONE, false, true, Subqueries.MERGED);

  /** How far a subquery must stay one of its own. Each holds in all that lies within. */
  enum Subqueries {
    /** It may be merged with what is around it. */
    MERGED,
    /** It is in a LATERAL, and must run once for each set of the values that it selects. */
    KEPT,
    /** It is also planned more than once, and all of its copies must give the same solutions. */
    SHARED,
    /** One row may pass several copies, so they must share the draws of their groups too. */
    SHARED_BY_ROW
  }

  Context keeping(Subqueries least) {
    Subqueries stricter = least.compareTo(subqueries) > 0 ? least : subqueries;
    return new Context(graph, substituted, nodes, existence, alone, stricter);
  }

  boolean keepsSubqueries() {
    return subqueries != Subqueries.MERGED;
  }

  boolean isCopy() {
    return subqueries.compareTo(Subqueries.SHARED) >= 0;
  }

  boolean copiesRows() {
    return subqueries == Subqueries.SHARED_BY_ROW;
  }

  Context knowing(Slots more) {
    return new Context(graph, substituted, nodes.plus(more), existence, alone, subqueries);
  }

  Context inGraph(Operand name) {
    return new Context(name, substituted, substituted, existence, alone, subqueries);
  }

  /** For what runs on its own, and sees no more than these of the substituted variables. */
  Context apart(Slots seen) {
    return new Context(graph, seen, seen, false, true, subqueries);
  }

  /** For what runs on the rows of something else. */
  Context following() {
    return new Context(graph, substituted, nodes, existence, false, subqueries);
  }

  /** For where each repeat of a solution matters. */
  Context counting() {
    return new Context(graph, substituted, nodes, false, alone, subqueries);
  }

  /**
   * For the right side of an OPTIONAL. A later pattern rejects a term that is not in the graph, but
   * that is not the same as the OPTIONAL having no match, unless the left side has bound it.
   */
  Context extending(Variables left) {
    Slots known = nodes.and(left.certain()).plus(left.nodes()).plus(substituted);
    return new Context(graph, substituted, known, existence, false, subqueries);
  }

  /** For a group that is not joined to the patterns around it while it runs. */
  Context unjoined() {
    return new Context(graph, substituted, substituted, existence, false, subqueries);
  }

  /** A substituted value stands like a constant, so a path need not find it in the graph. */
  Context substituting(Slots more, boolean onlyTested) {
    return new Context(
        graph, substituted.plus(more), substituted.plus(more), onlyTested, true, subqueries);
  }
}
