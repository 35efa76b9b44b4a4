package dev.hindsight.wire;

import java.util.concurrent.TimeUnit;

/**
 * How much work a fiber that has a deadline must have done by when. One that is behind this pace is
 * overdue, and the {@link RunQueue} runs it before other slow work.
 *
 * <p>A modest amount is owed at once, when a quarter of its patience is over. The promised amount
 * falls due evenly, from an eighth of its patience and over half of its time. So it takes from
 * light work only what it needs to end in time, with slack for a loop that is starved. Past both
 * amounts it is owed nothing, so an endless fiber takes little.
 *
 * @param startNanos when it was let in
 * @param allowedNanos the time that it then had
 * @param patienceNanos the part of that time in which modest work should end
 * @param promisedNanos the work that it is promised
 */
public record Pace(long startNanos, long allowedNanos, long patienceNanos, long promisedNanos) {
  /** The pace of a fiber that has no deadline. */
  static final Pace NONE = new Pace(0, 0, 0, 0);

  /** A fiber of this age will no longer be refused. */
  public static final long SETTLED_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final long MOST_MODEST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MOST_GUESSED_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The work that is promised to a run of unknown length which has so much time. */
  public static long guessedNanos(long allowedNanos) {
    return Math.min(MOST_GUESSED_NANOS, allowedNanos / 4);
  }

  Pace promising(long workNanos) {
    return new Pace(startNanos, allowedNanos, patienceNanos, workNanos);
  }

  boolean hasDeadline() {
    return allowedNanos > 0;
  }

  long deadlineNanos() {
    return startNanos + allowedNanos;
  }

  boolean isOverdue(long doneNanos, long now) {
    long ageNanos = now - startNanos;
    return (isModest(doneNanos) && ageNanos > patienceNanos / 4) || isBehind(doneNanos, ageNanos);
  }

  /**
   * Whether its client should bring no more slow work: a modest fiber has had a sixteenth of its
   * patience, or going first has not kept the promise.
   */
  boolean isLate(long doneNanos, long now) {
    long ageNanos = now - startNanos;
    return (isModest(doneNanos) && ageNanos > patienceNanos / 16)
        || isBehind(doneNanos, ageNanos - allowedNanos / 16);
  }

  /** Whether it will no longer be refused, and has not had its promised work. */
  boolean isOwed(long doneNanos, long now) {
    return hasDeadline() && now - startNanos > SETTLED_NANOS && doneNanos < promisedNanos;
  }

  /** Whether half of its time is over, so that a late fiber may not end in the rest. */
  boolean isAtRisk(long now) {
    return now - startNanos > allowedNanos / 2;
  }

  private boolean isModest(long doneNanos) {
    return doneNanos < Math.min(MOST_MODEST_NANOS, patienceNanos / 16);
  }

  private boolean isBehind(long doneNanos, long ageNanos) {
    double dueShare = 2.0 * (double) (ageNanos - patienceNanos / 8) / (double) allowedNanos;
    return hasDeadline() && (double) doneNanos < Math.min(1, dueShare) * (double) promisedNanos;
  }
}
