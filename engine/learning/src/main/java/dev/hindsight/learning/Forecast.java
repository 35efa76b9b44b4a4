package dev.hindsight.learning;

import dev.hindsight.learning.history.Moments;
import dev.hindsight.learning.history.Runs;

/**
 * The work that a plan's next run will take, in microseconds.
 *
 * @param typical the geometric mean
 * @param low with {@code high}, an interval meant to hold 95% of runs
 * @param runs how many runs it rests on
 */
record Forecast(double mean, double typical, double low, double high, long runs) {
  /** Below this, planning again costs about as much as it could save. */
  static final double LEAST_BUDGET_MICROS = 2_000;

  /** From this much work on, one run costs far more than planning, and trials must be few. */
  static final double HEAVY_MICROS = 20_000;

  private static final double BUDGET_FACTOR = 6;
  private static final double PRIOR_SPREAD = 1.2;
  private static final double NORMAL_QUANTILE = 2.1;

  /** From an estimate alone. */
  static Forecast guess(double micros) {
    return around(micros, micros, PRIOR_SPREAD, 0);
  }

  static Forecast of(Runs runs) {
    Moments logWork = runs.logWork();
    if (logWork.weight() == 0) {
      return around(runs.meanWork(), runs.meanWork(), PRIOR_SPREAD, runs.count());
    }
    double spread = logWork.spread(PRIOR_SPREAD) * (1 + 1 / (1 + logWork.weight()));
    return around(runs.meanWork(), Math.exp(logWork.mean()), spread, runs.count());
  }

  private static Forecast around(double mean, double typical, double spread, long runs) {
    double factor = Math.exp(NORMAL_QUANTILE * spread);
    return new Forecast(mean, typical, typical / factor, typical * factor, runs);
  }

  boolean covers(double micros) {
    return micros >= low && micros <= high;
  }

  /** The work at which a run stops to think again. */
  double budget() {
    return Math.max(LEAST_BUDGET_MICROS, BUDGET_FACTOR * mean);
  }

  boolean isOutlier(double micros) {
    return runs >= 8 && micros > Math.max(LEAST_BUDGET_MICROS, 2 * BUDGET_FACTOR * typical);
  }
}
