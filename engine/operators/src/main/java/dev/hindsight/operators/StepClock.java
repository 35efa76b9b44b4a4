package dev.hindsight.operators;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares a query's elapsed time among its steps. Each moment goes to the step that was entered
 * last, so a step's time includes its waits and what takes its rows, but no later step.
 */
public final class StepClock {
  private final LongSupplier nanoTime;
  private final Map<Integer, Long> nanos = new HashMap<>();
  private int current = Plan.Stage.UNCOUNTED;
  private long sinceNanos;

  public StepClock(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Gives the time from now on to a step, and returns the one that had it. */
  int turnTo(int item) {
    long now = nanoTime.getAsLong();
    int former = current;
    nanos.merge(former, now - sinceNanos, Long::sum);
    current = item;
    sinceNanos = now;
    return former;
  }

  /** Null for a step that never ran here: a store may have run it along with the one before. */
  public @Nullable Long nanos(int item) {
    return nanos.get(item);
  }
}
