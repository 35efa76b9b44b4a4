package dev.hindsight.learning.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * Totals over runs of one plan.
 *
 * @param stores the mask of the stores that were contacted
 * @param work of all runs, those that were cut off included
 * @param logWork of the runs that finished
 * @param logLatency of the runs that finished, in nanoseconds
 */
public record Runs(
    long count, long failed, long stores, double work, Moments logWork, Moments logLatency) {
  public static final Runs NONE = new Runs(0, 0, 0, 0, Moments.NONE, Moments.NONE);

  private static final double REMEMBERED_RUNS = 512;

  /** Adds newer runs. Counts stay exact, while the oldest runs fade from the moments. */
  public Runs then(Runs newer) {
    return new Runs(
        count + newer.count,
        failed + newer.failed,
        stores | newer.stores,
        work + newer.work,
        logWork.limitedTo(REMEMBERED_RUNS).plus(newer.logWork),
        logLatency.limitedTo(REMEMBERED_RUNS).plus(newer.logLatency));
  }

  /**
   * The work for each run that finished. A run that was cut off would have needed at least what it
   * had done, and this is the usual estimate of a mean from such censored values.
   */
  public double meanWork() {
    return work / Math.max(1, count - failed);
  }

  void write(Encoder out) {
    out.number(count).number(failed).number(stores).real(work);
    logWork.write(out);
    logLatency.write(out);
  }

  static Runs read(Decoder in) {
    return new Runs(
        in.number(), in.number(), in.number(), in.real(), Moments.read(in), Moments.read(in));
  }
}
