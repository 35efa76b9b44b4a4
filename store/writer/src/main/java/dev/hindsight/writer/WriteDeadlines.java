package dev.hindsight.writer;

import static dev.hindsight.writer.Committer.ANSWER_MILLIS;

import dev.hindsight.core.Clock;

/** For how long an {@link Attempt} goes on with each of its steps. Times are those of its clock. */
final class WriteDeadlines {
  /** Enough for a copy to take in a small load, unless its gateway is short of CPU. */
  private static final long LEAST_COPY_MILLIS = 1_000;

  /**
   * Until then rounds wait for serving copies to take the write in. A copy can also fetch a load
   * later, so most of the time is kept for the commit, which may have to outwait a split.
   */
  private final long lastCopyMillis;

  private final long answerMillis;

  private final long patienceMillis;

  private final long lastDeadlineMillis;

  private final long lastRaceMillis;

  /**
   * Until then the write waits for nodes that are only late, also once its patience has run out.
   */
  private final long lateMillis;

  private long deadlineMillis;

  private long lastOfferMillis;

  private final Clock timers;

  WriteDeadlines(Clock timers, long patienceMillis, long limitMillis) {
    this.timers = timers;
    this.patienceMillis = patienceMillis;
    answerMillis = Math.max(ANSWER_MILLIS, limitMillis);
    long now = timers.nowMillis();
    lastCopyMillis =
        now + Math.min(limitMillis / 3, Math.max(LEAST_COPY_MILLIS, limitMillis - ANSWER_MILLIS));
    deadlineMillis = now + patienceMillis;
    // An offer needs time for its answer, so a small write gets no second one.
    lastOfferMillis = now + answerMillis - ANSWER_MILLIS;
    lastDeadlineMillis = Math.max(deadlineMillis, lastOfferMillis);
    lastRaceMillis = now + ANSWER_MILLIS;
    lateMillis = Math.min(lastRaceMillis, now + limitMillis);
  }

  /** The time that a load has lost to a change of the layout is no sign of a store that is down. */
  void renewPatience() {
    deadlineMillis = Math.min(timers.nowMillis() + patienceMillis, lastDeadlineMillis);
  }

  /** A silent voter is found out soon, so in most of a long round the voters were at work. */
  void excuse(long roundMillis) {
    deadlineMillis =
        Math.min(deadlineMillis + Math.max(0, roundMillis - ANSWER_MILLIS), lastDeadlineMillis);
  }

  Majorities.Limits limits() {
    return new Majorities.Limits(deadlineMillis, lateMillis, answerMillis);
  }

  /**
   * Gives a write that has lost a race new patience, within the time for a small write's answer.
   */
  void renewAfterRace() {
    long renewed = Math.min(timers.nowMillis() + patienceMillis, lastRaceMillis);
    deadlineMillis = Math.max(deadlineMillis, renewed);
  }

  /** How long an answer of the ledger or of the voters may take. */
  long answerMillis() {
    return answerMillis;
  }

  /** How much longer serving copies may be waited for. */
  long millisForCopies() {
    return Math.max(0, lastCopyMillis - timers.nowMillis());
  }

  boolean waitsForLateNodes() {
    return timers.nowMillis() < lateMillis;
  }

  boolean allowAnotherTry(boolean afterLateNodes) {
    return limits().allowAnotherTry(timers.nowMillis(), afterLateNodes);
  }

  /** Notes that the ledger took nothing, and says whether there is time to ask after a pause. */
  boolean allowAnotherOffer(long pauseMillis) {
    long now = timers.nowMillis();
    lastOfferMillis = Math.min(lastOfferMillis, now + patienceMillis);
    return now + pauseMillis <= lastOfferMillis;
  }
}
