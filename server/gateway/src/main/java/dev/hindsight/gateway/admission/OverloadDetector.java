package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.DRAINING_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.FEW_REQUESTS;
import static dev.hindsight.gateway.admission.Thresholds.LONGEST_DIP_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.LONGEST_QUEUE_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.LONG_PATIENCE_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.LONG_QUEUE_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.MANY_REQUESTS;
import static dev.hindsight.gateway.admission.Thresholds.PATIENCE_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.RARELY_SHED;
import static dev.hindsight.gateway.admission.Thresholds.RISING_PATIENCE_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.SHEDDING_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.SHORTEST_QUEUE_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.SHORT_QUEUE_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.WARMING_PATIENCE_NANOS;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a queue of brief work short under overload, which it tells from a burst or a pause by
 * whether the queue drains. Its owner guards its state.
 */
final class OverloadDetector {
  /** For how long connections are idle follows about so many requests, and at most so long each. */
  private static final int IDLES_REMEMBERED = 1024;

  private static final long LONGEST_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private @Nullable ArrivalRate demand;
  private @Nullable Coldness coldness;
  private long judgedNanos;
  private long idleNanos = LONGEST_IDLE_NANOS;
  private long dipLeftNanos;
  private boolean wasShort;

  /** When the queue was last drained, when last not long, and its peak since it drained. */
  private long drainedNanos;

  private long modestNanos;
  private int peak;
  private long peakNanos;

  private boolean shedding;
  private long countedSinceNanos;
  private int arrived;
  private int shed;

  /** Hears for how long a newcomer's connection had been without a request. */
  void connectionWasIdle(long nanos) {
    idleNanos += (Math.min(nanos, LONGEST_IDLE_NANOS) - idleNanos) / IDLES_REMEMBERED;
  }

  private long shortNanos() {
    return Math.clamp(idleNanos / 2, SHORTEST_QUEUE_NANOS, SHORT_QUEUE_NANOS);
  }

  /** Hears of a newcomer, and says whether it is to be refused to keep the queue short. */
  boolean sheds(QueueEstimate estimate, long now) {
    if (demand == null || coldness == null) {
      demand = new ArrivalRate(now);
      coldness = new Coldness(now);
      judgedNanos = now;
      drainedNanos = now;
      modestNanos = now;
    }
    demand.countOne(now);
    coldness.arrived(estimate, now);
    boolean warm = coldness.isOver();
    boolean overloaded =
        stands(estimate, demand, now) && (warm || hasStoppedGaining(coldness, now));
    if (shedding ? now - countedSinceNanos > SHEDDING_NANOS : overloaded) {
      boolean often =
          shed * RARELY_SHED > arrived || (shed > 0 && shortNanos() < SHORT_QUEUE_NANOS);
      shedding = overloaded || (often && now - countedSinceNanos < LONG_PATIENCE_NANOS);
      countedSinceNanos = now;
      arrived = 0;
      shed = 0;
    }
    if (!shedding) {
      // Costs that a new process has measured overstate its queue, unlike those that it guesses.
      boolean overstated = !warm && estimate.nanos() > LONG_QUEUE_NANOS;
      return estimate.isCrowdedFor(overstated ? WARMING_PATIENCE_NANOS : LONGEST_QUEUE_NANOS);
    }
    boolean over =
        estimate.ahead() >= (warm ? FEW_REQUESTS : MANY_REQUESTS)
            && estimate.waitNanos() > shortNanos();
    arrived++;
    shed += over ? 1 : 0;
    return over;
  }

  /** Whether a new process's queue has been long for a while, in which it got no faster. */
  private boolean hasStoppedGaining(Coldness of, long now) {
    return Math.min(now - modestNanos, now - of.gainedNanos()) > WARMING_PATIENCE_NANOS;
  }

  /** Follows the queue's length, and says whether it shows an overload. */
  private boolean stands(QueueEstimate estimate, ArrivalRate arrivals, long now) {
    if (estimate.count() < FEW_REQUESTS || estimate.nanos() <= LONG_QUEUE_NANOS) {
      modestNanos = now;
    }
    boolean isShort = estimate.count() < FEW_REQUESTS || estimate.nanos() <= shortNanos();
    long gapNanos = now - judgedNanos;
    judgedNanos = now;
    // A loop reads in batches, so the gap goes by the last of a batch, who found all of it.
    boolean dipped = wasShort || gapNanos > LONGEST_DIP_NANOS;
    wasShort = isShort;
    dipLeftNanos =
        Math.clamp(dipLeftNanos + (dipped ? -gapNanos : gapNanos / 2), 0, LONGEST_DIP_NANOS);
    if (isShort && dipLeftNanos == 0) {
      drainedNanos = now;
      peak = 0;
    } else if (estimate.count() >= peak) {
      peak = estimate.count();
      peakNanos = now;
    }
    // Waiting to be sure of a surge would let it take all of its clients' connections.
    if (estimate.count() > MANY_REQUESTS * 3 / 2
        && estimate.waitNanos() > 2 * SHORT_QUEUE_NANOS
        && arrivals.hasDoubled()) {
      return true;
    }
    boolean due =
        now - drainedNanos > (arrivals.isAboveUsual() ? RISING_PATIENCE_NANOS : PATIENCE_NANOS)
            || now - modestNanos > LONG_PATIENCE_NANOS;
    return due
        && !isShort
        && estimate.count() >= peak * (1 - (double) (now - peakNanos) / DRAINING_NANOS);
  }
}
