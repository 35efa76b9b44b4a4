package dev.hindsight.query.plan;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Counts;
import dev.hindsight.core.Term;
import dev.hindsight.operators.JoinTable;
import java.util.List;

/**
 * What a grouping, DISTINCT or sort holds in one shard, by the catalog's counts. Replicas do not
 * spill, so one that lacks the room refuses at once, and the gateway does the work.
 *
 * @param subjects the distinct subjects of the pattern in a shard; likewise the objects
 */
record ShardMemory(Pattern pattern, long triples, long subjects, long objects) {
  /** A DISTINCT aggregate needs no less, with a bit for each value in a table at most half full. */
  private static final int BYTES_PER_DISTINCT_VALUE = 1;

  /**
   * Gives 0 unless the body is a scan of whole predicates in one store. Behind a join or a filter
   * the counts are guesses, and a wrong refusal costs far more than a failed attempt.
   *
   * @param rows how many of the modifier's rows are wanted
   */
  static long bytes(Algebra modifier, Block body, long rows, Sources sources) {
    if (body.items().size() != 1
        || !(body.items().getFirst().operation() instanceof Pattern pattern)
        || !isScan(pattern)) {
      return 0;
    }
    long stores = sources.of(body.items().getFirst().id());
    return Long.bitCount(stores) == 1
        ? of(pattern, sources.catalog(), Long.numberOfTrailingZeros(stores)).bytes(modifier, rows)
        : 0;
  }

  private static boolean isScan(Pattern pattern) {
    return pattern.variables().size()
        == pattern.places().size() - (pattern.fixedPredicate() == null ? 0 : 1);
  }

  /** Predicates are taken to share their subjects, and not their objects. */
  private static ShardMemory of(Pattern pattern, Catalog catalog, int store) {
    Term fixed = pattern.fixedPredicate();
    long triples = 0;
    long subjects = 0;
    long objects = 0;
    for (Term predicate : fixed == null ? catalog.summary().predicates() : List.of(fixed)) {
      Counts counts = catalog.counts(store, predicate);
      triples += counts.triples();
      subjects = Math.max(subjects, counts.subjects().distinct());
      objects += counts.objects().distinct();
    }
    int shards = Math.max(1, catalog.layout().shardsOf(store).size());
    return new ShardMemory(pattern, triples / shards, subjects / shards, objects / shards);
  }

  private long bytes(Algebra modifier, long rows) {
    return switch (modifier) {
      case Algebra.Order _ -> JoinTable.bytes(1, Math.min(rows, triples));
      case Algebra.Distinct(Algebra.Project(_, var slots)) ->
          JoinTable.bytes(slots.size(), Math.min(rows, distinct(Slots.of(slots))));
      case Algebra.Group(_, var keys, var aggregates) ->
          JoinTable.bytes(keys.size(), distinct(Slots.of(keys)))
              + aggregates.stream().mapToLong(this::bytes).sum();
      default -> 0;
    };
  }

  private long bytes(Aggregate aggregate) {
    return aggregate.distinct()
            && aggregate.kind() == Aggregate.Kind.COUNT
            && aggregate.arguments().size() == 1
            && aggregate.arguments().getFirst() instanceof Operand argument
        ? BYTES_PER_DISTINCT_VALUE * distinct(Slots.of(argument))
        : 0;
  }

  private long distinct(Slots slots) {
    return Math.max(
        slots.has(pattern.subject()) ? subjects : 0, slots.has(pattern.object()) ? objects : 0);
  }
}
