package dev.hindsight.query.plan;

import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Operators;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.WeighOperator;
import org.jspecify.annotations.Nullable;

/**
 * Plans a fragment whose stores merge the rows of different keys, since nothing reads those keys
 * afterwards. It needs cluster level 3, and counted rows must come from one store each.
 */
final class MergedKeys {
  /** In blind rows: from so many expected rows on, even a few keys are worth merging. */
  private static final double MANY_ROWS = 20;

  /** In blind rows: the keys that are worth merging then, and those that are otherwise. */
  private static final double FEW_KEYS = 0.1;

  private static final double MANY_KEYS = 2;

  private MergedKeys() {}

  /** The part's keys that nothing reads afterwards, if their rows may be merged. */
  static Slots unread(Block block, Part part, RowDemand demand) {
    Choices.Move first = part.moves().getFirst();
    Slots keys = Optimizer.keys(block.item(first), first.method(), part.before().possible());
    return demand.allowsMerging()
            && block.item(first).operation() instanceof Pattern
            && part.before().certain().containsAll(keys)
            && !block.isHuge()
        ? keys.minus(demand.live())
        : Slots.NONE;
  }

  /** The slots whose numbers go with the keys: that of a row's group, and those of its count. */
  static int[] numbers(int groupSlot, int countSlot) {
    return countSlot == Plan.Group.UNCOUNTED
        ? new int[] {groupSlot}
        : new int[] {groupSlot, countSlot, countSlot + 1};
  }

  static Leaves.Merging of(
      Part part, Slots unread, @Nullable CountedPages counts, Plan plain, int blindRows) {
    double leastKeys = blindRows * (part.rows() >= MANY_ROWS * blindRows ? FEW_KEYS : MANY_KEYS);
    Operator arrival =
        counts == null
            ? (_, merged, sink) -> sink.accept(merged)
            : new WeighOperator(counts.weightSlot(), counts.countSlot());
    return new Leaves.Merging(unread.toArray(), arrival, Operators.compile(plain), (int) leastKeys);
  }
}
