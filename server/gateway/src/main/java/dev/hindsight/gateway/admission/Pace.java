package dev.hindsight.gateway.admission;

import dev.hindsight.core.UsualTime;
import java.util.concurrent.TimeUnit;

/** How fast a lane finishes its requests. */
final class Pace {
  static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A window with less than this share of the usual rate had a stall in it. */
  private static final double STALLED_SHARE = 0.75;

  /** A stall explains a queue for this long. */
  private static final long STALL_NANOS = 5 * WINDOW_NANOS;

  private static final long LEAST_USUAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final UsualTime runTime = new UsualTime(LEAST_USUAL_NANOS);
  private long total;
  private long windowStartNanos;
  private int inWindow;
  private double lastPerNano;
  private double earlierPerNano;
  private double usualPerNano;
  private long stalledNanos;

  Pace(long now) {
    windowStartNanos = now;
    stalledNanos = now;
  }

  void countOne(long startNanos, long now) {
    runTime.add(Math.max(LEAST_USUAL_NANOS, now - startNanos));
    total++;
    inWindow++;
    long lengthNanos = now - windowStartNanos;
    if (lengthNanos >= WINDOW_NANOS) {
      earlierPerNano = lastPerNano;
      lastPerNano = (double) inWindow / lengthNanos;
      if (lastPerNano < STALLED_SHARE * usualPerNano || lengthNanos > 2 * WINDOW_NANOS) {
        stalledNanos = now;
      }
      usualPerNano += (lastPerNano - usualPerNano) / 8;
      inWindow = 0;
      windowStartNanos = now;
    }
  }

  /** Creeps toward the median time that a request runs for, if that is long. */
  long usualNanos() {
    return runTime.nanos();
  }

  long total() {
    return total;
  }

  /** The better rate of the last two windows, since a pause spoils one. */
  double perNano() {
    return Math.max(lastPerNano, earlierPerNano);
  }

  /** Whether requests have lately been finishing about as fast as usual, or faster. */
  boolean hasHeldUp(long now) {
    return now - stalledNanos > STALL_NANOS && now - windowStartNanos < WINDOW_NANOS * 5 / 4;
  }
}
