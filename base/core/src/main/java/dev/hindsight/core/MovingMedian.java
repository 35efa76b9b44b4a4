package dev.hindsight.core;

/**
 * Follows the median of recent durations in small steps, so that a stall hardly moves it. For any
 * thread: an update that is lost does no harm.
 */
public final class MovingMedian {
  private static final long LEAST_STEP_NANOS = 10_000;

  private volatile long nanos;

  public MovingMedian(long firstGuessNanos) {
    nanos = firstGuessNanos;
  }

  public long nanos() {
    return nanos;
  }

  public void add(long sampleNanos) {
    long usual = nanos;
    long step = LEAST_STEP_NANOS + usual / 16;
    nanos = Math.clamp(sampleNanos, usual - step, usual + step);
  }
}
