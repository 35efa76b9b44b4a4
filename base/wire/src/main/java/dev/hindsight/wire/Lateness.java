package dev.hindsight.wire;

import java.util.concurrent.TimeUnit;

/**
 * Rations the new work of a {@link ClientShare} that has {@linkplain Pace#isLate late} fibers,
 * which it would hold up.
 *
 * <p>None is let in until the late ones have ended. The ration then grows again like a TCP window:
 * each fiber that ends without a long wait earns two more. So it is soon over on a loop that has
 * recovered, and stays small on one that is still starved.
 */
final class Lateness {
  /** One that takes no step for this long waits for something else, such as a slow reader. */
  static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long SHORT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** With its ration spent, one fiber is still let in this often. */
  private static final long PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A ration of this size is no limit. */
  private static final int AMPLE = 64;

  /** A ration ends this long after the last long wait. */
  private static final long REMEMBERED_NANOS = TimeUnit.SECONDS.toNanos(3);

  private int late;
  private long lateSinceNanos;
  private long steppedNanos;
  private int ration = AMPLE;
  private long slowNanos;
  private long admittedNanos;

  /** Hears of a step of a late fiber, and whether it was late before. */
  void stepped(boolean wasLate, long now) {
    if (!anyAtWork(now)) {
      lateSinceNanos = now;
    }
    late += wasLate ? 0 : 1;
    steppedNanos = now;
  }

  /** Hears that a late fiber has ended, or is no longer modest. */
  void caughtUp() {
    late--;
  }

  /** Hears that any fiber has ended, and for how long it had stood in the queue. */
  void ended(long queuedNanos, long now) {
    if (ration < AMPLE && queuedNanos < SHORT_WAIT_NANOS) {
      ration += 2;
    } else if (ration < AMPLE) {
      slowNanos = now;
    }
  }

  boolean hasRoom(long now) {
    // Those that one pause has made late soon end.
    if (anyAtWork(now) && now - lateSinceNanos > LoopBacklog.TELLING_WAIT_NANOS) {
      ration = 0;
      slowNanos = now;
      admittedNanos = now - PROBE_NANOS;
      return false;
    }
    if (now - slowNanos > REMEMBERED_NANOS) {
      ration = AMPLE;
    }
    return ration > 0 || now - admittedNanos >= PROBE_NANOS;
  }

  void admitted(long now) {
    if (ration < AMPLE) {
      ration = Math.max(0, ration - 1);
      admittedNanos = now;
    }
  }

  private boolean anyAtWork(long now) {
    return late > 0 && now - steppedNanos < IDLE_NANOS;
  }
}
