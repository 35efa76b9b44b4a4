package dev.hindsight.query.run;

/** Creeps toward the median time of some requests, too slowly for a pause to move it. */
final class TypicalTime {
  /** Differences below this are noise. */
  static final double FLOOR_NANOS = 400_000;

  /** It changes by a factor of e in no less than this, and by little at once. */
  private static final long CREEP_NANOS = 2_500_000_000L;

  private static final double MAX_CREEP = 0.1;

  /** Something turns slow at four times the fastest's time, and well again at twice. */
  private static final int SLOW_RATIO = 4;

  private static final int WELL_RATIO = 2;

  private double nanos = FLOOR_NANOS;
  private long quickestNanos = Long.MAX_VALUE;
  private long answers;
  private long answeredNanos;

  static boolean isSlow(double nanos, double fastestNanos, boolean wasSlow) {
    return nanos / Math.max(FLOOR_NANOS, fastestNanos) > (wasSlow ? WELL_RATIO : SLOW_RATIO);
  }

  void add(long tookNanos, long now) {
    quickestNanos = Math.min(quickestNanos, tookNanos);
    if (answers++ > 0) {
      double step = 1 + Math.min(MAX_CREEP, (double) (now - answeredNanos) / CREEP_NANOS);
      nanos = (double) tookNanos > nanos ? nanos * step : nanos / step;
    }
    answeredNanos = now;
  }

  /** 0 if there has been no answer. */
  double nanos() {
    return answers == 0 ? 0 : nanos;
  }

  /**
   * The typical time as a yardstick of others. On a slow network, a node that has seldom been asked
   * would otherwise make all the rest look slow. Infinite if there has been no answer.
   */
  double atLeastQuickest() {
    return answers == 0 ? Double.POSITIVE_INFINITY : Math.max(nanos, (double) quickestNanos);
  }

  long quickestNanos() {
    return quickestNanos;
  }

  long answers() {
    return answers;
  }

  long answeredNanos() {
    return answeredNanos;
  }
}
