package dev.hindsight.query.plan;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.core.Release;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.WeighOperator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has a store send equal rows once, with their number, where the reader takes counted rows. The
 * store groups them, and the gateway makes each group's size the count of its row.
 *
 * @param weightSlot where a group's size travels
 * @param countSlot where rows have their counts, in the store and in the gateway
 */
record CountedPages(int weightSlot, int countSlot) {
  /** A replica cannot spill, so more rows are sent as they come. */
  private static final double MOST_ROWS = 2_000_000;

  /** Null unless a fragment that has no repeats across stores may well give equal rows. */
  static @Nullable CountedPages of(
      PlanBuilder builder,
      Sources sources,
      Block block,
      Part part,
      RowDemand demand,
      int leastRows) {
    if (!demand.counted() || sources.catalog().level() < Release.THIRD_LEVEL) {
      return null;
    }
    Slots unread = Slots.NONE;
    double rows = part.rows();
    for (Choices.Move move : part.moves()) {
      unread = unread.plus(block.item(move).variables().possible());
    }
    return demand.live().plus(part.before().possible()).containsAll(unread)
            || rows < leastRows
            || rows > MOST_ROWS
        ? null
        : new CountedPages(builder.freshSlot(), builder.merges().countSlot(demand));
  }

  /** The slot that numbers the keys is grouped by too, so a shard with no rows makes no group. */
  Plan inShard(Plan rows, Slots outputs, int keyNumberSlot) {
    Aggregate size = new Aggregate(weightSlot, Aggregate.Kind.COUNT, false, true, List.of(), "");
    return new Plan.Group(rows, outputs.with(keyNumberSlot).toArray(), List.of(size), countSlot);
  }

  Plan atGateway(Plan sent) {
    return new Plan.Sequence(
        List.of(
            Plan.Stage.uncounted(sent),
            Plan.Stage.uncounted(new Plan.External(new WeighOperator(weightSlot, countSlot)))));
  }
}
