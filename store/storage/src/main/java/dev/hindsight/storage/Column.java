package dev.hindsight.storage;

import dev.hindsight.core.ByteWords;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.io.IOException;

/**
 * Numbers below 2^56 with random access. Each block of 128 is bit-packed as differences from its
 * minimum, so sorted or clustered numbers are small and equal ones take no bits. Blocks may lie
 * anywhere in the file. A table has two longs for each: the minimum, and {@code position << 6 |
 * width}.
 */
final class Column {
  private static final int BLOCK_BITS = 7;
  static final int BLOCK = 1 << BLOCK_BITS;
  static final int MOST_BLOCK_BYTES = BLOCK * Long.BYTES;
  private static final int WIDTH_BITS = 6;

  private final SegmentBytes file;
  private final long table;

  Column(SegmentBytes file, Decoder metadata) {
    this.file = file;
    this.table = metadata.number();
  }

  long getLong(int index) {
    long entry = entryOf(index);
    long place = file.getLong(entry + Long.BYTES);
    return file.getLong(entry) + unpack(place, index);
  }

  int get(int index) {
    return (int) getLong(index);
  }

  void read(int index, int[] into, int from, int to) {
    int at = from;
    while (at < to) {
      long entry = entryOf(index + at - from);
      int minimum = (int) file.getLong(entry);
      long place = file.getLong(entry + Long.BYTES);
      int end = Math.min(to, at + BLOCK - ((index + at - from) & (BLOCK - 1)));
      for (; at < end; at++) {
        into[at] = minimum + (int) unpack(place, index + at - from);
      }
    }
  }

  /** A buffer for {@link #scan}. */
  static byte[] newScratch() {
    return new byte[MOST_BLOCK_BYTES];
  }

  /**
   * Writes so many numbers at the start of an array. It copies each block from the file at once,
   * which is quicker than {@link #read} where they are many.
   */
  void scan(int index, int[] into, int count, byte[] scratch) {
    for (int at = 0; at < count; ) {
      long entry = entryOf(index + at);
      int minimum = (int) file.getLong(entry);
      long place = file.getLong(entry + Long.BYTES);
      int width = (int) place & ((1 << WIDTH_BITS) - 1);
      int first = (index + at) & (BLOCK - 1);
      int end = Math.min(count, at + BLOCK - first);
      int skipped = first * width / Byte.SIZE;
      int bit = first * width - skipped * Byte.SIZE;
      file.copy(
          (place >>> WIDTH_BITS) + skipped,
          scratch,
          0,
          Math.ceilDiv(bit + (end - at) * width, Byte.SIZE));
      long mask = (1L << width) - 1;
      for (; at < end; at++, bit += width) {
        into[at] = minimum + (int) ((ByteWords.get(scratch, bit >>> 3) >>> (bit & 7)) & mask);
      }
    }
  }

  /** Where the block of an index starts in the file. */
  long positionOf(int index) {
    return file.getLong(entryOf(index) + Long.BYTES) >>> WIDTH_BITS;
  }

  /** For a reader of the numbers from one index on and below another, of which there are some. */
  Prefetch prefetchTable(int from, int to) {
    return new Prefetch(file, entryOf(from), entryOf(to - 1) + 2L * Long.BYTES);
  }

  /**
   * A prefetch of the blocks of the numbers from one index on and below another, and what lies
   * between those. It may block.
   */
  Prefetch prefetchBlocks(int from, int to) {
    return new Prefetch(file, positionOf(from), positionOf(to - 1) + MOST_BLOCK_BYTES);
  }

  /** The numbers at some indexes, read so that their cache misses overlap. */
  void gather(int[] indexes, long[] into, int count) {
    for (int i = 0; i < count; i++) {
      into[i] = file.getLong(entryOf(indexes[i]) + Long.BYTES);
    }
    for (int i = 0; i < count; i++) {
      into[i] = file.getLong(entryOf(indexes[i])) + unpack(into[i], indexes[i]);
    }
  }

  /** In a sorted range, the first index whose number is not below the target, or its end. */
  int lowerBound(int from, int to, int target) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (get(middle) < target) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Where an index's entry of the table is in the file. */
  long entryOf(int index) {
    return table + 2L * Long.BYTES * (index >>> BLOCK_BITS);
  }

  private long unpack(long place, int index) {
    int width = (int) place & ((1 << WIDTH_BITS) - 1);
    int bit = (index & (BLOCK - 1)) * width;
    long word = file.getLong((place >>> WIDTH_BITS) + (bit >>> 3));
    return (word >>> (bit & 7)) & ((1L << width) - 1);
  }

  /** Writes each block as it fills, so many columns can stream into one file at once. */
  static final class Writer {
    private final StoredFile.Output output;
    private final Encoder table = new Encoder();
    private final long[] block = new long[BLOCK];
    private int size;

    Writer(StoredFile.Output output) {
      this.output = output;
    }

    int size() {
      return size;
    }

    void add(long value) throws IOException {
      block[size & (BLOCK - 1)] = value;
      size = Math.incrementExact(size);
      if ((size & (BLOCK - 1)) == 0) {
        pack(BLOCK);
      }
    }

    void finish(Encoder metadata) throws IOException {
      if ((size & (BLOCK - 1)) != 0) {
        pack(size & (BLOCK - 1));
      }
      metadata.number(output.position());
      output.buffer().raw(table.array(), 0, table.size());
    }

    private void pack(int count) throws IOException {
      long minimum = Long.MAX_VALUE;
      long maximum = 0;
      for (int i = 0; i < count; i++) {
        minimum = Math.min(minimum, block[i]);
        maximum = Math.max(maximum, block[i]);
      }
      int width = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
      table.fixed(minimum).fixed(output.position() << WIDTH_BITS | width);
      Encoder out = output.buffer();
      long word = 0;
      int used = 0;
      for (int i = 0; width > 0 && i < count; i++) {
        long difference = block[i] - minimum;
        word |= difference << used;
        used += width;
        if (used >= Long.SIZE) {
          out.fixed(word);
          used -= Long.SIZE;
          word = difference >>> (width - used);
        }
      }
      if (used > 0) {
        out.fixed(word);
      }
    }
  }
}
