package dev.hindsight.compact.terms;

import dev.hindsight.compact.memory.Allocator;
import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Blob;
import dev.hindsight.compact.memory.Memory;
import dev.hindsight.core.Encoder;

/**
 * Up to {@link #SIZE} ints that mostly rise, for the time of a build. Each block of 64 is packed as
 * distances from a line, so evenly spaced ones take no bits. A page starts with a word for each
 * block: {@code height << 32 | slope << 22 | position in words << 6 | width}. Sums wrap around.
 */
final class IdPage {
  static final int SIZE_BITS = 16;
  static final int SIZE = 1 << SIZE_BITS;

  private static final int BLOCK_BITS = 6;
  private static final int BLOCK = 1 << BLOCK_BITS;
  private static final int WIDTH_BITS = 6;
  private static final int POSITION_BITS = 16;
  private static final int MOST_SLOPE = (1 << (Integer.SIZE - POSITION_BITS - WIDTH_BITS)) - 1;

  /** A slope counts quarters. */
  private static final int FRACTION_BITS = 2;

  private IdPage() {}

  static int get(long page, int index) {
    return get(page, entryOf(page, index), index);
  }

  /** The word of an index's block. Only the low bits of an index count, here and below. */
  static long entryOf(long page, int index) {
    return Memory.word(page + (long) Long.BYTES * ((index & (SIZE - 1)) >>> BLOCK_BITS));
  }

  private static int widthOf(long entry) {
    return (int) entry & ((1 << WIDTH_BITS) - 1);
  }

  /** Where in its page a number's bits start. */
  static int bitOf(long entry, int index) {
    int block = (int) entry & (((1 << POSITION_BITS) - 1) << WIDTH_BITS);
    return block + (index & (BLOCK - 1)) * widthOf(entry);
  }

  static int get(long page, long entry, int index) {
    return numberOf(entry, index, Memory.bitsFrom(page, bitOf(entry, index)));
  }

  /** A number, given the bits from its own on. */
  static int numberOf(long entry, int index, long bits) {
    return (int) (entry >>> Integer.SIZE)
        + rise((int) entry >>> (POSITION_BITS + WIDTH_BITS), index & (BLOCK - 1))
        + (int) (bits & ((1L << widthOf(entry)) - 1));
  }

  private static int rise(int slope, int place) {
    return (slope * place) >>> FRACTION_BITS;
  }

  /** Writes its first so many numbers at the start of an array. */
  static void read(long page, int[] into, int count) {
    for (int first = 0; first < count; first += BLOCK) {
      long entry = entryOf(page, first);
      for (int at = first, end = Math.min(count, first + BLOCK); at < end; at++) {
        into[at] = get(page, entry, at);
      }
    }
  }

  /** Packs the first so many numbers of an array, and overwrites those. */
  static Blob write(int[] numbers, int count, BitBuffer out, Allocator memory) {
    int blocks = Math.ceilDiv(count, BLOCK);
    byte[] widths = new byte[blocks];
    int position = blocks;
    for (int block = 0; block < blocks; block++) {
      int first = block * BLOCK;
      int end = Math.min(count, first + BLOCK);
      long span = ((long) numbers[end - 1] - numbers[first]) << FRACTION_BITS;
      int slope = Math.clamp(span / Math.max(1, end - first - 1), 0, MOST_SLOPE);
      int origin = numbers[first];
      int least = 0;
      int most = 0;
      for (int at = first; at < end; at++) {
        int distance = numbers[at] - origin - rise(slope, at - first);
        numbers[at] = distance;
        least = Math.min(least, distance);
        most = Math.max(most, distance);
      }
      int width = Memory.widthOf((long) most - least);
      for (int at = width == 0 ? end : first; at < end; at++) {
        numbers[at] -= least;
      }
      // A block with no bits reads the page's first word, which is in the cache.
      out.addInt((slope << POSITION_BITS | (width == 0 ? 0 : position)) << WIDTH_BITS | width);
      out.addInt(origin + least);
      widths[block] = (byte) width;
      position += width;
    }
    for (int block = 0; block < blocks; block++) {
      if (widths[block] > 0) {
        out.addAll(numbers, block * BLOCK, Math.min(count, (block + 1) * BLOCK), widths[block]);
      }
    }
    return out.finish(new Encoder(), memory);
  }
}
