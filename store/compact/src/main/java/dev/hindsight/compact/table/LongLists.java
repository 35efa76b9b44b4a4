package dev.hindsight.compact.table;

import dev.hindsight.compact.memory.BitBuffer;
import dev.hindsight.compact.memory.Memory;
import org.jspecify.annotations.Nullable;

/**
 * Lists of 64 rows or more, as the gaps between their codes. A list is its length, then for each
 * block of 64 rows its first code, its position and the width of its gaps, then each row's gap and
 * member. A list of consecutive codes takes under a bit a row.
 */
record LongLists(long address, int codeWidth, int memberWidth) {
  static final int LEAST_ROWS = 64;

  private static final int BLOCK_BITS = 6;
  private static final int BLOCK = 1 << BLOCK_BITS;
  private static final int COUNT_BITS = 20;
  private static final int WIDTH_BITS = 5;

  /** A list is named by the position of its first bit. */
  int count(long list) {
    return (int) Memory.bits(address, list, COUNT_BITS);
  }

  int first(long list) {
    return (int) Memory.bits(address, list + COUNT_BITS, codeWidth);
  }

  /** Of a block's position and width together. */
  private int placeWidth(int count) {
    return Memory.widthOf((long) count * (codeWidth + memberWidth)) + WIDTH_BITS;
  }

  /**
   * Writes the codes of some rows with an offset added, and their members' codes if those are
   * wanted.
   */
  void read(
      long list, int index, int offset, int[] codes, int @Nullable [] members, int from, int to) {
    int count = count(list);
    int placeWidth = placeWidth(count);
    long rows = list + COUNT_BITS + (long) Math.ceilDiv(count, BLOCK) * (codeWidth + placeWidth);
    int memberMask = (1 << memberWidth) - 1;
    for (int at = from; at < to; ) {
      int row = index + at - from;
      long entry = list + COUNT_BITS + (long) (row >>> BLOCK_BITS) * (codeWidth + placeWidth);
      int code = (int) Memory.bits(address, entry, codeWidth) - 1;
      long place = Memory.bits(address, entry + codeWidth, placeWidth);
      int width = ((int) place & ((1 << WIDTH_BITS) - 1)) + memberWidth;
      long bit = rows + (place >>> WIDTH_BITS);
      for (int passed = row & (BLOCK - 1); passed > 0; passed--, bit += width) {
        code += 1 + (int) (Memory.bits(address, bit, width) >>> memberWidth);
      }
      int end = Math.min(to, at + BLOCK - (row & (BLOCK - 1)));
      for (int i = at; members != null && i < end; i++) {
        members[i] = (int) Memory.bits(address, bit + (long) (i - at) * width, width) & memberMask;
      }
      addGaps(code + offset, bit + memberWidth, width, codes, at, end);
      at = end;
    }
  }

  /** Writes the codes that follow one, four at a time like {@link RowFields#read}. */
  private void addGaps(int before, long firstGap, int width, int[] codes, int from, int to) {
    long start = address;
    int mask = (int) ((1L << (width - memberWidth)) - 1);
    int code = before;
    long bit = firstGap;
    int at = from;
    for (int end = 2 * width > Memory.MAX_WIDTH ? from : to - 3;
        at < end;
        at += 4, bit += 4L * width) {
      long low = Memory.bitsFrom(start, bit);
      long high = Memory.bitsFrom(start, bit + 2L * width);
      codes[at] = code += 1 + ((int) low & mask);
      codes[at + 1] = code += 1 + ((int) (low >>> width) & mask);
      codes[at + 2] = code += 1 + ((int) high & mask);
      codes[at + 3] = code += 1 + ((int) (high >>> width) & mask);
    }
    for (; at < to; at++, bit += width) {
      codes[at] = code += 1 + ((int) Memory.bitsFrom(start, bit) & mask);
    }
  }

  /** The member's code of the row with a code, or -1. */
  int find(long list, int wanted) {
    int count = count(list);
    int placeWidth = placeWidth(count);
    long stride = (long) codeWidth + placeWidth;
    int blocks = Math.ceilDiv(count, BLOCK);
    int block = 0;
    for (int size = blocks; size > 1; size -= size >>> 1) {
      block +=
          Memory.bits(address, list + COUNT_BITS + (block + (size >>> 1)) * stride, codeWidth)
                  <= wanted
              ? size >>> 1
              : 0;
    }
    long entry = list + COUNT_BITS + block * stride;
    int code = (int) Memory.bits(address, entry, codeWidth) - 1;
    long place = Memory.bits(address, entry + codeWidth, placeWidth);
    int width = ((int) place & ((1 << WIDTH_BITS) - 1)) + memberWidth;
    long bit = list + COUNT_BITS + blocks * stride + (place >>> WIDTH_BITS);
    int left = Math.min(BLOCK, count - block * BLOCK);
    for (int each = GapSums.fields(width);
        each > 0 && left > each;
        left -= each, bit += (long) each * width) {
      int ahead = code + each + GapSums.of(address, bit, width, memberWidth);
      if (ahead >= wanted) {
        break;
      }
      code = ahead;
    }
    for (; left > 0 && code < wanted; left--, bit += width) {
      long field = Memory.bits(address, bit, width);
      code += 1 + (int) (field >>> memberWidth);
      if (code == wanted) {
        return (int) field & ((1 << memberWidth) - 1);
      }
    }
    return -1;
  }

  void write(int[] codes, int[] members, int from, int to, BitBuffer out) {
    out.add(to - from, COUNT_BITS);
    long position = 0;
    for (int first = from; first < to; first += BLOCK) {
      int width = gapWidth(codes, first, to);
      out.add(codes[first], codeWidth);
      out.add(position << WIDTH_BITS | width, placeWidth(to - from));
      position += (long) BLOCK * (width + memberWidth);
    }
    for (int first = from; first < to; first += BLOCK) {
      int width = gapWidth(codes, first, to) + memberWidth;
      for (int row = first; row < Math.min(to, first + BLOCK); row++) {
        long gap = row == first ? 0 : codes[row] - codes[row - 1] - 1;
        out.add(gap << memberWidth | members[row], width);
      }
    }
  }

  private static int gapWidth(int[] codes, int first, int to) {
    int gaps = 0;
    for (int row = first + 1; row < Math.min(to, first + BLOCK); row++) {
      gaps |= codes[row] - codes[row - 1] - 1;
    }
    return Memory.widthOf(gaps);
  }
}
