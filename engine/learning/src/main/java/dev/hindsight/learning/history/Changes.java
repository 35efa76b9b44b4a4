package dev.hindsight.learning.history;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The latest decisions for a shape. The one that holds for a class is never dropped. */
public final class Changes {
  private static final int KEPT_PER_CLASS = 16;

  private final Map<Long, TreeSet<Decision>> byClass = new TreeMap<>();

  /** Returns whether the decision is news. */
  public boolean add(Decision decision) {
    TreeSet<Decision> kept =
        byClass.computeIfAbsent(decision.shapeClass(), _ -> new TreeSet<>(Decision.ORDER));
    return kept.add(decision) && (kept.size() <= KEPT_PER_CLASS || kept.pollFirst() != decision);
  }

  public @Nullable Decision current(long shapeClass) {
    TreeSet<Decision> kept = byClass.get(shapeClass);
    return kept == null ? null : kept.last();
  }

  public List<Decision> all() {
    return byClass.values().stream().flatMap(TreeSet::stream).toList();
  }

  /** Differs, all but surely, between two that hold different decisions. */
  public long digest() {
    return all().stream()
        .map(it -> List.of(it.shapeClass(), it.number(), it.plan()))
        .toList()
        .hashCode();
  }
}
