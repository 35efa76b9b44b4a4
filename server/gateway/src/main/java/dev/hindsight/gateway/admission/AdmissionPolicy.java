package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.LEAST_PROGRESS_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.LONGEST_QUEUE_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.LOST_PER_LEFT;
import static dev.hindsight.gateway.admission.Thresholds.PROGRESS_SHARE;
import static dev.hindsight.gateway.admission.Thresholds.REFUSABLE_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.REVIEW_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.TELLING_REQUESTS;

/**
 * Decides from a request's forecast, its age and its time left whether it is refused. It has no
 * state and reads no clock. A young request is refused if it can expect a long wait, and any other
 * only if it cannot end in time.
 */
public final class AdmissionPolicy {
  private AdmissionPolicy() {}

  /** Whether a refusal at this age is still a quick one. */
  public static boolean isYoung(long ageNanos) {
    return ageNanos <= REFUSABLE_NANOS;
  }

  /** False if the request is to run, or to wait for its turn. */
  public static boolean refuses(Forecast forecast, long ageNanos, long leftNanos) {
    return switch (forecast) {
      case Forecast.Queueing young when isYoung(ageNanos) ->
          timeToBear(young) > (double) Math.max(0, leftNanos);
      // This only bounds the queue. The few that a stall has left there soon end.
      case Forecast.Queueing old ->
          old.queue().isCrowdedFor(Math.min(leftNanos, LONGEST_QUEUE_NANOS));
      case Forecast.Working(double neededNanos) ->
          trust(ageNanos, leftNanos) * (neededNanos + REVIEW_NANOS) >= (double) leftNanos;
      case Forecast.Progress(long doneNanos, long allNanos) ->
          (double) ageNanos * (double) allNanos / (double) Math.max(LEAST_PROGRESS_NANOS, doneNanos)
              > PROGRESS_SHARE * (double) (ageNanos + leftNanos);
      case Forecast.HeldUp(long waitedNanos) -> leftNanos <= waitedNanos / LOST_PER_LEFT;
      case Forecast.Repeating(long roundNanos) -> roundNanos > leftNanos;
    };
  }

  /** The least time that a newcomer must have, for its wait to stay within its share. */
  private static double timeToBear(Forecast.Queueing forecast) {
    QueueEstimate queue = forecast.queue();
    boolean telling = !forecast.brief() || queue.ahead() >= TELLING_REQUESTS;
    return (double) queue.delayNanos()
        + (telling ? (double) queue.waitNanos() / forecast.waitShare() : 0);
  }

  /**
   * A slowdown may pass, so an estimate counts in full only from half of the request's time, and
   * for a quarter at a quarter.
   */
  private static double trust(long ageNanos, long leftNanos) {
    double progress =
        Math.min(1, 2.0 * (double) ageNanos / ((double) ageNanos + (double) leftNanos));
    return progress * progress;
  }
}
