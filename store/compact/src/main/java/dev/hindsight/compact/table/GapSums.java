package dev.hindsight.compact.table;

import dev.hindsight.compact.memory.Memory;

/**
 * Adds up the gaps of several neighbouring fields with one multiplication, so that a search passes
 * over a word of a {@linkplain LongLists long list} at a time. Even and odd fields are masked
 * apart, which leaves each room for the carries.
 */
final class GapSums {
  private static final int MOST_FIELDS = 8;

  // By the width of a field: how many are added at once, and a bit at the start of every other one.
  private static final int[] FIELDS = new int[Long.SIZE];
  private static final long[] ONES = new long[Long.SIZE];

  static {
    for (int width = 1; width <= Memory.MAX_WIDTH; width++) {
      int fitting = Math.min(MOST_FIELDS, Memory.MAX_WIDTH / width);
      FIELDS[width] = (int) Math.min(fitting, 1L << width) & ~1;
      for (int field = 0; field < FIELDS[width]; field += 2) {
        ONES[width] |= 1L << (field * width);
      }
    }
  }

  private GapSums() {}

  /** How many fields of a width {@link #of} adds. It may be 0. */
  static int fields(int width) {
    return FIELDS[width];
  }

  /** The sum of the gaps of the fields from a bit on, each of which lies above a member's code. */
  static int of(long address, long bit, int width, int memberWidth) {
    long gaps = Memory.bitsFrom(address, bit) >>> memberWidth;
    long mask = ONES[width] * ((1L << (width - memberWidth)) - 1);
    long sums = ((gaps & mask) + ((gaps >>> width) & mask)) * ONES[width];
    return (int) ((sums >>> ((FIELDS[width] - 2) * width)) & ((1L << (2 * width)) - 1));
  }
}
