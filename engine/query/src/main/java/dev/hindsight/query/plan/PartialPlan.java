package dev.hindsight.query.plan;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A block planned up to some item.
 *
 * @param site the fragment that the next item could join
 * @param settledMicros the cost so far, without sending that fragment's rows back
 * @param sharing the fragment's keys for each row that came to it
 * @param cells the values that it sends back for each row
 * @param nested the plans of the last item's own blocks
 */
record PartialPlan(
    Block block,
    Slots placed,
    RowEstimate estimate,
    @Nullable Site site,
    double settledMicros,
    double sharing,
    int cells,
    @Nullable PartialPlan previous,
    Choices.@Nullable Move move,
    List<PartialPlan> nested) {
  static PartialPlan start(Block block, RowEstimate estimate) {
    return new PartialPlan(block, Slots.NONE, estimate, null, 0, 1, 0, null, null, List.of());
  }

  double micros() {
    return settledMicros + estimate.rows() * sharing * cells * Work.CELL_MICROS;
  }

  /** Writes the moves of this block, and of all inside it, by block number. */
  void collect(List<List<Choices.Move>> blocks) {
    List<Choices.Move> moves = new ArrayList<>();
    for (PartialPlan at = this; at != null && at.move != null; at = at.previous) {
      moves.add(at.move);
      at.nested.forEach(inner -> inner.collect(blocks));
    }
    blocks.set(block.id(), List.copyOf(moves.reversed()));
  }
}
