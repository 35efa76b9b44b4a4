package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.operators.Plan;
import java.util.BitSet;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Predicts where equal rows merge, and how many are left. They merge after a step at which a
 * variable is read for the last time, in a block whose reader counts repeats or ignores them.
 */
final class MergeEstimates {
  /** Fewer rows than this pass unmerged, so the plans of light queries owe nothing to merging. */
  private static final double LEAST_ROWS = 200;

  /** By block, the variables that its reader needs; null if its rows never merge. */
  private final @Nullable Slots[] kept;

  /** The blocks whose reader ignores repeats. */
  private final BitSet distinct = new BitSet();

  MergeEstimates(Block root, int blocks, List<Integer> outputs) {
    kept = new Slots[blocks];
    note(root, RowDemand.all(Slots.of(outputs), false));
  }

  /** Whether a block's reader lets its rows merge. */
  boolean allows(int block) {
    return kept[block] != null;
  }

  /**
   * Whether each store of a site merges its rows before it sends them. Counted rows that several
   * stores may repeat merge only when they are back.
   */
  boolean happenInStores(int block, Site site) {
    return distinct.get(block)
        || Long.bitCount(site.stores()) == 1
        || site.subjects() == Subjects.COLOCATED;
  }

  /**
   * The rows that are left of those which the last of some items gave.
   *
   * @param learnedShare corrects the share that the catalog expects to be left
   */
  RowEstimate after(
      Block block,
      Slots placed,
      Item last,
      RowEstimate before,
      RowEstimate given,
      DoubleUnaryOperator learnedShare) {
    Slots live = kept[block.id()];
    if (live == null || given.rows() < LEAST_ROWS) {
      return given;
    }
    for (int position = 0; position < block.items().size(); position++) {
      if (!placed.has(position)) {
        live = live.plus(block.items().get(position).variables().mentioned());
      }
    }
    if (live.containsAll(last.variables().mentioned().and(given.possible()))) {
      return given;
    }
    Slots read = live.and(given.possible());
    double rows = given.distinct(read);
    // A store counts a step's distinct keys, which are the merged rows only if that is all they
    // have.
    if (read.size() == 1) {
      rows = given.rows() * Math.min(1, learnedShare.applyAsDouble(rows / given.rows()));
    }
    boolean extendsRows = live.meets(given.possible().minus(before.possible()));
    return given.withRows(extendsRows ? rows : Math.min(rows, before.rows()));
  }

  private void note(Block block, RowDemand demand) {
    if (demand.allowsMerging()
        && !block.draws()
        && block.items().size() <= Plan.Conjunction.MAX_MEMBERS) {
      kept[block.id()] = demand.live();
      distinct.set(block.id(), demand.distinct());
    }
    Slots once = Slots.NONE;
    Slots live = demand.live();
    for (Item item : block.items()) {
      live = live.plus(once.and(item.variables().mentioned()));
      once = once.plus(item.variables().mentioned());
    }
    for (Item item : block.items()) {
      RowDemand inner = RowDemand.all(live, false);
      if (item.operation() instanceof Operation.Union) {
        inner = demand.ofAll(live);
      } else if (item.operation() instanceof Operation.Subquery subquery) {
        inner = RowDemand.all(live.and(item.variables().possible()), demand.distinct());
        for (Algebra modifier : subquery.modifiers()) {
          inner = SubqueryModifiers.below(modifier, inner);
        }
      }
      for (Block own : item.operation().blocks()) {
        note(own, inner);
      }
    }
  }
}
