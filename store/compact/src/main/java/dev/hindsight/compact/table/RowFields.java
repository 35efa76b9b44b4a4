package dev.hindsight.compact.table;

import dev.hindsight.compact.memory.Memory;

/**
 * A chunk's fields, each a value's code above a member's. Its loops keep all that they need in
 * locals, since nodes run with loop unrolling off, and the compiler then moves nothing out of them.
 *
 * <p>It may read three fields past the last, which the header at the end of a blob allows.
 */
record RowFields(long address, int width, int memberWidth) {
  int code(int field) {
    return (int) Memory.bits(address, (long) field * width + memberWidth, width - memberWidth);
  }

  int member(int field) {
    return (int) Memory.bits(address, (long) field * width, memberWidth);
  }

  /** Writes the codes of neighbouring fields, with an offset added. */
  void read(int first, int offset, int[] into, int from, int to) {
    long start = address;
    int each = width;
    int mask = (int) ((1L << (each - memberWidth)) - 1);
    long bit = (long) first * each + memberWidth;
    if (2 * each > Memory.MAX_WIDTH) {
      for (int at = from; at < to; at++, bit += each) {
        into[at] = offset + ((int) Memory.bitsFrom(start, bit) & mask);
      }
      return;
    }
    // Four at a time spare most short lists a mispredicted branch. The last of too many is written
    // first, and each earlier one replaces it.
    for (int at = from, last = to - 1; at <= last; at += 4, bit += 4L * each) {
      long low = Memory.bitsFrom(start, bit);
      long high = Memory.bitsFrom(start, bit + 2L * each);
      into[Math.min(last, at + 3)] = offset + ((int) (high >>> each) & mask);
      into[Math.min(last, at + 2)] = offset + ((int) high & mask);
      into[Math.min(last, at + 1)] = offset + ((int) (low >>> each) & mask);
      into[at] = offset + ((int) low & mask);
    }
  }

  /** Replaces the numbers of some fields with their codes, with an offset added. */
  void gather(int offset, int[] fields, int from, int to) {
    long start = address;
    int each = width;
    int below = memberWidth;
    int mask = (int) ((1L << (each - below)) - 1);
    for (int at = from; at < to; at++) {
      fields[at] = offset + ((int) Memory.bitsFrom(start, (long) fields[at] * each + below) & mask);
    }
  }

  /** Among some ascending fields, the member's code of the one with a code, or -1. */
  int find(int first, int count, long code) {
    long start = address;
    int each = width;
    long mask = (1L << (each - memberWidth)) - 1;
    long bit = (long) first * each + memberWidth;
    for (int size = count; size > 1; size -= size >>> 1) {
      long step = (long) (size >>> 1) * each;
      bit += step & (((Memory.bitsFrom(start, bit + step) & mask) - code - 1) >> 63);
    }
    long field = Memory.bits(start, bit - memberWidth, each);
    return field >>> memberWidth == code ? (int) field & ((1 << memberWidth) - 1) : -1;
  }
}
