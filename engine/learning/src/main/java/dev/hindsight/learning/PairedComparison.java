package dev.hindsight.learning;

import java.util.ArrayList;
import java.util.List;

/**
 * Whether a challenger needs less work than the incumbent, from pairs of runs on the same
 * constants.
 *
 * <p>It is the ratio of the sums that counts, since that is what throughput follows. The challenger
 * wins when the 95% upper bound on that ratio is under {@link #MARGIN}.
 *
 * <p>Heavy runs are too dear to repeat until a small gain is certain, and so is guarding one. There
 * the challenger must gain much, is cut off sooner, and wins on a few pairs.
 */
final class PairedComparison {
  static final double MARGIN = 0.92;

  static final double HEAVY_MARGIN = 0.72;

  /** On a copy, work says less of time: what one step costs varies severalfold. */
  private static final double HEAVY_MARGIN_ON_COPY = 0.5;

  /** Where proofs leave nothing to ask, every plan costs next to nothing, and none may win. */
  private static final double LEAST_SAVING_MICROS = 5;

  /** Pairs from which the spread of the ratio is taken as seen. */
  private static final int LEAST_PAIRS = 3;

  /** With fewer, it is taken to be this: twice the standard deviation of the ratio's logarithm. */
  private static final double PRIOR_WIDTH = 1.4;

  /** One heavy query can outweigh the rest, and then says nothing of how its own ratio varies. */
  private static final double LEAST_NOISE = 0.1;

  /**
   * Student's t by degrees of freedom from 1: at 97.5%, because the bound is looked at after every
   * pair.
   */
  private static final double[] STUDENT = {
    12.7, 4.30, 3.18, 2.78, 2.57, 2.45, 2.36, 2.31, 2.26, 2.23, 2.20
  };

  private final List<double[]> pairs = new ArrayList<>();
  private final double incumbentMean;
  private final int queries;
  private final boolean onCopy;
  private double challenger;
  private double incumbent;

  /** For a trial that has so many queries to draw on. */
  PairedComparison(double incumbentMean, int queries, boolean onCopy) {
    this.onCopy = onCopy;
    this.incumbentMean = incumbentMean;
    this.queries = queries;
  }

  boolean isHeavy() {
    return incumbentMean >= Forecast.HEAVY_MICROS;
  }

  /** The ratio that the challenger has to stay under. */
  double margin() {
    return !isHeavy() ? MARGIN : onCopy ? HEAVY_MARGIN_ON_COPY : HEAVY_MARGIN;
  }

  /** The work at which the challenger has lost, where the incumbent needed this much. */
  double cutOff(double incumbentMicros) {
    double both = incumbent + incumbentMicros;
    return (isHeavy() ? Math.sqrt(margin()) * both : both + incumbentMean / 2) - challenger;
  }

  void add(double challengerMicros, double incumbentMicros) {
    pairs.add(new double[] {challengerMicros, incumbentMicros});
    challenger += challengerMicros;
    incumbent += incumbentMicros;
  }

  int pairs() {
    return pairs.size();
  }

  double ratio() {
    return challenger / Math.max(1, incumbent);
  }

  /** The ratio for the middle query, which a few heavy ones cannot move. */
  double medianRatio() {
    return pairs.stream()
        .mapToDouble(pair -> pair[0] / Math.max(1, pair[1]))
        .sorted()
        .toArray()[pairs.size() / 2];
  }

  double meanMicros() {
    return challenger / pairs.size();
  }

  double incumbentMeanMicros() {
    return incumbent / pairs.size();
  }

  double upperBound() {
    int count = pairs.size();
    double ratio = ratio();
    if (count < LEAST_PAIRS) {
      return ratio * Math.exp(PRIOR_WIDTH / Math.sqrt(count));
    }
    double squares =
        pairs.stream().mapToDouble(pair -> Math.pow(pair[0] - ratio * pair[1], 2)).sum();
    double floor = pairs.stream().mapToDouble(pair -> Math.pow(LEAST_NOISE * pair[0], 2)).sum();
    double error = Math.sqrt(squares * count / (count - 1) + floor) / Math.max(1, incumbent);
    return ratio + STUDENT[Math.min(count - 2, STUDENT.length - 1)] * error;
  }

  /** Only once the pairs weigh as much as a mean run, lest light queries alone decide. */
  boolean isWon() {
    return !pairs.isEmpty()
        && incumbent >= incumbentMean
        && incumbent - challenger >= LEAST_SAVING_MICROS * pairs.size()
        && ratio() < margin()
        && (upperBound() < MARGIN || isWonOnFewPairs());
  }

  private boolean isWonOnFewPairs() {
    return isHeavy()
        && pairs.size() >= Math.clamp(queries, 2, LEAST_PAIRS)
        && medianRatio() < MARGIN;
  }

  /** Whether it is no better, over queries that include a fair share of the heavy ones. */
  boolean isHopeless() {
    return pairs.size() >= 2 && incumbent >= 1.5 * incumbentMean && ratio() > margin();
  }
}
