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
   * @param rows how many will be stored, which is more if the numbers are their distinct values
   * @param spare whether one code more than the greatest must fit too
   */
  static int write(
      int[] numbers,
      int size,
      int rows,
      boolean spare,
      CodeWindows windows,
      BitBuffer out,
      Encoder header) {
    windows.choose(numbers, size, rows, spare ? 1 : 0);
    int at = out.align(Integer.BYTES);
    int width = Memory.widthOf(windows.encode(numbers, size, out) + (spare ? 1L : 0));
    header
        .number(windows.base + 1L)
        .number(at)
        .number(windows.count)
        .number(windows.shift)
        .number(width);
    return width;
  }
}
