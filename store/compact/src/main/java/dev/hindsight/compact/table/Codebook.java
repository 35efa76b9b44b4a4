package dev.hindsight.compact.table;

import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.Memory;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * Gives the numbers of a chunk's column narrow codes, in the same order. The numbers' range is cut
 * into windows of {@code 2^shift}, and a code is the place of its window among those in use, then
 * its place in that. So one namespace is a single window, a few are some wide ones, and a handful
 * of scattered values is a plain dictionary.
 *
 * @param windows the address of each window's start, or 0 if there is just the one at the base
 * @param width the bits of a code
 */
record Codebook(int base, long windows, int count, int shift, int width) {
  /** Reading a window's start costs time too, so it must save a bit in so many. */
  private static final int LEAST_SAVING = 32;

  /** A start takes 32, and counts for more since many of them do not stay in the cache. */
  private static final int WINDOW_BITS = 128;

  static Codebook read(Blob blob, Decoder header) {
    int base = header.natural() - 1;
    long at = header.number();
    int count = header.natural();
    return new Codebook(
        base, count > 1 ? blob.address() + at : 0, count, header.natural(), header.natural());
  }

  int number(int code) {
    return windows == 0
        ? base + code
        : Memory.intAt(windows, code >>> shift) + (code & ((1 << shift) - 1));
  }

  /** What to add to codes as they are read. With just one window, that makes them numbers. */
  int offset() {
    return windows == 0 ? base : 0;
  }

  /** Makes numbers of some codes to which the {@link #offset} has been added. */
  void finishDecoding(int[] codes, int from, int to) {
    long starts = windows;
    int bits = shift;
    for (int i = starts == 0 ? to : from; i < to; i++) {
      codes[i] = Memory.intAt(starts, codes[i] >>> bits) + (codes[i] & ((1 << bits) - 1));
    }
  }

  /** Like {@link #finishDecoding}, where anything may stand for a code whose count is 0. */
  void finishDecodingSome(int[] codes, int[] counts, int size) {
    for (int i = windows == 0 ? size : 0; i < size; i++) {
      codes[i] &= -counts[i] >> 31;
    }
    finishDecoding(codes, 0, size);
  }

  /** A number's code, which may be one that no row has; or a negative one if it can have none. */
  int code(int number) {
    if (windows == 0 || number < base) {
      return number - base;
    }
    int low = 0;
    for (int size = count; size > 1; size -= size >>> 1) {
      low += Memory.intAt(windows, low + (size >>> 1)) <= number ? size >>> 1 : 0;
    }
    int place = number - Memory.intAt(windows, low);
    return place >>> shift == 0 ? low << shift | place : -1;
  }

  /**
   * Replaces numbers with their codes, and returns the width of those.
   *
   * @param spare whether one code more than the greatest must fit too
   */
  static int write(
      int[] numbers, int size, boolean spare, Rows sorted, BitBuffer out, Encoder header) {
    sorted.clear();
    // Equal neighbours are sorted once.
    for (int i = 0; i < size; i++) {
      if (i == 0 || numbers[i] != numbers[i - 1]) {
        sorted.add(numbers[i], i);
      }
    }
    sorted.sort();
    long[] order = sorted.pairs;
    int base = sorted.size == 0 ? 0 : (int) order[0];
    int shift = bestShift(sorted, size, spare ? 1 : 0);
    int at = out.align(Integer.BYTES);
    int count = 0;
    int code = 0;
    for (int i = 0; i < sorted.size; i++) {
      int distance = (int) order[i] - base;
      if (i == 0 || distance >>> shift != ((int) order[i - 1] - base) >>> shift) {
        out.addInt(base + (distance >>> shift << shift));
        count++;
      }
      code = (count - 1) << shift | (distance & (int) ((1L << shift) - 1));
      // A complement tells the rows that have their codes from their equal neighbours.
      numbers[sorted.tags[i]] = ~code;
    }
    for (int i = 0; i < size; i++) {
      numbers[i] = numbers[i] < 0 ? ~numbers[i] : numbers[i - 1];
    }
    int width = Memory.widthOf(code + (spare ? 1L : 0));
    header.number(base + 1L).number(at).number(count).number(shift).number(width);
    return width;
  }

  private static int bestShift(Rows sorted, int rows, int spare) {
    if (sorted.size == 0) {
      return 0;
    }
    long base = sorted.pairs[0];
    long last = sorted.pairs[sorted.size - 1] - base;
    // By the highest bit in which neighbours differ. Windows narrower than that part them.
    int[] partings = new int[Integer.SIZE + 1];
    for (int i = 1; i < sorted.size; i++) {
      partings[Memory.widthOf((sorted.pairs[i] - base) ^ (sorted.pairs[i - 1] - base))]++;
    }
    int best = Integer.SIZE - 1;
    long leastBits = bitsFor(rows, last + spare);
    leastBits -= leastBits / LEAST_SAVING;
    long windows = 1;
    for (int shift = Integer.SIZE - 2; shift >= 0; shift--) {
      windows += partings[shift + 1];
      long greatest = (windows - 1) << shift | (last & ((1L << shift) - 1));
      long bits = bitsFor(rows, greatest + spare) + windows * WINDOW_BITS;
      if (bits < leastBits) {
        leastBits = bits;
        best = shift;
      }
    }
    return best;
  }

  /** Two codes must fit one field. A plain dictionary's always do. */
  private static long bitsFor(int rows, long greatest) {
    int width = Memory.widthOf(greatest);
    return width > Memory.MAX_WIDTH / 2 ? Long.MAX_VALUE / 2 : (long) rows * width;
  }
}
