package dev.hindsight.learning;

/**
 * A learned plan's right to run, which only paired trials against the baseline extend.
 *
 * <p>Invariant: under traffic, a plan runs for at most {@link #TERM_NANOS} after its last renewal.
 * A class with no traffic costs nothing: its trial falls due with its next query, and it has {@link
 * #GRACE_NANOS} from then.
 */
final class Lease {
  static final long TERM_NANOS = 34_000_000_000L;
  static final long GRACE_NANOS = 6_000_000_000L;

  private static final long EARLIEST_RENEWAL_NANOS = 14_000_000_000L;
  private static final long RENEWAL_WINDOW_NANOS = 14_000_000_000L;
  private static final long RETRY_NANOS = 1_000_000_000L;

  private boolean granted;
  private long grantedNanos;
  private boolean due;
  private boolean doubted;
  private long dueNanos;
  private long nextTrialNanos;

  void renew(long nowNanos) {
    granted = true;
    grantedNanos = nowNanos;
    due = false;
    doubted = false;
  }

  /** Opens the window for renewal now. Turns still differ, so trials do not all start at once. */
  void shorten(long nowNanos) {
    if (nowNanos - grantedNanos < EARLIEST_RENEWAL_NANOS) {
      grantedNanos = nowNanos - EARLIEST_RENEWAL_NANOS;
    }
  }

  /** For a plan whose latency has not been checked. */
  void probation() {
    granted = false;
    due = false;
    doubted = false;
  }

  /**
   * Hears of traffic, and returns whether a trial is due.
   *
   * @param turn from 0 to 1: where in the window this gateway's turn comes
   */
  boolean onTraffic(long nowNanos, double turn) {
    if (!due
        && (!granted
            || nowNanos - grantedNanos >= EARLIEST_RENEWAL_NANOS + turn * RENEWAL_WINDOW_NANOS)) {
      due = true;
      dueNanos = nowNanos;
      nextTrialNanos = nowNanos;
    }
    return due && nowNanos - nextTrialNanos >= 0;
  }

  /** A trial decided nothing, as when a store is down. */
  void postpone(long nowNanos) {
    nextTrialNanos = nowNanos + RETRY_NANOS;
  }

  /**
   * A trial has failed. One bad moment can do that, so the first time it returns true and calls for
   * another soon. That extends nothing.
   */
  boolean doubt(long nowNanos) {
    boolean first = !doubted;
    doubted = true;
    postpone(nowNanos);
    return first;
  }

  boolean isDue() {
    return due;
  }

  boolean hasLapsed(long nowNanos) {
    return due && nowNanos - dueNanos >= GRACE_NANOS && remainingNanos(nowNanos) == 0;
  }

  long remainingNanos(long nowNanos) {
    return granted ? Math.max(0, TERM_NANOS - (nowNanos - grantedNanos)) : 0;
  }
}
