package dev.hindsight.query.plan;

import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Term;
import dev.hindsight.query.RunStats;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Patterns of one subject that could travel together to a set of several stores, if those were
 * proven to {@linkplain Colocation divide their subjects}.
 */
public record Star(long stores, Set<Term> predicates, List<Integer> items) {
  /** A request costs about as much as so many rows. */
  private static final int ROWS_PER_REQUEST = 100;

  /** The rows that a run took through its patterns, with their requests counted as rows. */
  public long rowsThrough(RunStats run) {
    long rows = 0;
    for (int item : items) {
      rows +=
          run.rowsOut()[item] + (run.rowsIn()[item] > 0 && items.size() > 1 ? ROWS_PER_REQUEST : 0);
    }
    return rows;
  }

  static List<Star> allOf(QueryBlocks blocks, Sources sources) {
    Map<Operand, List<Integer>> bySubject = new LinkedHashMap<>();
    for (int item = 0; item < blocks.items(); item++) {
      Pattern pattern = blocks.pattern(item);
      if (pattern != null && pattern.fixedPredicate() != null && !sources.isLocal(item)) {
        bySubject.computeIfAbsent(pattern.subject(), _ -> new ArrayList<>()).add(item);
      }
    }
    List<Star> stars = new ArrayList<>();
    for (List<Integer> items : bySubject.values()) {
      items.stream()
          .mapToLong(sources::of)
          .filter(stores -> Long.bitCount(stores) > 1)
          .distinct()
          .forEach(stores -> stars.add(within(stores, items, blocks, sources)));
    }
    return stars;
  }

  private static Star within(long stores, List<Integer> all, QueryBlocks blocks, Sources sources) {
    Set<Term> predicates = new LinkedHashSet<>();
    List<Integer> items = new ArrayList<>();
    for (int item : all) {
      if ((sources.of(item) & ~stores) == 0
          && blocks.pattern(item) instanceof Pattern(_, Operand.Constant(Term predicate), _, _)) {
        predicates.add(predicate);
        items.add(item);
      }
    }
    return new Star(stores, predicates, items);
  }
}
