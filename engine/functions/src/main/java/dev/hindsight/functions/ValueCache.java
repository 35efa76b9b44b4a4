package dev.hindsight.functions;

import dev.hindsight.core.Term;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What one run has worked out from recent ids: a {@link Scalar} and a term for each. It is
 * direct-mapped, has no table until it has been used often, and grows while it misses.
 */
final class ValueCache {
  /** From {@link #placeOf}: there is no table yet. */
  static final int NOWHERE = -1;

  private static final int MISSES_BEFORE_TABLE = 64;
  private static final int GROWTH = 4;
  private static final int MOST_PLACES = 1 << 14;
  private static final int LONGEST_TERM_BYTES = 96;

  private final IntPredicate mayGrow;
  private int[] ids = {};

  /** Inverted, so that a new table holds {@link TermValues#UNREAD}. */
  private long[] scalars = {};

  private @Nullable Term[] terms = {};
  private int misses;

  /** The test is asked for each further number of places. */
  ValueCache(IntPredicate mayGrow) {
    this.mayGrow = mayGrow;
  }

  /** The place of an id, which is emptied if another id had it. */
  int placeOf(int id) {
    int place = id & (ids.length - 1);
    return ids.length > 0 && ids[place] == id ? place : claim(id);
  }

  private int claim(int id) {
    int length = Math.max(MISSES_BEFORE_TABLE, ids.length);
    if (++misses == length && length < MOST_PLACES && mayGrow.test(GROWTH * length - ids.length)) {
      ids = new int[GROWTH * length];
      scalars = new long[ids.length];
      terms = new Term[ids.length];
      misses = 0;
    }
    if (ids.length == 0) {
      return NOWHERE;
    }
    int place = id & (ids.length - 1);
    ids[place] = id;
    scalars[place] = ~TermValues.UNREAD;
    terms[place] = null;
    return place;
  }

  /** {@link TermValues#UNREAD} if it has none. */
  long scalar(int place) {
    return place == NOWHERE ? TermValues.UNREAD : ~scalars[place];
  }

  @Nullable Term term(int place) {
    return place == NOWHERE ? null : terms[place];
  }

  long put(int place, long scalar) {
    if (place != NOWHERE) {
      scalars[place] = ~scalar;
    }
    return scalar;
  }

  /** A long term is not kept, since no run is charged for these. */
  void put(int place, Term term) {
    if (place != NOWHERE && term.bytes().length <= LONGEST_TERM_BYTES) {
      terms[place] = term;
    }
  }
}
