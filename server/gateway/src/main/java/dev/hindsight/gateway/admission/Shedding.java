package dev.hindsight.gateway.admission;

import java.util.concurrent.TimeUnit;

/** Tells a burst from overload, and so how many may wait in a {@link Lane}, which guards it. */
final class Shedding {
  static final long STANDING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A rate that was measured is trusted only this far ahead, since it may not last. */
  private static final long PROMISED_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** What even a loop that is cold and short of processor time finishes. */
  private static final double LEAST_PER_NANO = 4 / 1e9;

  private static final int LEAST_ROOM = 8;

  /** A lane that is shedding is flooded if so many arrive for each that it finishes. */
  private static final int FLOOD_PER_SERVED = 3;

  /** Until it has finished so many, a loop may be slow only because it is not yet compiled. */
  private static final int COLD_REQUESTS = 5000;

  /** So many closed-loop clients are no overload, even if a stall has just spoiled the pace. */
  private static final int FEW_CLIENTS = 40;

  /** A shedding lane's room starts small, and grows with each request that it finishes. */
  private static final int FIRST_ROOM = 32;

  private static final int ROOM_PER_FINISHED = 4;

  private final Lane.Size size;
  private final Pace pace;
  private final ArrivalRate demand;
  private long queuedSinceNanos;
  private long untilNanos;

  Shedding(Lane.Size size, Pace pace, long now) {
    this.size = size;
    this.pace = pace;
    demand = new ArrivalRate(now);
    untilNanos = now;
  }

  void arrived(long now) {
    demand.countOne(now);
  }

  void queueBegan(long now) {
    queuedSinceNanos = now;
  }

  void refused(long now) {
    untilNanos = now + STANDING_NANOS;
  }

  /**
   * The lane then holds as few as it can, which leaves clients' connections free to be refused on.
   */
  boolean isFlooded(long now) {
    return now - untilNanos < 0
        && pace.total() > COLD_REQUESTS
        && demand.perNano() > FLOOD_PER_SERVED * pace.perNano();
  }

  /**
   * Patient requests may also wait for a cold loop, or a few for any, if it is sure to be in time.
   *
   * @param ahead how many run, or would start first
   */
  boolean canPromise(int ahead, double patienceNanos, long now) {
    double likely = pace.perNano() * Math.min(patienceNanos, (double) PROMISED_NANOS);
    double sure =
        Math.min(
            LEAST_PER_NANO * patienceNanos,
            pace.total() < COLD_REQUESTS ? size.width() : FEW_CLIENTS);
    return !isFlooded(now) && ahead < Math.min(size.width(), Math.max(likely, sure));
  }

  /** How many may wait without a promise. */
  long room(int running, int waiting, long now) {
    long wanted =
        isOn(running, waiting, now)
            ? (long) (pace.perNano() * TARGET_DELAY_NANOS)
            : size.sheds() ? FIRST_ROOM + ROOM_PER_FINISHED * pace.total() : size.room();
    return Math.min(size.room(), Math.max(LEAST_ROOM, wanted));
  }

  private boolean isOn(int running, int waiting, long now) {
    long stoodNanos = waiting == 0 ? 0 : now - queuedSinceNanos;
    double workNanos = pace.perNano() == 0 ? 0 : waiting / pace.perNano();
    return size.sheds()
        && (now - untilNanos < 0
            || stoodNanos > STANDING_NANOS
            || (stoodNanos > 2 * Pace.WINDOW_NANOS && workNanos > STANDING_NANOS)
            || (demand.hasRisen() && running + waiting > size.width() * 3 / 2)
            // With no stall to blame, demand has risen, and waiting longer would not help.
            || (stoodNanos > Pace.WINDOW_NANOS
                && workNanos > 2 * TARGET_DELAY_NANOS
                && pace.hasHeldUp(now)));
  }
}
