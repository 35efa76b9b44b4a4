package dev.hindsight.ledger.member;

import dev.hindsight.ledger.protocol.Pacer;
import dev.hindsight.ledger.protocol.RoundTerms;
import dev.hindsight.ledger.protocol.Scheduler;

/**
 * The share of a large cluster's nodes that a member invites to go round their relays. It grows in
 * small steps while the member has time to spare, and shrinks in proportion when it has not. See
 * journal/direct-rounds.md. Thread-safe.
 */
final class RoomForRounds {
  private static final long PERIOD_NANOS = 100_000_000;

  /** So that nodes make their connections over a few seconds. */
  private static final int STEP_PERCENT = 4;

  /** With a longer pace, the way through a relay is the quicker. */
  private static final long LONGEST_PACE_NANOS = 8_000_000;

  /** Between this load and a full one the share stays, so that nodes keep their routes. */
  private static final double LIGHT_LOAD = 0.85;

  /** Cores can be full with fewer rounds than expected, as when each carries many commits. */
  private static final double FULL_CORES = 0.75;

  private static final double BUSY_CORES = 0.6;

  /** With a lighter load of rounds, they are not what fills the cores. */
  private static final double SLIGHT_LOAD = 0.1;

  private static final double LEAST_CUT = 0.95;
  private static final double DEEPEST_CUT = 0.5;

  private final Scheduler machine;
  private final int cores;
  private long periodBeganNanos;
  private long requests;
  private long longestPaceNanos;
  private int percent;

  RoomForRounds(Scheduler machine, int cores) {
    this.machine = machine;
    this.cores = cores;
    periodBeganNanos = machine.nanos();
  }

  /**
   * Counts a request for the version or the feed, and gives the share.
   *
   * @param paceNanos the pace that was set for a node which asked without a relay, or else 0
   */
  synchronized int count(long paceNanos) {
    requests++;
    longestPaceNanos = Math.max(longestPaceNanos, paceNanos);
    long elapsedNanos = machine.nanos() - periodBeganNanos;
    if (elapsedNanos > PERIOD_NANOS && Pacer.isLarge(cores)) {
      adjust((double) (requests * Pacer.nanosPerRound(cores)) / elapsedNanos);
      periodBeganNanos += elapsedNanos;
      requests = 0;
      longestPaceNanos = 0;
    }
    return percent;
  }

  private void adjust(double load) {
    double coreUse = load > SLIGHT_LOAD ? machine.coreUse() : 0;
    if (longestPaceNanos > LONGEST_PACE_NANOS || coreUse > FULL_CORES) {
      percent = (int) (percent * Math.clamp(1 / load, DEEPEST_CUT, LEAST_CUT));
    } else if (load < LIGHT_LOAD && coreUse < BUSY_CORES) {
      percent = Math.min(RoundTerms.ALL, percent + STEP_PERCENT);
    }
  }
}
