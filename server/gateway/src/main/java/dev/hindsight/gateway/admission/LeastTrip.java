package dev.hindsight.gateway.admission;

import java.util.concurrent.TimeUnit;

/**
 * The least time that a snapshot has lately taken on one loop, which is the distance to the ledger.
 * Queries come back from a distant one in batches of that time's arrivals, so even a loop that
 * keeps up has that much work queued. For the loop's thread.
 */
final class LeastTrip {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A ledger that takes longer is behind, and not just far away. */
  private static final long LONGEST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private long windowNanos;
  private long earlierNanos;
  private long latestNanos;

  LeastTrip(long now) {
    windowNanos = now;
  }

  void took(long nanos, long now) {
    if (now - windowNanos > WINDOW_NANOS) {
      windowNanos = now;
      earlierNanos = latestNanos;
      latestNanos = LONGEST_NANOS;
    }
    latestNanos = Math.min(latestNanos, nanos);
  }

  long nanos() {
    return Math.min(earlierNanos, latestNanos);
  }
}
