package dev.hindsight.gateway.admission;

import dev.hindsight.core.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a newcomer may join one resource's queue, and words its refusal. It is refused as
 * the {@link AdmissionPolicy} says, or to keep an overloaded queue of brief work short. Only such a
 * queue has state here, which its owner guards.
 */
final class LoadShedder {
  final Refusal refusal;
  final OverloadDetector overload = new OverloadDetector();
  private final Refusal delayed;
  private final double waitShare;
  private final boolean brief;

  /** {@code waitShare} is the most of its time that a request should be expected to wait for. */
  LoadShedder(String what, double waitShare, boolean brief) {
    this(what, "too many " + what + " are under way", waitShare, brief);
  }

  /** {@code delay} has the words for a delay that is too long by itself. */
  LoadShedder(String what, String delay, double waitShare, boolean brief) {
    refusal = new Refusal("too many " + what + " are waiting");
    delayed = new Refusal(delay + " for this request's timeout");
    this.waitShare = waitShare;
    this.brief = brief;
  }

  /**
   * Lets a young request in, or throws a {@link Refusal}.
   *
   * @param full whether its client may bring no more just now
   */
  void judge(QueueEstimate estimate, boolean full, long leftNanos, long now) {
    Refusal objection = objection(estimate, full, 0, leftNanos, now);
    if (objection != null) {
      throw objection;
    }
  }

  /** Gives the refusal of a request of any age, or null if it is let in. */
  @Nullable Refusal objection(
      QueueEstimate estimate, boolean full, long ageNanos, long leftNanos, long now) {
    boolean late =
        AdmissionPolicy.refuses(
            new Forecast.Queueing(estimate, waitShare, brief), ageNanos, leftNanos);
    if (!AdmissionPolicy.isYoung(ageNanos)) {
      return late ? refusal : null;
    }
    if ((brief && overload.sheds(estimate, now)) || late || full) {
      return estimate.delayNanos() > Math.max(0, leftNanos) ? delayed : refusal;
    }
    return null;
  }
}
