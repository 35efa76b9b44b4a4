package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.LEAST_REFUSALS_PER_SECOND;
import static dev.hindsight.gateway.admission.Thresholds.REFUSABLE_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.REFUSAL_SHARE;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Caps the share of a loop's time that goes to refusing clients who ask again at once, by holding
 * their refusals back. A refusal's cost is taken to be all of the loop's CPU time that no served
 * request used, divided by their number. For the loop's thread.
 */
final class RefusalSpacing {
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Refusals may run ahead of their rate by this much, so that a dip in the pace holds none. */
  private static final long CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final LongSupplier cpuClock;
  private long freeNanos;
  private long windowNanos;
  private long windowCpuNanos;
  private long servedNanos;
  private int refused;

  /** What a refusal cost in the last window, and in the one before. */
  private long lastCostNanos;

  private long earlierCostNanos;

  RefusalSpacing(long now, LongSupplier cpuClock) {
    this.cpuClock = cpuClock;
    freeNanos = now;
    windowNanos = now - 2 * WINDOW_NANOS;
  }

  /** Whether there have lately been refusals, so that it must hear of served requests. */
  boolean isMeasuring(long now) {
    return now - windowNanos < 2 * WINDOW_NANOS;
  }

  /** Hears for how long a request that has ended had the loop. */
  void served(long usedNanos) {
    servedNanos += usedNanos;
  }

  /**
   * Counts a refusal, and says how long to hold it back.
   *
   * @param repeated whether its connection was told to retry later, and did not wait
   */
  long holdNanos(boolean repeated, long now) {
    if (now - windowNanos >= WINDOW_NANOS) {
      endWindow(now);
    }
    refused++;
    if (!repeated) {
      return 0;
    }
    long earliest = now - CREDIT_NANOS;
    long due = freeNanos - earliest > 0 ? freeNanos : earliest;
    if (due - now < REFUSABLE_NANOS) {
      freeNanos = due + gapNanos();
    }
    return Math.max(0, due - now);
  }

  /** By the better of two windows, since a pause spoils one. */
  private long gapNanos() {
    long costNanos = Math.min(lastCostNanos, earlierCostNanos);
    return Math.min(
        (long) ((double) costNanos / REFUSAL_SHARE),
        TimeUnit.SECONDS.toNanos(1) / LEAST_REFUSALS_PER_SECOND);
  }

  private void endWindow(long now) {
    long cpuNanos = cpuClock.getAsLong();
    earlierCostNanos = lastCostNanos;
    lastCostNanos =
        isMeasuring(now) ? Math.max(0, cpuNanos - windowCpuNanos - servedNanos) / refused : 0;
    windowNanos = now;
    windowCpuNanos = cpuNanos;
    servedNanos = 0;
    refused = 0;
  }
}
