package dev.hindsight.gateway.admission;

/**
 * What a newcomer finds in a queue.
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

  /** This queue, without some work that is always there. */
  QueueEstimate beyond(long usualNanos) {
    return new QueueEstimate(
        count,
        Math.max(0, nanos - usualNanos),
        ahead,
        Math.max(0, waitNanos - usualNanos),
        delayNanos);
  }

  /** Whether it would wait for longer than some time, behind more than a stall leaves. */
  boolean isCrowdedFor(long limitNanos) {
    return ahead >= Thresholds.MANY_REQUESTS && waitNanos > limitNanos;
  }
}
