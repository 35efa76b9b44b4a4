package dev.hindsight.compact.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/** Reads by address. Every number is little-endian. */
public final class Memory {
  /** The widest field that one unaligned word always holds. */
  public static final int MAX_WIDTH = 56;

  /** A constant, so that the compiler drops the checks of its bounds and its lifetime. */
  static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private Memory() {}

  public static long word(long address) {
    return ALL.get(WORD, address);
  }

  /** The field of some width that starts so many bits after an address. */
  public static long bits(long address, long bit, int width) {
    return bitsFrom(address, bit) & ((1L << width) - 1);
  }

  /** At least {@link #MAX_WIDTH} bits, from so many bits after an address on. */
  public static long bitsFrom(long address, long bit) {
    return word(address + (bit >>> 3)) >>> (bit & 7);
  }

  /**
   * Brings the first so many addresses into the cache, and returns a sum that the caller must keep.
   * With so few instructions between them, many more misses overlap than in a loop that also works
   * out where to read.
   */
  public static long touch(long[] addresses, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += word(addresses[i]);
    }
    return sum;
  }

  /** One of an array of ints. */
  public static int intAt(long address, int index) {
    return (int) word(address + (long) Integer.BYTES * index);
  }

  /** The bits that numbers up to this one need. */
  public static int widthOf(long greatest) {
    return Long.SIZE - Long.numberOfLeadingZeros(greatest);
  }
}
