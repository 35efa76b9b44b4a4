package dev.hindsight.gateway.admission;

/** What is expected of the rest of a request's time. {@link AdmissionPolicy} judges it. */
public sealed interface Forecast {
  /**
   * A request has come to a queue.
   *
   * @param waitShare the most of its time that it should be expected to wait for
   * @param brief whether the queue's work is so brief that a few requests say little of the wait
   */
  record Queueing(QueueEstimate queue, double waitShare, boolean brief) implements Forecast {}

  /** A request that was let in is expected to need so much more time, for work and waits. */
  record Working(double neededNanos) implements Forecast {}

  /** A request has lost so much time to others, and may go on losing it. */
  record HeldUp(long waitedNanos) implements Forecast {}

  /** An update must begin again, and its quickest round so far took this long. */
  record Repeating(long roundNanos) implements Forecast {}

  /** It has done so much of all the work that it may need, and is to go on at that speed. */
  record Progress(long doneNanos, long allNanos) implements Forecast {}
}
