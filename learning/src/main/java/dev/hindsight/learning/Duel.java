package dev.hindsight.learning;

/**
 * Whether a learned plan's median latency is no worse than the baseline's: a sign test on pairs of
 * runs, which stops as soon as it is clear.
 */
final class Duel {
  enum Verdict {
    HOLDS,
    FAILS,
    UNDECIDED
  }

  static final int MAX_PAIRS = 15;

  /** A turn in which neither run finishes gives no pair. */
  static final int MAX_TURNS = MAX_PAIRS + 3;

  /** Closer latencies than this are a tie, which the plan that does less work keeps. */
  private static final double TOLERANCE = 1.1;

  private static final int LEAD_TO_HOLD = 2;
  private static final int DEFICIT_TO_FAIL = 5;

  private static final int LEAD_TO_ENTER = 4;

  private final double tolerance;
  private final int leadToHold;
  private int pairs;
  private int lead;

  Duel() {
    this(TOLERANCE, LEAD_TO_HOLD);
  }

  private Duel(double tolerance, int leadToHold) {
    this.tolerance = tolerance;
    this.leadToHold = leadToHold;
  }

  /**
   * Harder to win than the duel that keeps a plan, so that one on the edge does not come and go.
   */
  static Duel forEntry() {
    return new Duel(1, LEAD_TO_ENTER);
  }

  void add(long learnedNanos, long baselineNanos) {
    pairs++;
    lead += learnedNanos <= baselineNanos * tolerance ? 1 : -1;
  }

  /** The baseline had done twice the work, had taken longer, and had still not finished. */
  void addRout() {
    pairs++;
    lead += LEAD_TO_HOLD;
  }

  int pairs() {
    return pairs;
  }

  Verdict verdict() {
    if (lead >= leadToHold || (pairs >= MAX_PAIRS && lead >= leadToHold - LEAD_TO_HOLD)) {
      return Verdict.HOLDS;
    }
    return lead <= -DEFICIT_TO_FAIL || pairs >= MAX_PAIRS ? Verdict.FAILS : Verdict.UNDECIDED;
  }
}
