package dev.hindsight.query.plan;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Volatility;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * The keys that follow those of an ORDER BY: the selected variables, in turn. Rows that still tie
 * look the same, so every plan gives one sequence, and its pages fit together.
 */
final class TieBreaks {
  private TieBreaks() {}

  /**
   * A variable that may have other values in the next run comes last, to decide nothing if it can.
   */
  static List<Algebra.SortKey> of(List<Integer> selected, Algebra rows) {
    BitSet unsteady = new BitSet();
    collectUnsteady(rows, unsteady);
    return selected.stream()
        .sorted(Comparator.comparing(unsteady::get))
        .map(Algebra.SortKey::tieBreak)
        .toList();
  }

  private static void collectUnsteady(Algebra algebra, BitSet unsteady) {
    algebra.operands().forEach(operand -> collectUnsteady(operand, unsteady));
    if (algebra instanceof Algebra.Extend(_, int slot, var value) && varies(value, unsteady)) {
      unsteady.set(slot);
    } else if (algebra instanceof Algebra.Group group) {
      for (Aggregate aggregate : group.aggregates()) {
        if (aggregate.kind() == Aggregate.Kind.GROUP_CONCAT
            || aggregate.arguments().stream().anyMatch(value -> varies(value, unsteady))) {
          unsteady.set(aggregate.slot());
        }
      }
    }
  }

  private static boolean varies(Expression value, BitSet unsteady) {
    return new Volatility().draws(value) || value.slots().anyMatch(unsteady::get);
  }
}
