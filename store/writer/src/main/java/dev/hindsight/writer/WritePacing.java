package dev.hindsight.writer;

import java.util.Arrays;

/**
 * Decides whether a process's writes may wait for others, so that they share syncs and Raft
 * entries.
 *
 * <p>Waiting saves most of a write's CPU, and costs clients that arrive independently only some
 * latency. But a few clients that each wait for their last answer would lose most of their
 * throughput. Those show by keeping the number of writes in flight at its peak. Thread-safe.
 */
final class WritePacing {
  private static final long PERIOD_MILLIS = 500;

  /** For so many periods it is remembered that writes have overlapped. */
  private static final int PERIODS = 10;

  /** Independent arrivals stay below this share of their peak, until they are a crowd. */
  private static final double SHARE_OF_PEAK = 0.8;

  /** So many writes in flight make about a thousand a second, even if they wait. */
  private static final int CROWD = 40;

  private final int[] peaks = new int[PERIODS];
  private final boolean amongMany;
  private int period;
  private int inFlight;
  private long periodBeganMillis;
  private long changedMillis;
  private long writeMillis;
  private boolean overlap;
  private boolean patient;

  /**
   * @param amongMany whether the cluster is so large that writes which never overlap here do
   *     elsewhere
   */
  WritePacing(boolean amongMany, long nowMillis) {
    this.amongMany = amongMany;
    periodBeganMillis = nowMillis;
    changedMillis = nowMillis;
  }

  /** Whether writes overlap, and the last was a moment ago. Ask before the next one enters. */
  synchronized boolean isBusy(long nowMillis) {
    return overlap && nowMillis - changedMillis < PERIOD_MILLIS;
  }

  /** Notes a write, and says whether it may wait. */
  synchronized boolean enter(long nowMillis) {
    advance(nowMillis);
    peaks[period] = Math.max(peaks[period], ++inFlight);
    return patient;
  }

  synchronized void leave(long nowMillis) {
    advance(nowMillis);
    inFlight--;
  }

  private void advance(long nowMillis) {
    writeMillis += inFlight * Math.max(0, nowMillis - changedMillis);
    changedMillis = Math.max(changedMillis, nowMillis);
    long elapsedMillis = nowMillis - periodBeganMillis;
    if (elapsedMillis < PERIOD_MILLIS) {
      return;
    }
    double mean = (double) writeMillis / elapsedMillis;
    overlap = amongMany || Arrays.stream(peaks).max().orElseThrow() > 1;
    patient = mean >= CROWD || (overlap && mean <= SHARE_OF_PEAK * peaks[period]);
    for (long left = Math.min(PERIODS, elapsedMillis / PERIOD_MILLIS); left > 0; left--) {
      period = (period + 1) % PERIODS;
      peaks[period] = inFlight;
    }
    periodBeganMillis = nowMillis;
    writeMillis = 0;
  }
}
