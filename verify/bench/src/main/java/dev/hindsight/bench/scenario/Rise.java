package dev.hindsight.bench.scenario;

/** Whether a count is over two standard deviations above what another count would explain. */
final class Rise {
  private Rise() {}

  /** The suspect events had this {@code share} of the time, and the calm ones the rest. */
  static boolean isShown(double suspect, double calm, double share) {
    double expected = (suspect + calm) * share;
    return suspect > expected + 2 * Math.sqrt(expected * (1 - share));
  }

  /** Whether {@code suspect} is a larger share of its total than {@code calm} is of its own. */
  static boolean isShownInShare(
      double suspect, double suspectTotal, double calm, double calmTotal) {
    double total = Math.max(1, suspectTotal + calmTotal);
    double share = (suspect + calm) / total;
    double expected = suspectTotal * share;
    return suspect > expected + 2 * Math.sqrt(expected * (1 - share) * calmTotal / total);
  }
}
