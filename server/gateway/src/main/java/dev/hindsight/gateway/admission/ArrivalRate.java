package dev.hindsight.gateway.admission;

import java.util.concurrent.TimeUnit;

/** Tells a rise in the rate of arrivals from the bunching that follows a pause. */
final class ArrivalRate {
  private static final long RECENT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long USUAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A pause of up to {@link #RECENT_NANOS} raises the recent rate by less than this factor. */
  private static final double RISE = 2;

  private static final double ABOVE_CHANCE = 1.3;

  private double recentPerNano;
  private double usualPerNano;
  private long lastNanos;
  private long steadySinceNanos;

  ArrivalRate(long now) {
    lastNanos = now;
    steadySinceNanos = now;
  }

  void countOne(long now) {
    double gapNanos = (double) (now - lastNanos);
    lastNanos = now;
    steadySinceNanos = gapNanos > RECENT_NANOS ? now : steadySinceNanos;
    recentPerNano = recentPerNano * Math.exp(-gapNanos / RECENT_NANOS) + 1.0 / RECENT_NANOS;
    usualPerNano = usualPerNano * Math.exp(-gapNanos / USUAL_NANOS) + 1.0 / USUAL_NANOS;
  }

  boolean isAboveUsual() {
    return recentPerNano > ABOVE_CHANCE * usualPerNano;
  }

  /** Whether steady traffic has just doubled. A burst out of silence does not count. */
  boolean hasDoubled() {
    return lastNanos - steadySinceNanos > USUAL_NANOS && recentPerNano > RISE * usualPerNano;
  }
}
