package dev.hindsight.storage;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Steps through several sorted sources as one. It is quick while one source stays ahead. */
final class Interleaving<T> {
  private final Comparator<T> order;
  private final Predicate<T> advance;
  private final PriorityQueue<T> waiting;
  private @Nullable T current;

  /**
   * @param advance moves a source to its next item, and says if there was one
   */
  Interleaving(List<T> sources, Comparator<T> order, Predicate<T> advance) {
    this.order = order;
    this.advance = advance;
    waiting = new PriorityQueue<>(order);
    sources.stream().filter(advance).forEach(waiting::add);
  }

  /** The source that is on the next item, or null at the end. */
  @Nullable T next() {
    if (current == null || !advance.test(current)) {
      current = waiting.poll();
    } else if (!waiting.isEmpty() && order.compare(current, waiting.element()) > 0) {
      waiting.add(current);
      current = waiting.poll();
    }
    return current;
  }
}
