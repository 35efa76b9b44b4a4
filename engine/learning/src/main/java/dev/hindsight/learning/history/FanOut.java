package dev.hindsight.learning.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * The rows that a step gave, beside those that the catalog expected from the same input. Their
 * ratio stays meaningful when the data grows.
 *
 * @param key names the step within its shape
 * @param signature names the steps of any shape that are like it
 */
public record FanOut(long key, long signature, double runs, double actual, double expected) {
  /** A step that never gave a row is taken to give this many in all its runs together. */
  private static final double UNSEEN_ROWS = 0.3;

  private static final double REMEMBERED_RUNS = 256;

  /** What to multiply the catalog's fan-out by. */
  public double ratio() {
    return actual > 0 ? actual / expected : Math.min(1, UNSEEN_ROWS / expected);
  }

  /** Adds newer runs, and lets the oldest fade. */
  public FanOut then(FanOut newer) {
    double kept = Math.min(1, REMEMBERED_RUNS / runs);
    return new FanOut(
        key,
        signature,
        runs * kept + newer.runs,
        actual * kept + newer.actual,
        expected * kept + newer.expected);
  }

  FanOut faded() {
    double kept = 0.5 / Math.max(0.5, runs);
    return new FanOut(key, signature, runs * kept, ratio() * expected * kept, expected * kept);
  }

  void write(Encoder out) {
    out.fixed(key).fixed(signature).real(runs).real(actual).real(expected);
  }

  static FanOut read(Decoder in) {
    return new FanOut(in.fixed(), in.fixed(), in.real(), in.real(), in.real());
  }
}
