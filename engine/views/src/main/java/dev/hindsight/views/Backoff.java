package dev.hindsight.views;

import dev.hindsight.core.Time;
import java.util.concurrent.TimeUnit;

/**
 * The time for which a view or a partition is not tried again, since it has failed. It doubles each
 * time.
 */
final class Backoff {
  private static final long FIRST_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final int MOST_DOUBLINGS = 8;

  private int failures;
  private volatile long endNanos = Time.nanos();

  synchronized void begin() {
    if (isOver()) {
      endNanos = Time.nanos() + (FIRST_NANOS << Math.min(MOST_DOUBLINGS, failures++));
    }
  }

  boolean isOver() {
    return Time.nanos() - endNanos >= 0;
  }
}
