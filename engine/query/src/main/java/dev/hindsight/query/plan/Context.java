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
    @Nullable Operand graph, Slots substituted, Slots nodes, boolean existence, boolean alone) {
  static final Context TOP = new Context(null, Slots.NONE, Slots.NONE, false, true);

  Context knowing(Slots more) {
    return new Context(graph, substituted, nodes.plus(more), existence, alone);
  }

  Context inGraph(Operand name) {
    return new Context(name, substituted, substituted, existence, alone);
  }

  /** For what runs on its own, and sees no more than these of the substituted variables. */
  Context apart(Slots seen) {
    return new Context(graph, seen, seen, false, true);
  }

  /** For what runs on the rows of something else. */
  Context following() {
    return new Context(graph, substituted, nodes, existence, false);
  }

  /** For where each repeat of a solution matters. */
  Context counting() {
    return new Context(graph, substituted, nodes, false, alone);
  }

  /**
   * For the right side of an OPTIONAL. A later pattern rejects a term that is not in the graph, but
   * that is not the same as the OPTIONAL having no match, unless the left side has bound it.
   */
  Context extending(Variables left) {
    Slots known = nodes.and(left.certain()).plus(left.nodes()).plus(substituted);
    return new Context(graph, substituted, known, existence, false);
  }

  /** For a group that is not joined to the patterns around it while it runs. */
  Context unjoined() {
    return new Context(graph, substituted, substituted, existence, false);
  }

  /** A substituted value stands like a constant, so a path need not find it in the graph. */
  Context substituting(Slots more, boolean onlyTested) {
    return new Context(graph, substituted.plus(more), substituted.plus(more), onlyTested, true);
  }
}
