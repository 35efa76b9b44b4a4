package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import org.jspecify.annotations.Nullable;

/**
 * What holds where a piece of algebra stands.
 *
 * @param graph null for the default graph
 * @param substituted variables of an enclosing EXISTS, which are visible everywhere
 * @param nodes variables known to hold terms of the active graph
 * @param existence whether it only matters that there is a solution, not how many or in what order
 */
record Context(@Nullable Operand graph, Slots substituted, Slots nodes, boolean existence) {
  static final Context TOP = new Context(null, Slots.NONE, Slots.NONE, false);

  Context knowing(Slots more) {
    return new Context(graph, substituted, nodes.plus(more), existence);
  }

  Context inGraph(Operand name) {
    return new Context(name, substituted, substituted, existence);
  }

  /** For what runs on its own, and sees no more than these of the substituted variables. */
  Context apart(Slots seen) {
    return new Context(graph, seen, seen, false);
  }

  /** For a group that is not joined to the patterns around it while it runs. */
  Context unjoined() {
    return new Context(graph, substituted, substituted, existence);
  }

  /** A substituted value stands like a constant, so a path need not find it in the graph. */
  Context substituting(Slots more) {
    return new Context(graph, substituted.plus(more), substituted.plus(more), true);
  }
}
