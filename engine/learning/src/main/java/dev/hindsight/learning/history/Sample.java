package dev.hindsight.learning.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;

/**
 * One run, or the fold of many, of one plan for one class of a shape.
 *
 * @param version the newest version of the data that was read
 */
public record Sample(
    Kind kind,
    String shape,
    long shapeClass,
    String plan,
    long version,
    Runs runs,
    List<FanOut> steps) {

  /** Why a sample was taken. All but the first travel whole, and ahead of the first. */
  public enum Kind {
    FOLDED,
    RARE,
    OUTLIER,
    FAILURE,
    TRIAL
  }

  void write(Encoder out) {
    out.number(kind.ordinal()).string(shape).number(shapeClass).string(plan).number(version);
    runs.write(out);
    out.list(steps, (_, step) -> step.write(out));
  }

  static Sample read(Decoder in) {
    return new Sample(
        in.oneOf(Kind.values()),
        in.string(),
        in.number(),
        in.string(),
        in.number(),
        Runs.read(in),
        in.list(FanOut::read));
  }
}
