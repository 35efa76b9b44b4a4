package dev.hindsight.learning;

import dev.hindsight.learning.history.Moments;

/**
 * A learned plan's right to run, which only paired trials against the baseline extend.
 *
 * <p>Invariant: under traffic, a plan runs for at most {@link #TERM_NANOS} after its last renewal.
 * A class with no traffic costs nothing: its trial falls due with its next query, and it has {@link
 * #GRACE_NANOS} from then. A plan whose trials take many seconds falls due as much earlier.
 */
final class PlanLease {
  static final long TERM_NANOS = 38_000_000_000L;
  static final long GRACE_NANOS = 14_000_000_000L;

  private static final long EARLIEST_RENEWAL_NANOS = 14_000_000_000L;
  private static final long RENEWAL_WINDOW_NANOS =
      TERM_NANOS - GRACE_NANOS - EARLIEST_RENEWAL_NANOS;
  private static final long RETRY_NANOS = 1_000_000_000L;

  private static final double MOST_DRIFT = Math.log(1.4);

  /** Other gateways may see other constants, so their trials stand for only so many runs here. */
  private static final int MOST_RUNS_ON_TRUST = 40;

  /**
   * Other gateways' trials stand for only so long, which with the last lease's term is a minute.
   */
  private static final long MOST_NANOS_ON_TRUST = 60_000_000_000L - TERM_NANOS;

  private boolean granted;
  private long grantedNanos;
  private boolean due;
  private boolean doubted;
  private long dueNanos;
  private long nextTrialNanos;
  private long lastTrialNanos;

  /** The logarithm of the work of each run since the last renewal. */
  private Moments work = Moments.NONE;

  /** What that was when the plan last had a trial of its own. */
  private double triedWork = Double.NEGATIVE_INFINITY;

  private double runsSinceOwnTrial;

  /** The last renewal before any of those runs. */
  private long vouchedNanos;

  /** The plan has passed a trial on this gateway. */
  void renew(long nowNanos) {
    if (granted && work.weight() > 0 && hasDrifted()) {
      triedWork = work.mean();
    }
    runsSinceOwnTrial = 0;
    renewOnTrust(nowNanos);
  }

  /**
   * Whether nothing that has run here calls for a trial of this gateway's own. Among few, any run
   * does. Many would each spend more on trials of rare classes than on their queries.
   */
  boolean mayTrustOthers(boolean amongFew, long nowNanos) {
    return !doubted
        && (work.weight() == 0 || !hasDrifted())
        && runsSinceOwnTrial
            < (amongFew || nowNanos - vouchedNanos > MOST_NANOS_ON_TRUST ? 1 : MOST_RUNS_ON_TRUST);
  }

  /** The plan has passed a trial on another gateway. */
  void renewOnTrust(long nowNanos) {
    vouchedNanos = runsSinceOwnTrial < 1 ? nowNanos : vouchedNanos;
    work = Moments.NONE;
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
    triedWork = Double.NEGATIVE_INFINITY;
    work = Moments.NONE;
    runsSinceOwnTrial = 0;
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
    // Such a plan's next query may take as long to end as the trial that it then calls for.
    double dueAfter =
        Math.min(
            EARLIEST_RENEWAL_NANOS + turn * RENEWAL_WINDOW_NANOS,
            (double) (TERM_NANOS - 2 * lastTrialNanos));
    if (!due && (!granted || nowNanos - grantedNanos >= dueAfter)) {
      due = true;
      dueNanos = nowNanos;
      nextTrialNanos = nowNanos;
    }
    return due && !isPostponed(nowNanos);
  }

  /** Hears how long a trial of heavy queries has taken. */
  void trialTook(long nanos) {
    lastTrialNanos = nanos;
  }

  boolean isPostponed(long nowNanos) {
    return due && nowNanos - nextTrialNanos < 0;
  }

  /** A trial decided nothing, as when a store is down. */
  void postpone(long nowNanos) {
    nextTrialNanos = nowNanos + RETRY_NANOS;
  }

  /**
   * A trial has failed. One bad moment can do that, so this calls for a longer one soon. It extends
   * nothing.
   */
  void doubt(long nowNanos) {
    doubted = true;
    dueNanos = due ? dueNanos : nowNanos;
    due = true;
    postpone(nowNanos);
  }

  boolean isDoubted() {
    return doubted;
  }

  void count(Moments logWork) {
    work = work.plus(logWork);
    runsSinceOwnTrial += logWork.weight();
  }

  /**
   * Its weight in a trial of its whole shape: the queries since its renewal. It is 0 for a plan
   * that needs a trial of its own, being new, in doubt, or dearer than when it last had one.
   */
  long weight() {
    return granted && !doubted && !hasDrifted() ? Math.round(work.weight()) : 0;
  }

  private boolean hasDrifted() {
    return work.mean() > triedWork + MOST_DRIFT;
  }

  boolean isDue() {
    return due;
  }

  boolean hasLapsed(long nowNanos) {
    return due && nanosToLapse(nowNanos) == 0;
  }

  /** For a lease whose trial is due. */
  long nanosToLapse(long nowNanos) {
    return Math.max(GRACE_NANOS - (nowNanos - dueNanos), remainingNanos(nowNanos));
  }

  long remainingNanos(long nowNanos) {
    return granted ? Math.max(0, TERM_NANOS - (nowNanos - grantedNanos)) : 0;
  }
}
