package dev.hindsight.ledger.client;

/**
 * The time that a node itself wants between its rounds, by the rate of its callers. For one thread
 * at a time.
 *
 * <p>A loop runs a dozen queries in a row for much less than it runs them one by one, so a busy
 * node is <i>patient</i>, and gathers more. But clients that each wait for an answer would then ask
 * less. So it tries the other pace now and then, and is patient only while that costs next to none
 * of the rate. See journal/query-batches.md.
 */
final class RoundPace {
  /**
   * A round costs some 150 µs here and at the members, whatever it serves. So the quick pace is 1
   * ms for each 30,000 callers a second, which bounds that cost at a tenth of what their queries
   * take.
   */
  private static final double QUICK_NANOS_PER_CALLER_A_SECOND = 33;

  private static final long MOST_QUICK_NANOS = 2_000_000;

  /** This one goes by the callers of one loop. */
  private static final double PATIENT_NANOS_PER_CALLER_A_SECOND = 1_500;

  private static final long MOST_PATIENT_NANOS = 4_000_000;
  private static final long PERIOD_NANOS = 100_000_000;
  private static final int PERIODS_PER_TRIAL = 16;
  private static final int TRIALS_AVERAGED = 4;
  private static final double MOST_LOSS = 0.06;

  private long periodBeganNanos;
  private long periods;
  private double lastRate;
  private boolean patient;

  /** The part of the rate that patience has lately cost. Until trials show otherwise, too much. */
  private double loss = 1.5 * MOST_LOSS;

  private long nanos;

  RoundPace(long nowNanos) {
    periodBeganNanos = nowNanos;
  }

  long nanos() {
    return nanos;
  }

  boolean isPatient() {
    return patient;
  }

  boolean isPeriodOver(long nowNanos) {
    return nowNanos - periodBeganNanos > PERIOD_NANOS;
  }

  private boolean isTrial() {
    return periods % PERIODS_PER_TRIAL == PERIODS_PER_TRIAL - 1;
  }

  /** Hears how many callers came in the period, and on how many loops. */
  void endPeriod(long callers, int loops, long nowNanos) {
    double rate = 1e9 * callers / (nowNanos - periodBeganNanos);
    periodBeganNanos = nowNanos;
    if (isTrial() && rate > 0) {
      double lost = (patient ? lastRate - rate : rate - lastRate) / Math.max(rate, lastRate);
      loss += (lost - loss) / TRIALS_AVERAGED;
    }
    lastRate = rate;
    periods++;
    patient = (loss <= MOST_LOSS) != isTrial();
    long quick = Math.min(MOST_QUICK_NANOS, (long) (rate * QUICK_NANOS_PER_CALLER_A_SECOND));
    long slow =
        Math.min(
            MOST_PATIENT_NANOS,
            (long) (rate / Math.max(1, loops) * PATIENT_NANOS_PER_CALLER_A_SECOND));
    nanos = patient ? Math.max(quick, slow) : quick;
  }
}
