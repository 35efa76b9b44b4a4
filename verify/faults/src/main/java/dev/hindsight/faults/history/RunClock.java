package dev.hindsight.faults.history;

/** The one clock of a run. */
public final class RunClock {
  private final long originNanos = System.nanoTime();

  public long micros() {
    return (System.nanoTime() - originNanos) / 1000;
  }
}
