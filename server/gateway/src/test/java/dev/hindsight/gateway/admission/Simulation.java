package dev.hindsight.gateway.admission;

import dev.hindsight.core.Clock;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Made-up time, and the tasks that are due in it. */
class Simulation implements Clock {
  static final long MILLI = 1_000_000;
  static final long SECOND = 1000 * MILLI;

  private record Event(long nanos, long number, Runnable task) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::number));
  private long added;
  long now;

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public Runnable after(long nanos, Runnable task) {
    events.add(new Event(now + nanos, added++, task));
    return () -> {};
  }

  void run() {
    for (Event next = events.poll(); next != null; next = events.poll()) {
      now = next.nanos();
      next.task().run();
    }
  }
}
