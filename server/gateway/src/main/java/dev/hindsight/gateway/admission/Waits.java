package dev.hindsight.gateway.admission;

import dev.hindsight.core.Time;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The time that one request has lost to others: in its loop's queue, and in every wait that is
 * counted here. No time counts twice. For the request's event loop.
 */
final class Waits {
  private final LongSupplier queuedNanos;
  private long countedNanos;
  private boolean waiting;
  private long waitingSince;

  Waits(LongSupplier queuedNanos) {
    this.queuedNanos = queuedNanos;
  }

  /** All of them so far, with any that is under way. */
  long nanos() {
    return waiting ? Time.nanos() - waitingSince : countedNanos + queuedNanos.getAsLong();
  }

  /** Reads a clock that stands still while the request waits. */
  long mark() {
    return waiting ? waitingSince : Time.nanos() - nanos();
  }

  /** Counts all the time since a {@link #mark} as a wait. */
  void countFrom(long mark) {
    countedNanos += Math.max(0, mark() - mark);
  }

  <T> T during(Supplier<T> wait) {
    if (waiting) {
      return wait.get();
    }
    waitingSince = mark();
    waiting = true;
    try {
      return wait.get();
    } finally {
      waiting = false;
      countFrom(waitingSince);
    }
  }
}
