package dev.hindsight.query.plan;

import dev.hindsight.algebra.Expression;
import java.util.List;

/**
 * Where a block that runs on a copy may forget the terms that it has computed: behind its first
 * patterns and filters, whose rows hold only the copy's own terms.
 */
final class ComputedTerms {
  /** One batch. Fewer rows are not worth a join that can no longer be reordered whole. */
  private static final double MANY_ROWS = 8192;

  private ComputedTerms() {}

  /** How many parts come before that place; 0 if there is none. */
  static int placeIn(Block block, List<Part> parts) {
    if (!parts.getFirst().before().unit()
        || block.items().stream().noneMatch(ComputedTerms::computes)) {
      return 0;
    }
    return (int) parts.stream().takeWhile(part -> onlyMatches(block, part)).count();
  }

  /** Whether so many rows are expected that no conjunction should span the place. */
  static boolean needsPlace(List<Part> parts) {
    return parts.stream().anyMatch(part -> part.moves().getFirst().rows() > MANY_ROWS);
  }

  private static boolean computes(Item item) {
    return item.operation() instanceof Operation.Assign(_, Expression.Call _)
        || item.operation().blocks().stream()
            .anyMatch(inner -> inner.items().stream().anyMatch(ComputedTerms::computes));
  }

  private static boolean onlyMatches(Block block, Part part) {
    return part.moves().stream()
        .map(move -> block.items().get(move.position()).operation())
        .allMatch(it -> it instanceof Pattern || it instanceof Operation.Test);
  }
}
