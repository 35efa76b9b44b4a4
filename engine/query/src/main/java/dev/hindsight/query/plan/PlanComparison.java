package dev.hindsight.query.plan;

/**
 * Whether the median latency of a learned plan or a view is no worse than the baseline's: a sign
 * test on pairs of runs, which stops as soon as it is clear.
 *
 * <p>A pair that met a stalled replica is not timed, but compared by work. Such pairs may keep a
 * plan in use, as they must on a saturated machine, but no plan changes on their word.
 */
public final class PlanComparison {
  public enum Verdict {
    HOLDS,
    FAILS,
    UNDECIDED
  }

  /** Closer latencies than this are a tie, which the plan that does less work keeps. */
  private static final double TOLERANCE = 1.1;

  private static final int ROUT_POINTS = 2;
  private static final int SPARE_TURNS = 3;

  private final double tolerance;
  private final int leadToHold;
  private final int deficitToFail;
  private final int maxPairs;
  private final int leadAtTheEnd;
  private int pairs;
  private int lead;
  private int timedPairs;
  private int timedLead;
  private boolean endedEarly;

  private PlanComparison(
      double tolerance, int leadToHold, int deficitToFail, int maxPairs, int leadAtTheEnd) {
    this.tolerance = tolerance;
    this.leadToHold = leadToHold;
    this.deficitToFail = deficitToFail;
    this.maxPairs = maxPairs;
    this.leadAtTheEnd = leadAtTheEnd;
  }

  /** Short, because nearly all are won. Losing it only leads to {@link #forRevocation}. */
  public static PlanComparison forRenewal() {
    return new PlanComparison(TOLERANCE, 2, 5, 14, 0);
  }

  /** Long, so that neither noise nor a lucky start decides. */
  public static PlanComparison forRevocation() {
    return new PlanComparison(TOLERANCE, 8, 12, 60, 0);
  }

  /**
   * Harder to win than the duel that keeps a plan, so that one on the edge does not come and go.
   */
  public static PlanComparison forEntry() {
    return new PlanComparison(1, 7, 4, 24, 6);
  }

  /** A turn in which neither run finishes gives no pair. */
  public int maxTurns() {
    return maxPairs + SPARE_TURNS;
  }

  /** Lets the pairs so far decide, if there are any. */
  public void endEarly() {
    endedEarly = pairs > 0;
  }

  public void add(long learnedNanos, long baselineNanos, boolean timed) {
    score(learnedNanos <= baselineNanos * tolerance ? 1 : -1, timed);
  }

  /** The baseline had done twice the work, had taken longer, and had still not finished. */
  public void addRout(boolean timed) {
    score(ROUT_POINTS, timed);
  }

  public int timedPairs() {
    return timedPairs;
  }

  public Verdict verdict() {
    return verdict(pairs, lead);
  }

  /** Whether at least half the pairs were timed, and give the same verdict by themselves. */
  public boolean isBorneOut() {
    return 2 * timedPairs >= pairs && verdict(timedPairs, timedLead) == verdict();
  }

  private void score(int points, boolean timed) {
    pairs++;
    lead += points;
    if (timed) {
      timedPairs++;
      timedLead += points;
    }
  }

  private Verdict verdict(int counted, int points) {
    if (points >= leadToHold) {
      return Verdict.HOLDS;
    }
    if (points <= -deficitToFail) {
      return Verdict.FAILS;
    }
    if (pairs < maxPairs && !endedEarly) {
      return Verdict.UNDECIDED;
    }
    return points * maxPairs >= leadAtTheEnd * counted ? Verdict.HOLDS : Verdict.FAILS;
  }
}
