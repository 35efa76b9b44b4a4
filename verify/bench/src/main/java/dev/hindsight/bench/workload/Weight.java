package dev.hindsight.bench.workload;

import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.shape.Constants;
import dev.hindsight.bench.shape.Evaluator;
import dev.hindsight.bench.shape.Outcomes;
import dev.hindsight.bench.shape.Shape;
import java.util.SplittableRandom;

/**
 * What a shape's queries weigh on average, over its distribution of constants.
 *
 * @param heavy the share that read {@link #HEAVY_ENTRIES} or more
 * @param excluded the share of constants that are too heavy for the workload, and never sent
 */
record Weight(double entries, double jsonBytes, double nonEmpty, double heavy, double excluded) {
  static final int HEAVY_ENTRIES = 8_000;

  /** Measures the shape at evenly spaced quantiles of its first constant. */
  static Weight of(Graph graph, Constants constants, Outcomes outcomes, Shape shape, int samples) {
    SplittableRandom random = new SplittableRandom(samples);
    double entries = 0;
    double bytes = 0;
    double nonEmpty = 0;
    double heavy = 0;
    double kept = 0;
    for (int i = 0; i < samples; i++) {
      long[] row = constants.draw(shape, (i + random.nextDouble()) / samples, random);
      Evaluator.Outcome outcome = outcomes.answer(graph, false, shape, row);
      if (outcome != null) {
        kept++;
        entries += outcome.entries();
        bytes += outcome.jsonBytes();
        nonEmpty += outcome.answer().rows() > 0 ? 1 : 0;
        heavy += outcome.entries() >= HEAVY_ENTRIES ? 1 : 0;
      }
    }
    double count = Math.max(1, kept);
    return new Weight(
        entries / count, bytes / count, nonEmpty / count, heavy / count, 1 - kept / samples);
  }
}
