package dev.hindsight.query.plan;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.operators.Plan;

/**
 * A sort under a LIMIT, or a grouping, that each shard does on a fragment's rows before it sends
 * them. The gateway sorts those again, or merges the {@link PartialAggregates}.
 *
 * @param needed how many rows of a sort are wanted
 * @param spareSlot a slot that nothing binds
 * @param countSlot where the rows that are grouped have their counts, as in a {@link Plan.Group}
 */
record Reduction(Algebra modifier, long needed, int spareSlot, int countSlot) {
  /** Under a longer LIMIT, shards do not sort. */
  static final long MAX_SORTED_ROWS = 10_000;

  boolean groups() {
    return modifier instanceof Algebra.Group;
  }

  /**
   * The plan in a shard, of rows that hold some variables. The slot that numbers the keys is
   * grouped by too, so a shard with no rows makes no group.
   */
  Plan inShard(Plan rows, Slots held, int keyNumberSlot) {
    return modifier instanceof Algebra.Group(_, var keys, var aggregates)
        ? new Plan.Group(
            rows, Slots.of(keys).and(held).with(keyNumberSlot).toArray(), aggregates, countSlot)
        : SubqueryModifiers.apply(modifier, rows, needed);
  }

  /** The reducing plan for rows that the gateway has joined in the shards' place. */
  Plan atGateway(Plan rows) {
    return modifier instanceof Algebra.Group(_, var keys, _)
        ? inShard(rows, Slots.of(keys), spareSlot)
        : rows;
  }

  /** What shards send, given what their rows hold. */
  Slots sent(Slots held) {
    return modifier instanceof Algebra.Group(_, var keys, var aggregates)
        ? Slots.of(keys).and(held).plus(Slots.of(aggregates.stream().map(Aggregate::slot).toList()))
        : held;
  }
}
