package dev.hindsight.bench.scenario;

import java.util.function.DoublePredicate;

/** The search for the highest rate that is sustained. */
public final class Goodput {
  private static final double GROWTH = 1.2;
  private static final double DECLINE = 1.4;
  private static final double PRECISION = 1.05;
  private static final double LEAST_RATE = 5;

  private Goodput() {}

  /** A sustained rate within 5% of one that was not, or 0 if even a few a second are not. */
  public static double search(double first, DoublePredicate sustains) {
    double good = 0;
    double bad = Double.POSITIVE_INFINITY;
    double rate = first;
    while (rate >= LEAST_RATE && bad > good * PRECISION) {
      if (sustains.test(rate)) {
        good = rate;
      } else {
        bad = rate;
      }
      rate = good == 0 ? bad / DECLINE : Math.min(good * GROWTH, Math.sqrt(good * bad));
    }
    return good;
  }
}
