package dev.hindsight.views;

import dev.hindsight.core.Term;
import dev.hindsight.wire.Fiber;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * Fills the partitions that queries are expected to come for, one at a time and after the loop's
 * light work. For any thread.
 */
final class FillsAhead {
  /** Some partitions of a view, and the constants of a query that reads them. */
  record Wanted(View view, List<List<Term>> keys, Term[] parameters) {}

  private final Queue<Wanted> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean running = new AtomicBoolean();

  void add(Wanted wanted) {
    waiting.add(wanted);
  }

  boolean isBusy() {
    return !waiting.isEmpty() || running.get();
  }

  /**
   * Starts on those that wait, in a new fiber of the caller's loop.
   *
   * @param worthIt is asked just before each fill
   */
  void start(Predicate<View> worthIt) {
    EventExecutor loop = Fiber.currentLoop();
    if (loop == null || waiting.isEmpty() || !running.compareAndSet(false, true)) {
      return;
    }
    var _ = Fiber.start(loop, () -> fillAll(worthIt)).whenComplete((_, _) -> running.set(false));
  }

  private boolean fillAll(Predicate<View> worthIt) {
    Fiber.becomeLong();
    for (Wanted next; (next = waiting.poll()) != null; Fiber.maybeYield()) {
      if (worthIt.test(next.view)) {
        next.view.fills().fillAhead(next.keys, next.parameters);
      }
    }
    return true;
  }
}
