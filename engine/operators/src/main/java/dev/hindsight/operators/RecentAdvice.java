package dev.hindsight.operators;

import org.jspecify.annotations.Nullable;

/**
 * What the first {@link Lookahead} of recent runs advised, by where they halted and with about how
 * many rows. Advice that has come several times in a row is taken that often again without a look.
 * It is only an order, so it is never wrong, and a run that it surprises looks after all. All runs
 * of a conjunction share it, and a lost update does no harm.
 */
final class RecentAdvice {
  private static final int PLACE_BITS = 5;
  private static final int MOST_TAKEN_IN_A_ROW = 15;

  /** In look-ups. With more at stake, a look costs little beside a mistake. */
  private static final double MOST_COST = 30_000;

  private static final class Entry {
    final long placed;
    final long situation;
    final Lookahead.Advice advice;

    /** How many looks in a row before this one gave the same order. */
    final int agreed;

    int takesLeft;

    Entry(long placed, long situation, Lookahead.Advice advice, int agreed) {
      this.placed = placed;
      this.situation = situation;
      this.advice = advice;
      this.agreed = agreed;
      takesLeft = agreed;
    }
  }

  /** Most conjunctions never halt. */
  private @Nullable Entry @Nullable [] entries;

  /** The order to take without a look, if there is one. */
  Lookahead.@Nullable Advice take(Lookahead.Halt halt) {
    Entry known = find(halt);
    if (known == null || known.takesLeft <= 0) {
      return null;
    }
    known.takesLeft--;
    return known.advice;
  }

  void note(Lookahead.Halt halt, Lookahead.Advice advice) {
    Entry known = find(halt);
    boolean agrees =
        known != null && advice.cost() <= MOST_COST && areAlike(known.advice.step(), advice.step());
    int agreed = known != null && agrees ? Math.min(MOST_TAKEN_IN_A_ROW, known.agreed + 1) : 0;
    @Nullable Entry[] own = entries == null ? new Entry[1 << PLACE_BITS] : entries;
    own[placeOf(halt)] = new Entry(halt.step().placed(), situationOf(halt), advice, agreed);
    entries = own;
  }

  private @Nullable Entry find(Lookahead.Halt halt) {
    @Nullable Entry[] own = entries;
    Entry known = own == null ? null : own[placeOf(halt)];
    return known != null
            && known.placed == halt.step().placed()
            && known.situation == situationOf(halt)
        ? known
        : null;
  }

  /** The member, whether a new start is allowed, and the rows in and out to a factor of four. */
  private static long situationOf(Lookahead.Halt halt) {
    long situation = 2L * halt.step().member() + (halt.mayRestart() ? 1 : 0);
    situation = situation << Byte.SIZE | Long.numberOfLeadingZeros(halt.inAll()) / 2;
    return situation << Byte.SIZE | Integer.numberOfLeadingZeros(halt.rows().size()) / 2;
  }

  private static int placeOf(Lookahead.Halt halt) {
    long hash = (halt.step().placed() << 24 ^ situationOf(halt)) * 0x9E3779B97F4A7C15L;
    return (int) (hash >>> (Long.SIZE - PLACE_BITS));
  }

  private static boolean areAlike(@Nullable JoinStep one, @Nullable JoinStep other) {
    if (one == null || other == null) {
      return one == null && other == null;
    }
    return one.member() == other.member()
        && one.placed() == other.placed()
        && areAlike(one.next(), other.next());
  }
}
