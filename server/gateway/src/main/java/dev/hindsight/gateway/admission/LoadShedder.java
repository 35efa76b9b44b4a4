package dev.hindsight.gateway.admission;

import dev.hindsight.core.Refusal;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a newcomer may join one resource's queue. Whoever has joined is served, unless it
 * {@linkplain #isHopeless cannot end in time} after all.
 *
 * <p>A request is refused if its wait would take too much of its timeout. A queue of brief work is
 * also kept short under overload, which it tells from a burst or a pause by whether it drains. Only
 * such a gate has state, which its owner guards.
 */
final class LoadShedder {
  /**
   * What a newcomer finds.
   *
   * @param count how many requests are in hand
   * @param nanos how long those will take
   * @param ahead how many would go before it, when clients take turns
   * @param waitNanos for how long it would wait
   * @param delayNanos for how long it would wait for something else, even if it were alone
   */
  record QueueEstimate(int count, long nanos, int ahead, long waitNanos, long delayNanos) {
    QueueEstimate(int count, long nanos, int ahead, long waitNanos) {
      this(count, nanos, ahead, waitNanos, 0);
    }

    static QueueEstimate ofDelay(long nanos) {
      return new QueueEstimate(0, 0, 0, 0, nanos);
    }
  }

  private static final long MILLI = TimeUnit.MILLISECONDS.toNanos(1);

  /** So many clients that each wait for their answer are no overload. */
  static final int FEW = 32;

  /** Nor are so many, while a process is new or their queue is. */
  private static final int MANY = 96;

  /** Of brief work, fewer than this say little about the wait. */
  private static final int TELLING = 4;

  /** A shorter queue is drained. Under overload it is kept to this. */
  private static final long SHORT_NANOS = 10 * MILLI;

  /**
   * The same while clients have no connection to spare, since the rest of it then waits in them.
   */
  private static final long SHORTEST_NANOS = 2 * MILLI;

  /** For how long connections are idle follows about so many requests, and at most so long each. */
  private static final int IDLES_REMEMBERED = 1024;

  private static final long LONGEST_IDLE_NANOS = 1000 * MILLI;

  /**
   * The queue of a full pool also empties whenever its client or the ledger pauses. So one that has
   * stood may be short for half as long, up to this, and still stand.
   */
  private static final long LONGEST_DIP_NANOS = 100 * MILLI;

  private static final long LONG_NANOS = 100 * MILLI;

  /** No burst is queued for longer. */
  private static final long LONGEST_NANOS = 2000 * MILLI;

  /**
   * A queue has so long to begin to drain: if more requests come than usual, if it is long, and
   * anyhow. Even a short one may hold all its clients' connections, and hide a long one there.
   */
  private static final long RISING_PATIENCE_NANOS = 200 * MILLI;

  private static final long LONG_PATIENCE_NANOS = 1000 * MILLI;
  private static final long PATIENCE_NANOS = 2000 * MILLI;

  /** From its peak it must fall at a pace that ends it within this time. */
  private static final long DRAINING_NANOS = 8000 * MILLI;

  /** Overload is over once, for this long, few of the arrivals have been shed. */
  private static final long SHEDDING_NANOS = 300 * MILLI;

  /** Pauses alone make a short queue overflow for up to one in so many. */
  private static final int RARELY = 16;

  /** A new process gets several times faster in this time, so its queue has longer to drain. */
  static final long WARMING_NANOS = 30_000 * MILLI;

  private static final long WARMING_PATIENCE_NANOS = 4000 * MILLI;

  /** How often a request that waits is judged again. */
  static final long REVIEW_NANOS = 100 * MILLI;

  final Refusal refusal;
  private final Refusal delayed;
  private final double waitShare;
  private final boolean brief;

  private @Nullable ArrivalRate demand;
  private long openedNanos;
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

  /** {@code waitShare} is the most of its time that a request should be expected to wait for. */
  LoadShedder(String what, double waitShare, boolean brief) {
    this(what, "too many " + what + " are under way", waitShare, brief);
  }

  /** The same, with the words for a delay that is too long by itself. */
  LoadShedder(String what, String delay, double waitShare, boolean brief) {
    refusal = new Refusal("too many " + what + " are waiting");
    delayed = new Refusal(delay + " for this request's timeout");
    this.waitShare = waitShare;
    this.brief = brief;
  }

  /**
   * Lets a request in, or throws a {@link Refusal}.
   *
   * @param full whether its client may bring no more just now
   */
  void judge(QueueEstimate estimate, boolean full, long leftNanos, long now) {
    double neededNanos =
        (double) estimate.delayNanos
            + (estimate.ahead >= (brief ? TELLING : 0)
                ? (double) estimate.waitNanos / waitShare
                : 0);
    boolean late = neededNanos > (double) Math.max(0, leftNanos);
    if ((brief && sheds(estimate, now)) || late || full) {
      throw estimate.delayNanos > Math.max(0, leftNanos) ? delayed : refusal;
    }
  }

  /**
   * Judges a newcomer that is too old for a quick refusal. It is refused only to bound the queue.
   * The few that a stall has left there seem slow by their wait, and soon end.
   */
  void judgeOld(QueueEstimate estimate, long leftNanos) {
    if (estimate.ahead >= MANY && estimate.waitNanos > Math.min(leftNanos, LONGEST_NANOS)) {
      throw refusal;
    }
  }

  /**
   * Whether a request that was let in should be refused after all, since it is expected to need
   * more time than it has. A slowdown may pass, so the estimate counts in full only from half of
   * the request's time, and for a quarter at a quarter.
   */
  static boolean isHopeless(double neededNanos, long ageNanos, long leftNanos) {
    double progress =
        Math.min(1, 2.0 * (double) ageNanos / ((double) ageNanos + (double) leftNanos));
    return progress * progress * (neededNanos + REVIEW_NANOS) >= (double) leftNanos;
  }

  /** Hears for how long a newcomer's connection had been without a request. */
  void connectionWasIdle(long nanos) {
    idleNanos += (Math.min(nanos, LONGEST_IDLE_NANOS) - idleNanos) / IDLES_REMEMBERED;
  }

  private static boolean isTooLong(QueueEstimate estimate) {
    return estimate.ahead >= MANY && estimate.waitNanos > LONGEST_NANOS;
  }

  private long shortNanos() {
    return Math.clamp(idleNanos / 2, SHORTEST_NANOS, SHORT_NANOS);
  }

  private boolean sheds(QueueEstimate estimate, long now) {
    if (demand == null) {
      demand = new ArrivalRate(now);
      openedNanos = now;
      judgedNanos = now;
      drainedNanos = now;
      modestNanos = now;
    }
    demand.countOne(now);
    boolean warm = now - openedNanos > WARMING_NANOS;
    boolean overloaded =
        stands(estimate, demand, now) && (warm || (now - modestNanos > WARMING_PATIENCE_NANOS));
    if (shedding ? now - countedSinceNanos > SHEDDING_NANOS : overloaded) {
      boolean often = shed * RARELY > arrived || (shed > 0 && shortNanos() < SHORT_NANOS);
      shedding = overloaded || (often && now - countedSinceNanos < LONG_PATIENCE_NANOS);
      countedSinceNanos = now;
      arrived = 0;
      shed = 0;
    }
    if (!shedding) {
      return isTooLong(estimate);
    }
    boolean over = estimate.ahead >= (warm ? FEW : MANY) && estimate.waitNanos > shortNanos();
    arrived++;
    shed += over ? 1 : 0;
    return over;
  }

  /** Follows the queue's length, and says whether it shows an overload. */
  private boolean stands(QueueEstimate estimate, ArrivalRate arrivals, long now) {
    if (estimate.count < FEW || estimate.nanos <= LONG_NANOS) {
      modestNanos = now;
    }
    boolean isShort = estimate.count < FEW || estimate.nanos <= shortNanos();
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
    } else if (estimate.count >= peak) {
      peak = estimate.count;
      peakNanos = now;
    }
    // Waiting to be sure of a surge would let it take all of its clients' connections.
    if (estimate.count > MANY * 3 / 2
        && estimate.waitNanos > 2 * SHORT_NANOS
        && arrivals.hasDoubled()) {
      return true;
    }
    boolean due =
        now - drainedNanos > (arrivals.isAboveUsual() ? RISING_PATIENCE_NANOS : PATIENCE_NANOS)
            || now - modestNanos > LONG_PATIENCE_NANOS;
    return due
        && !isShort
        && estimate.count >= peak * (1 - (double) (now - peakNanos) / DRAINING_NANOS);
  }
}
