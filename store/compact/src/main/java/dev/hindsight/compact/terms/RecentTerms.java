package dev.hindsight.compact.terms;

import java.util.Arrays;

/**
 * The ids of the terms that writes named lately, since predicates and graphs keep coming. It copies
 * their bytes, so that no write leaves objects for the collector to move. For one thread at a time.
 */
final class RecentTerms {
  private static final int PLACES = 1 << 12;
  private static final int LENGTH_BITS = 7;
  private static final int PLACE_BYTES = 1 << LENGTH_BITS;

  /**
   * A part of the term's hash, its length and its id, so that another is told without being read.
   */
  private final long[] entries = new long[PLACES];

  private final byte[] bytes = new byte[PLACES * PLACE_BYTES];

  /** The term's id, or 0 if that is not remembered. */
  int find(byte[] term, long hash) {
    int place = placeOf(hash);
    int id = (int) entries[place];
    int start = place * PLACE_BYTES;
    return term.length < PLACE_BYTES
            && entries[place] == entryOf(term, hash, id)
            && Arrays.equals(bytes, start, start + term.length, term, 0, term.length)
        ? id
        : 0;
  }

  void remember(byte[] term, long hash, int id) {
    if (term.length < PLACE_BYTES) {
      entries[placeOf(hash)] = entryOf(term, hash, id);
      System.arraycopy(term, 0, bytes, placeOf(hash) * PLACE_BYTES, term.length);
    }
  }

  private static int placeOf(long hash) {
    return (int) hash & (PLACES - 1);
  }

  private static long entryOf(byte[] term, long hash, int id) {
    return (hash >>> Integer.SIZE << LENGTH_BITS | term.length) << Integer.SIZE | id;
  }
}
