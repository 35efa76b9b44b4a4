package dev.hindsight.compact.memory;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * Numbers below 2^55 that mostly rise. Each block of 64 is packed as distances from a line of slope
 * one, so consecutive numbers take no bits. A directory has two words for each block: the line's
 * height, and {@code bit position << 6 | width}.
 */
public record PackedSequence(long address, long directory) {

  private static final int BLOCK_BITS = 6;
  private static final int BLOCK = 1 << BLOCK_BITS;
  private static final int WIDTH_BITS = 6;

  public static PackedSequence read(Blob blob, Decoder header) {
    return new PackedSequence(blob.address(), blob.address() + header.number());
  }

  public long get(int index) {
    long entry = entryOf(index);
    long place = Memory.word(entry + Long.BYTES);
    int width = (int) place & ((1 << WIDTH_BITS) - 1);
    int inBlock = index & (BLOCK - 1);
    return Memory.word(entry)
        + inBlock
        + Memory.bits(address, (place >>> WIDTH_BITS) + (long) inBlock * width, width);
  }

  /**
   * Of the first so many, which must each be above the one before: the last up to a number, or 0.
   */
  public int lastUpTo(long number, int count) {
    // A line's height is then its first number, so the directory alone finds the block.
    int low = 0;
    for (int size = Math.ceilDiv(count, BLOCK); size > 1; size -= size >>> 1) {
      int step = (size >>> 1) * BLOCK;
      low += Memory.word(entryOf(low + step)) <= number ? step : 0;
    }
    for (int size = Math.min(BLOCK, count - low); size > 1; size -= size >>> 1) {
      low += get(low + (size >>> 1)) <= number ? size >>> 1 : 0;
    }
    return low;
  }

  /** The second place that {@link #get} reads. */
  public long addressOf(int index) {
    long place = Memory.word(entryOf(index) + Long.BYTES);
    long width = place & ((1 << WIDTH_BITS) - 1);
    return address + (((place >>> WIDTH_BITS) + (index & (BLOCK - 1)) * width) >>> 3);
  }

  /** The first. */
  public long entryOf(int index) {
    return directory + 2L * Long.BYTES * (index >>> BLOCK_BITS);
  }

  public static void write(IntToLongFunction numbers, int count, BitBuffer out, Encoder header) {
    long[] directory = new long[2 * Math.ceilDiv(count, BLOCK)];
    long[] block = new long[BLOCK];
    for (int first = 0; first < count; first += BLOCK) {
      int size = Math.min(BLOCK, count - first);
      long least = Long.MAX_VALUE;
      long most = Long.MIN_VALUE;
      for (int i = 0; i < size; i++) {
        block[i] = numbers.applyAsLong(first + i) - i;
        least = Math.min(least, block[i]);
        most = Math.max(most, block[i]);
      }
      int width = Memory.widthOf(most - least);
      directory[2 * (first / BLOCK)] = least;
      directory[2 * (first / BLOCK) + 1] = out.position() << WIDTH_BITS | width;
      for (int i = 0; i < size; i++) {
        out.add(block[i] - least, width);
      }
    }
    header.number(out.align(2 * Long.BYTES));
    Arrays.stream(directory).forEach(out::addWord);
  }
}
