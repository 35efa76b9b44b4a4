package dev.hindsight.gateway.admission;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Map;

/**
 * Tells heavy queries from light ones. A prediction leaves out the time of functions, so what a
 * shape has lately taken on this gateway counts too.
 */
public final class ShapeCosts {
  private static final int MOST_SHAPES = 10_000;

  /** The weight of the newest run. */
  private static final double STEP = 0.25;

  /** No run counts for more, so that one alone never makes its shape heavy. */
  private static final double MOST_MICROS = 3 * Admission.HEAVY_MICROS;

  /** A shape whose mean has fallen below this is forgotten. */
  private static final double LEAST_MICROS = Admission.HEAVY_MICROS / 10;

  private final Map<String, Double> meanMicros =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MOST_SHAPES)
          .<String, Double>build()
          .asMap();

  public boolean isHeavy(String shape, double predictedMicros) {
    return Math.max(predictedMicros, meanMicros.getOrDefault(shape, 0.0)) > Admission.HEAVY_MICROS;
  }

  /** Notes the processor time of a run, whether or not it was cut off. */
  public void ran(String shape, long usedNanos) {
    double micros = Math.min(MOST_MICROS, usedNanos / 1000.0);
    Double known = meanMicros.get(shape);
    if (known != null || micros > Admission.HEAVY_MICROS) {
      double before = known == null ? 0 : known;
      double mean = before + STEP * (micros - before);
      if (mean < LEAST_MICROS) {
        meanMicros.remove(shape);
      } else {
        meanMicros.put(shape, mean);
      }
    }
  }
}
