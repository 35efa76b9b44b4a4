package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.REFUSABLE_NANOS;

import java.util.concurrent.TimeUnit;

/**
 * Limits the rate of refusals to clients who will only ask again, which leaves most of a loop to
 * the requests that are served. The rate is above what five times the capacity needs, since a
 * client whose refusals are held back runs out of connections.
 */
final class RefusalSpacing {
  private static final int PER_SERVED = 7;
  private static final double LEAST_PER_NANO = 5_000 / 1e9;
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Refusals may run ahead of their rate by this much, so that a dip in the pace holds none. */
  private static final long CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private long freeNanos;
  private long windowNanos;
  private int inWindow;
  private double lastPerNano;
  private double earlierPerNano;

  RefusalSpacing(long now) {
    freeNanos = now;
    windowNanos = now;
  }

  void served(long now) {
    inWindow++;
    if (now - windowNanos >= WINDOW_NANOS) {
      earlierPerNano = lastPerNano;
      lastPerNano = inWindow / (double) (now - windowNanos);
      inWindow = 0;
      windowNanos = now;
    }
  }

  /** Counts a refusal, and says how long to hold it back. */
  long holdNanos(long now) {
    long earliest = now - CREDIT_NANOS;
    long due = freeNanos - earliest > 0 ? freeNanos : earliest;
    if (due - now < REFUSABLE_NANOS) {
      // The better of two windows, since a pause spoils one.
      double servedPerNano = Math.max(lastPerNano, earlierPerNano);
      freeNanos = due + (long) (1 / Math.max(LEAST_PER_NANO, PER_SERVED * servedPerNano));
    }
    return Math.max(0, due - now);
  }
}
