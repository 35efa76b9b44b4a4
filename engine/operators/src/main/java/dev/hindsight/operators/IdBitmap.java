package dev.hindsight.operators;

import java.util.Arrays;

/**
 * A set of positive ids that is quick to fill, to test and to replace. An id's low bits name its
 * bit. Terms of one kind have neighbouring ids, so the bits mostly cover the set's whole range and
 * are exact. Otherwise a binary search confirms the few values that pass them.
 */
final class IdBitmap {
  /** So many bits stay in the fastest cache, and any but a tiny set may have them. */
  private static final int CHEAP_BITS = 1 << 17;

  private static final int CHEAP_BITS_PER_ID = 1024;
  private static final int MOST_BITS_PER_ID = 32;

  /** No less than the memory that each id of a large set takes. */
  static final int BYTES_PER_ID = 2 * (Integer.BYTES + MOST_BITS_PER_ID / Byte.SIZE);

  private static final long[] NO_BITS = {0};
  private static final int[] NO_IDS = {};

  private final int cheapBitsPerId;
  private long[] words = NO_BITS;
  private int[] ids = NO_IDS;
  private int size;
  private int least;
  private int greatest;

  private IdBitmap(int cheapBitsPerId) {
    this.cheapBitsPerId = cheapBitsPerId;
  }

  /** One that is filled again and again, and so may spend a few kilobytes to be exact. */
  static IdBitmap roomy() {
    return new IdBitmap(CHEAP_BITS_PER_ID);
  }

  /** One of many. */
  static IdBitmap tight() {
    return new IdBitmap(0);
  }

  long bytes() {
    return (long) Long.BYTES * words.length + (long) Integer.BYTES * ids.length;
  }

  /** Empties it, and gives the array into which so many ids go before {@link #fill}. */
  int[] clear(int room) {
    long[] bits = words;
    if (bits.length <= 4 * size) {
      Arrays.fill(bits, 0);
    } else {
      for (int i = 0; i < size; i++) {
        bits[(ids[i] >>> 6) & (bits.length - 1)] = 0;
      }
    }
    size = 0;
    ids = ids.length < room ? new int[Math.max(room, 2 * ids.length)] : ids;
    return ids;
  }

  /** Takes the first so many ids of the array that {@link #clear} gave, in any order. */
  void fill(int count) {
    int[] own = ids;
    int descents = 0;
    for (int i = 1; i < count; i++) {
      descents |= own[i] - own[i - 1];
    }
    if (descents < 0) {
      Arrays.sort(own, 0, count);
    }
    size = count;
    least = count == 0 ? 0 : own[0];
    greatest = count == 0 ? 0 : own[count - 1];
    long cheap = Math.min(CHEAP_BITS - 1L, (long) cheapBitsPerId * count);
    long wanted = Math.min(greatest - least, Math.max(cheap, (long) MOST_BITS_PER_ID * count));
    if (wanted >>> 6 >= words.length || words == NO_BITS) {
      words = new long[2 * Integer.highestOneBit((int) (wanted >>> 6) | 1)];
    }
    long[] bits = words;
    for (int i = 0; i < count; i++) {
      bits[(own[i] >>> 6) & (bits.length - 1)] |= 1L << own[i];
    }
  }

  /**
   * Writes the indexes of those values in a range that it has, and returns the place after the
   * last. There must be room for all of the range.
   */
  int select(int[] values, int from, int to, int[] indexes, int at) {
    long[] bits = words;
    int end = at;
    for (int i = from; i < to; i++) {
      int value = values[i];
      indexes[end] = i;
      end += (int) (bits[(value >>> 6) & (bits.length - 1)] >>> value) & 1;
    }
    boolean isExact = (greatest - least) >>> 6 < bits.length;
    int kept = at;
    int low = least;
    int span = greatest - least;
    for (int i = at; i < end; i++) {
      int value = values[indexes[i]];
      indexes[kept] = indexes[i];
      int isInRange = ~((value - low) | (span - (value - low)) | value) >>> 31;
      kept +=
          isExact || isInRange == 0 ? isInRange : ~Arrays.binarySearch(ids, 0, size, value) >>> 31;
    }
    return kept;
  }
}
