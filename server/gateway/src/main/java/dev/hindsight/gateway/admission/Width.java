package dev.hindsight.gateway.admission;

import java.util.concurrent.TimeUnit;

/**
 * How many requests a lane runs at once. Running more than an event loop can keep up with finishes
 * none sooner and makes all late, when it is too late to refuse them. So a lane starts narrow and
 * each request that ends widens it by one, unless the loop held that request up: that narrows it by
 * one. A request that waited for another node narrows it only if that took much of its timeout.
 */
final class Width {
  static final int LEAST = 4;

  /** A timer that is later than this shows that the loop is behind. */
  private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** A wide lane sends fuller packets, so only requests slower than this narrow it. */
  private static final long BRISK_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final long FLOODED_BRISK_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private static final int ENDS_PER_NARROWING = 2;

  private final int most;
  private int current;
  private long unstretched;
  private long behindNanos;
  private long lastLateNanos;
  private long dueNanos;
  private boolean timing;

  Width(int first, int most) {
    this.most = most;
    current = first;
  }

  int current() {
    return current;
  }

  /** Notes a timer that queues for the loop as requests do. */
  void timerSet(long forNanos) {
    dueNanos = forNanos;
    timing = true;
  }

  void timerRang(long now) {
    lastLateNanos = overdueNanos(now);
    behindNanos += lastLateNanos;
    timing = false;
  }

  boolean isTiming() {
    return timing;
  }

  /** For how long in all the loop has been seen to be behind. */
  long behindNanos(long now) {
    return behindNanos + overdueNanos(now);
  }

  /** How far behind the loop is, or was when its timer last rang. */
  long lateNanos(long now) {
    return Math.max(lastLateNanos, overdueNanos(now));
  }

  private long overdueNanos(long now) {
    return timing && now - dueNanos > LATE_NANOS ? now - dueNanos : 0;
  }

  /**
   * Whether a request has run for long, and the loop was behind for a quarter of that time.
   *
   * @param behindBefore {@link #behindNanos} as it started
   */
  boolean holdsUp(long startNanos, long behindBefore, boolean flooded, long now) {
    long ranNanos = now - startNanos;
    return ranNanos > (flooded ? FLOODED_BRISK_NANOS : BRISK_NANOS)
        && behindNanos(now) - behindBefore > ranNanos / 4;
  }

  /** Whether the lane is well filled with requests that are brisk, on a loop with time to spare. */
  boolean holdsBack(int running, long ranNanos, long now) {
    return 2 * running > current && ranNanos <= BRISK_NANOS && lateNanos(now) == 0;
  }

  /**
   * Past its usual most, it narrows again unless it is to stretch. It does so gently, since all in
   * hand turn slow together.
   */
  void finished(boolean heldUp, boolean stretch) {
    if (heldUp || (current > most && !stretch && ++unstretched % ENDS_PER_NARROWING == 0)) {
      current = Math.max(Math.min(LEAST, most), current - 1);
    } else if (current < most || stretch) {
      current++;
    }
  }
}
