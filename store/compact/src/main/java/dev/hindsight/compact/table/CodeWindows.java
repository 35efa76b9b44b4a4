package dev.hindsight.compact.table;

import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Memory;
import java.util.Arrays;

/**
 * Chooses the windows of a {@link Codebook}, without sorting its numbers. Each pass divides the
 * windows that are in use, and marks the parts that are in use in a small bitmap. It ends once
 * narrower windows can only take more room, which is mostly after one pass. For one thread.
 */
final class CodeWindows {
  /** The shift of one window that holds all numbers. */
  static final int WHOLE = Integer.SIZE - 1;

  /** Reading a window's start costs time too, so it must save a bit in so many. */
  private static final int LEAST_SAVING = 32;

  /** A start takes 32, and counts for more since many of them do not stay in the cache. */
  private static final int WINDOW_BITS = 128;

  private static final int PARTS_PER_NUMBER = 2;
  private static final int LEAST_BITS_PER_PASS = 4;

  int base;
  int shift;
  int count;

  /** The greatest number's distance from the base. */
  private int last;

  private long leastBits;

  // Of the latest pass: its shift, its windows in order, and by number the part that it has marked.
  private int finest;
  private int windowCount;
  private int[] windows = {0};
  private int[] spareWindows = {0};
  private int[] parts = {};
  private long[] marks = {};

  /** By word of the marks, how many come before it. */
  private int[] ranks = {};

  /**
   * Sets the base and the shift, for the codes of so many rows. With a {@code spare} of 1, one code
   * more must fit.
   */
  void choose(int[] numbers, int size, int rows, int spare) {
    int least = size == 0 ? 0 : numbers[0];
    int most = least;
    for (int i = 1; i < size; i++) {
      least = Math.min(least, numbers[i]);
      most = Math.max(most, numbers[i]);
    }
    base = least;
    last = most - least;
    shift = size == 0 ? 0 : WHOLE;
    leastBits = bitsFor(rows, (long) last + spare);
    leastBits -= leastBits / LEAST_SAVING;
    finest = Memory.widthOf(last);
    windowCount = 1;
    windows[0] = 0;
    while (finest > 0
        && bitsFor(rows, windowCount - 1 + spare) + (long) windowCount * WINDOW_BITS < leastBits) {
      int coarser = finest;
      divide(numbers, size);
      weigh(coarser, rows, spare);
    }
  }

  private void divide(int[] numbers, int size) {
    int wanted = Memory.widthOf((long) PARTS_PER_NUMBER * size / windowCount) - 1;
    int bits = Math.min(finest, Math.max(LEAST_BITS_PER_PASS, wanted));
    int finer = finest - bits;
    int mask = (1 << bits) - 1;
    int least = base;
    parts = parts.length < size ? new int[numbers.length] : parts;
    int[] own = parts;
    if (finest == Memory.widthOf(last)) {
      for (int i = 0; i < size; i++) {
        own[i] = (numbers[i] - least) >>> finer;
      }
    } else {
      for (int i = 0; i < size; i++) {
        own[i] = rankOf(own[i]) << bits | (((numbers[i] - least) >>> finer) & mask);
      }
    }
    int words = (windowCount << bits >>> 6) + 1;
    if (marks.length < words) {
      marks = new long[words];
      ranks = new int[words];
    }
    long[] marked = marks;
    Arrays.fill(marked, 0, words, 0);
    for (int i = 0; i < size; i++) {
      marked[own[i] >>> 6] |= 1L << own[i];
    }
    list(words, bits, size);
    finest = finer;
  }

  private void list(int words, int bits, int size) {
    int[] coarser = windows;
    int[] finer = spareWindows.length < size ? new int[parts.length] : spareWindows;
    int listed = 0;
    for (int word = 0; word < words; word++) {
      ranks[word] = listed;
      for (long left = marks[word]; left != 0; left &= left - 1) {
        int part = word << 6 | Long.numberOfTrailingZeros(left);
        finer[listed++] = coarser[part >>> bits] << bits | (part & ((1 << bits) - 1));
      }
    }
    spareWindows = coarser;
    windows = finer;
    windowCount = listed;
  }

  private int rankOf(int part) {
    return ranks[part >>> 6] + Long.bitCount(marks[part >>> 6] & ((1L << part) - 1));
  }

  /** Tries each shift that the latest pass has made known. */
  private void weigh(int coarser, int rows, int spare) {
    // By the highest bit in which neighbours differ. Windows narrower than that part them.
    int[] partings = new int[Integer.SIZE + 1];
    for (int i = 1; i < windowCount; i++) {
      partings[Integer.SIZE - Integer.numberOfLeadingZeros(windows[i] ^ windows[i - 1])]++;
    }
    long used = 1;
    for (int each = WHOLE - 1; each >= finest; each--) {
      used += partings[each - finest + 1];
      long greatest = (used - 1) << each | (last & ((1L << each) - 1));
      long bits = bitsFor(rows, greatest + spare) + used * WINDOW_BITS;
      if (each < coarser && bits < leastBits) {
        leastBits = bits;
        shift = each;
      }
    }
  }

  /** Two codes must fit one field. A plain dictionary's always do. */
  private static long bitsFor(int rows, long greatest) {
    int width = Memory.widthOf(greatest);
    return width > Memory.MAX_WIDTH / 2 ? Long.MAX_VALUE / 2 : (long) rows * width;
  }

  /**
   * Writes each window's start, sets their count, and replaces the numbers with their codes.
   * Returns the greatest.
   */
  int encode(int[] numbers, int size, BitBuffer out) {
    int least = base;
    int bits = shift;
    count = 0;
    if (size == 0) {
      return 0;
    }
    if (bits == WHOLE) {
      out.addInt(least);
      count = 1;
      for (int i = 0; i < size; i++) {
        numbers[i] -= least;
      }
      return last;
    }
    int[] places = windows;
    for (int i = 0, previous = -1; i < windowCount; i++) {
      int window = places[i] >>> (bits - finest);
      if (window != previous) {
        out.addInt(least + (window << bits));
        count++;
      }
      previous = window;
      places[i] = count - 1;
    }
    int mask = (1 << bits) - 1;
    for (int i = 0; i < size; i++) {
      numbers[i] = places[rankOf(parts[i])] << bits | ((numbers[i] - least) & mask);
    }
    return (count - 1) << bits | (last & mask);
  }
}
