package dev.hindsight.copy;

import java.util.concurrent.TimeUnit;

/**
 * Says when bulk loads have just ended, so that a gateway with no queries builds its copy.
 * Following them while they run gives it later: see journal/copies-and-loads.md. For one thread.
 */
final class LoadWatch {
  /** Loads wait for a copy once it is there, so this outlasts a client's pause between two. */
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long AFTERMATH_NANOS = TimeUnit.SECONDS.toNanos(10);

  private long triples = -1;
  private boolean hasGrown;
  private long busyNanos;
  private volatile boolean isAmidLoads;

  /**
   * Whether loads have made the cluster grow, and ended a short while ago.
   *
   * @param countedTriples as the catalog's statistics have them, which only large writes move
   * @param isLarge whether the cluster is more than a trial
   * @param loading whether a load is passing through any gateway
   */
  boolean haveJustEnded(long nanos, long countedTriples, boolean isLarge, boolean loading) {
    boolean grows = triples >= 0 && countedTriples > triples && isLarge;
    triples = countedTriples;
    busyNanos = grows || loading ? nanos : busyNanos;
    isAmidLoads = grows || loading || (isAmidLoads && nanos - busyNanos < QUIET_NANOS);
    hasGrown = (hasGrown || grows) && nanos - busyNanos < QUIET_NANOS + AFTERMATH_NANOS;
    return hasGrown && !isAmidLoads;
  }

  /** Whether loads are running, or may only be pausing. For any thread. */
  boolean isAmidLoads() {
    return isAmidLoads;
  }
}
