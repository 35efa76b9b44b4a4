package dev.hindsight.learning.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Comparator;

/**
 * A change of plan for one class of a shape. The highest number holds, whoever made it.
 *
 * @param plan the plan's id, or empty for a return to the baseline
 * @param choices the plan itself, encoded
 * @param work the mean work of a run in the trials that chose it
 * @param timeMillis for people only: no order depends on it
 */
public record Decision(
    String shape,
    long shapeClass,
    long number,
    String plan,
    byte[] choices,
    double work,
    long timeMillis,
    String reason) {

  /** Two gateways may give out one number; everyone then settles on the same one of the two. */
  public static final Comparator<Decision> ORDER =
      Comparator.comparingLong(Decision::number).thenComparing(Decision::plan);

  public boolean isBaseline() {
    return plan.isEmpty();
  }

  public void write(Encoder out) {
    out.string(shape).number(shapeClass).number(number).string(plan).bytes(choices);
    out.real(work).number(timeMillis).string(reason);
  }

  public static Decision read(Decoder in) {
    return new Decision(
        in.string(),
        in.number(),
        in.number(),
        in.string(),
        in.bytes(),
        in.real(),
        in.number(),
        in.string());
  }
}
