package dev.hindsight.operators;

import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * How many rows each member of a conjunction may give before a {@link Lookahead} is worth its cost.
 * That rises while looking gains nothing, and falls when it gains on few rows. So a plain shape
 * soon looks only where a mistake would be dear. All runs share it, and a lost update does no harm.
 */
final class LookaheadThreshold {
  private static final int MOST_TIMES_THE_LEAST = 16;

  /** What looking costs, in index look-ups. */
  static final double WORTHWHILE_SAVING = 800;

  private final int least;
  private final AtomicIntegerArray rows;

  LookaheadThreshold(int members, int least) {
    this.least = least;
    rows = new AtomicIntegerArray(members);
    for (int member = 0; member < members; member++) {
      rows.set(member, least);
    }
  }

  int rows(int member) {
    return rows.getPlain(member);
  }

  /** Hears what a look saved that began when a member had so many matches. */
  void looked(int member, long matches, double saving) {
    int now = rows(member);
    long next =
        saving < WORTHWHILE_SAVING
            ? Math.min((long) MOST_TIMES_THE_LEAST * least, now + now / 4L)
            : Math.clamp(matches / 4, least, now);
    if (next != now) {
      rows.set(member, (int) Math.min(next, Integer.MAX_VALUE));
    }
  }
}
