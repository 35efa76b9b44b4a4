package dev.hindsight.core;

/**
 * Makes a long computation offer its core to other threads. Otherwise an event loop that wakes on
 * that core waits out the kernel's time slice, which is several milliseconds. For one thread.
 */
public final class Courtesy {
  private static final int STEPS_PER_LOOK = 128;
  private static final long LEAST_TURN_NANOS = 200_000;

  /** On a full machine, the work still gets one part of a core for so many that it gives away. */
  private static final int MOST_GIVEN_AWAY = 4;

  private int steps;
  private long turnEndNanos = System.nanoTime() + LEAST_TURN_NANOS;

  /** Call this for each row or term. */
  public void step() {
    if (++steps % STEPS_PER_LOOK == 0) {
      giveWay();
    }
  }

  private void giveWay() {
    long before = System.nanoTime();
    if (before - turnEndNanos >= 0) {
      Thread.yield();
      long after = System.nanoTime();
      turnEndNanos = after + Math.max(LEAST_TURN_NANOS, (after - before) / MOST_GIVEN_AWAY);
    }
  }
}
