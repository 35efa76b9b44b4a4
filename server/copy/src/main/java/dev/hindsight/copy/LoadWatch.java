package dev.hindsight.copy;

import java.util.concurrent.TimeUnit;

/**
 * Says when a gateway that has no queries should have its copy follow bulk loads, so that the copy
 * is there when they end. For one thread.
 */
final class LoadWatch {
  /**
   * The gateways share a load's work, but each would merge all of it. So more than these wait for
   * the end, and then share one build.
   */
  static final int MOST_FOLLOWERS = 3;

  private static final long FOLLOWERS_QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A build then takes every gateway, so it waits out a client's pause between two loads. */
  private static final long CROWDS_QUIET_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long AFTERMATH_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** What the loads ask of the copy. */
  enum Phase {
    NOTHING,
    /** It takes in what has committed, but is not built anew for being worn. */
    FOLLOW,
    /** It is made whole and tidy. */
    FINISH
  }

  private final boolean follows;
  private long triples = -1;
  private boolean watching;
  private boolean hasBeenBusy;
  private volatile boolean isAmidLoads;
  private long busyNanos;

  LoadWatch(int gateways) {
    follows = gateways <= MOST_FOLLOWERS;
  }

  /**
   * @param countedTriples as the catalog's statistics have them, which only large writes move
   * @param isLarge whether the cluster is more than a trial
   * @param loading whether a load is passing through any gateway
   */
  Phase at(long nanos, long countedTriples, boolean isLarge, boolean loading) {
    boolean grown = triples >= 0 && countedTriples > triples && isLarge;
    triples = countedTriples;
    watching |= grown;
    if (grown || loading) {
      hasBeenBusy = true;
      busyNanos = nanos;
    }
    long endedNanos = nanos - busyNanos - (follows ? FOLLOWERS_QUIET_NANOS : CROWDS_QUIET_NANOS);
    isAmidLoads = hasBeenBusy && endedNanos < 0;
    watching &= endedNanos < AFTERMATH_NANOS;
    if (!watching) {
      return Phase.NOTHING;
    }
    return endedNanos >= 0 ? Phase.FINISH : follows ? Phase.FOLLOW : Phase.NOTHING;
  }

  /** Whether loads are running, or may only be pausing. For any thread. */
  boolean isAmidLoads() {
    return isAmidLoads;
  }
}
