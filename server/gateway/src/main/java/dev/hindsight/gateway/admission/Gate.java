package dev.hindsight.gateway.admission;

import dev.hindsight.core.Refusal;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a newcomer may join one resource's queue. Whoever has joined is served.
 *
 * <p>A request is refused if its wait would take too much of its timeout. A queue of brief work is
 * also kept short under overload, which it tells from a burst by whether it drains. Its owner
 * guards it.
 */
final class Gate {
  /**
   * What a newcomer finds.
   *
   * @param count how many requests are in hand
   * @param nanos how long those will take
   * @param ahead how many would go before it, when clients take turns
   * @param waitNanos for how long it would wait
   */
  record Outlook(int count, long nanos, int ahead, long waitNanos) {}

  private static final long MILLI = TimeUnit.MILLISECONDS.toNanos(1);

  /** So many clients that each wait for their answer are no overload. */
  static final int FEW = 32;

  /** Nor are so many, while a process is new or their queue is. */
  private static final int MANY = 96;

  /** Of brief work, fewer than this say little about the wait. */
  private static final int TELLING = 4;

  /** A queue shorter than this is drained. Under overload it is kept to half as much. */
  private static final long SHORT_NANOS = 20 * MILLI;

  /** No burst is queued for longer. */
  private static final long LONGEST_NANOS = 2000 * MILLI;

  /** A queue is overload once it has stood for so long: if it is long, if it is not, or anyhow. */
  private static final long LONG_STANDS_NANOS = 100 * MILLI;

  private static final long SHORT_STANDS_NANOS = 500 * MILLI;
  private static final long ANY_STANDS_NANOS = 1000 * MILLI;

  /** Catching up after a stall takes so many times as long, at four fifths of the capacity. */
  private static final int CATCHING_UP = 4;

  /** Overload is over once nobody has been shed for this long. */
  private static final long SHEDDING_NANOS = 300 * MILLI;

  /** A new process gets several times faster in this time, so its queue says nothing yet. */
  static final long WARMING_NANOS = 30_000 * MILLI;

  private final Refusal refusal;
  private final double waitShare;
  private final boolean brief;

  private @Nullable ArrivalRate demand;
  private long openedNanos;
  private long drainedNanos;
  private long servedNanos;
  private long excusedUntilNanos;
  private long shedNanos;

  /** {@code waitShare} is the most of its time that a request should be expected to wait for. */
  Gate(String what, double waitShare, boolean brief) {
    refusal = new Refusal("too many " + what + " are waiting");
    this.waitShare = waitShare;
    this.brief = brief;
  }

  void served(long now) {
    servedNanos = now;
  }

  /**
   * Lets a request in, or throws a {@link Refusal}.
   *
   * @param full whether its client has used up its room to wait in
   */
  void judge(Outlook outlook, boolean full, long leftNanos, long now) {
    boolean late =
        outlook.ahead >= (brief ? TELLING : 0)
            && (double) outlook.waitNanos > waitShare * (double) leftNanos;
    if ((brief && sheds(outlook, now)) || late || full) {
      throw refusal;
    }
  }

  private boolean sheds(Outlook outlook, long now) {
    if (demand == null) {
      demand = new ArrivalRate(now);
      openedNanos = now;
      drainedNanos = now;
      servedNanos = now;
      excusedUntilNanos = now;
      shedNanos = now - SHEDDING_NANOS;
    }
    demand.countOne(now);
    long stallNanos = now - servedNanos;
    long excusedNanos = Math.min(CATCHING_UP * stallNanos, ANY_STANDS_NANOS);
    if (stallNanos > SHORT_NANOS && excusedNanos > excusedUntilNanos - now) {
      excusedUntilNanos = now + excusedNanos;
    }
    boolean shedding = now - shedNanos < SHEDDING_NANOS;
    long shortNanos = shedding ? SHORT_NANOS / 2 : SHORT_NANOS;
    if (outlook.count < FEW || outlook.nanos <= shortNanos) {
      drainedNanos = now;
    }
    if (outlook.ahead < FEW || outlook.waitNanos <= shortNanos) {
      return false;
    }
    if (now - openedNanos > WARMING_NANOS
        && (shedding || stands(outlook, demand.hasRisen(), now))) {
      shedNanos = now;
      return true;
    }
    return outlook.ahead >= MANY && outlook.waitNanos > LONGEST_NANOS;
  }

  private boolean stands(Outlook outlook, boolean demandHasRisen, long now) {
    long stoodNanos = now - drainedNanos;
    if (now - excusedUntilNanos < 0) {
      return stoodNanos > ANY_STANDS_NANOS;
    }
    // Waiting to be sure of a surge would let it take all of its clients' connections.
    return (demandHasRisen && outlook.count > MANY * 3 / 2)
        || stoodNanos > (outlook.nanos > 2 * SHORT_NANOS ? LONG_STANDS_NANOS : SHORT_STANDS_NANOS);
  }
}
