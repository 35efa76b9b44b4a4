package dev.hindsight.wire;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts one client's slow fibers that are {@linkplain Pace#isLate late}, on all loops. */
final class LateWork {
  private final AtomicInteger fibers = new AtomicInteger();
  private volatile long steppedNanos;

  /** Hears of a step of a late fiber, and whether it was counted before. */
  void stepped(boolean wasCounted, long now) {
    steppedNanos = now;
    if (!wasCounted) {
      fibers.incrementAndGet();
    }
  }

  /** Hears that a counted fiber has ended, or is no longer late. */
  void caughtUp() {
    fibers.decrementAndGet();
  }

  boolean anyAtWork(long now) {
    return fibers.get() > 0 && now - steppedNanos < Lateness.IDLE_NANOS;
  }
}
