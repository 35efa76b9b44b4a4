package dev.hindsight.query.plan;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.operators.Plan;
import java.util.List;

/**
 * A sort under a LIMIT, or a grouping, done first in each shard and then again on what they send.
 * It applies where a subquery's whole body is one fragment.
 *
 * @param needed how many rows of a sort are wanted
 * @param spareSlot a slot that nothing binds
 */
record Reduction(Algebra modifier, long needed, int spareSlot) {
  /** Under a longer LIMIT, shards do not sort. */
  private static final long MAX_SORTED_ROWS = 10_000;

  static boolean applies(Algebra modifier, long needed, Site site) {
    return switch (modifier) {
      case Algebra.Order _ -> needed <= MAX_SORTED_ROWS;
      // Two stores may hold one triple, which their counts would not show.
      case Algebra.Group group ->
          (Long.bitCount(site.stores()) == 1 || site.subjects() == Subjects.COLOCATED)
              && group.aggregates().stream().allMatch(Reduction::merges);
      default -> false;
    };
  }

  /** A sum is left out, since doubles are rounded only once. */
  private static boolean merges(Aggregate aggregate) {
    return switch (aggregate.kind()) {
      case COUNT -> !aggregate.distinct();
      case MIN, MAX, SAMPLE -> true;
      default -> false;
    };
  }

  /** With the spare slot as one more key, a shard with no rows makes no group. */
  Plan inShard(Plan rows) {
    return modifier instanceof Algebra.Group(_, var keys, var aggregates)
        ? new Plan.Group(rows, Slots.of(keys).with(spareSlot).toArray(), aggregates)
        : SubqueryModifiers.apply(modifier, rows, needed);
  }

  /** What shards send, given what their rows hold. */
  Slots sent(Slots held) {
    return modifier instanceof Algebra.Group(_, var keys, var aggregates)
        ? Slots.of(keys).plus(Slots.of(aggregates.stream().map(Aggregate::slot).toList()))
        : held;
  }

  Plan atGateway(Plan sent) {
    return modifier instanceof Algebra.Group(_, var keys, var aggregates)
        ? new Plan.Group(
            sent, Slots.of(keys).toArray(), aggregates.stream().map(Reduction::merged).toList())
        : SubqueryModifiers.apply(modifier, sent, needed);
  }

  private static Aggregate merged(Aggregate part) {
    Aggregate.Kind kind = part.kind() == Aggregate.Kind.COUNT ? Aggregate.Kind.SUM : part.kind();
    return new Aggregate(
        part.slot(),
        kind,
        false,
        false,
        List.of(new Operand.Variable(part.slot())),
        part.separator());
  }
}
