package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.REFUSABLE_NANOS;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Refusal;
import dev.hindsight.wire.ClientShare;
import dev.hindsight.wire.RunQueue;
import org.jspecify.annotations.Nullable;

/**
 * Judges one client's requests as they reach one event loop. It holds nothing of any request, so it
 * can judge one that has not been decoded. For that loop's thread.
 */
public final class Door {
  private final Admission admission;
  private final LoopResources resources;
  private final ClientQueues queues;

  Door(Admission admission, LoopResources resources, ClientQueues queues) {
    this.admission = admission;
    this.resources = resources;
    this.queues = queues;
  }

  /**
   * Gives the refusal of a request that would wait too long for the loop.
   *
   * @param idleNanos for how long its connection had been without a request
   */
  @Nullable Refusal objection(
      ClientShare share, long idleNanos, long ageNanos, long leftNanos, long now) {
    resources.cpu.overload.connectionWasIdle(idleNanos);
    return resources.objection(share, admission.snapshots().nanos(), ageNanos, leftNanos, now);
  }

  /** Whether a query gets the same refusal as an earlier one, whatever its timeout. */
  @SuppressWarnings("ReferenceEquality")
  public boolean refusesAgain(HindsightException earlier, long idleNanos, long ageNanos, long now) {
    Refusal refusal = objection(queues.queries(), idleNanos, ageNanos, Long.MAX_VALUE, now);
    if (refusal == null || admission.snapshots().explain(refusal) != earlier) {
      return false;
    }
    queues.client().refusals.increment();
    return true;
  }

  /**
   * Hears of a refusal, and says for how long to hold it back.
   *
   * @param repeated whether its connection was told to retry later, and did not wait
   */
  public long refused(boolean repeated, long ageNanos, long now) {
    // A client that has met its own limit says nothing of the gateway.
    if (!queues.client().isLimited()) {
      admission.strained(now);
      RunQueue.of(resources.loop).listenOften();
    }
    return Math.min(resources.spacing.holdNanos(repeated, now), REFUSABLE_NANOS - ageNanos);
  }
}
