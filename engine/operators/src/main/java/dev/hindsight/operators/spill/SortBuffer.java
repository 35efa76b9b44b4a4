package dev.hindsight.operators.spill;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Records in one array, sorted as numbers: five bytes of the key at a time, packed with the
 * record's number. Comparing records as objects spent its time on cache misses
 * (journal/spilling.md).
 */
final class SortBuffer {
  private static final int NUMBER_BITS = 21;
  private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;
  private static final int DIGIT_BYTES = 5;
  private static final int LENGTH_BITS = 3;
  private static final int WARMED = 64;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int INDEX_BYTES_PER_RECORD = 20;

  /** Records that agree on the first {@code depth} bytes of their keys. */
  private record Range(int from, int to, int depth) {}

  private final Encoder bytes = new Encoder();

  /** For each record where its key starts, and where that ends and its other fields start. */
  private int[] bounds = new int[64];

  private int size;

  /** Keeps the compiler from dropping the reads that only warm the cache. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  void add(byte[][] record) {
    if (2 * size == bounds.length) {
      bounds = Arrays.copyOf(bounds, 4 * size);
    }
    bounds[2 * size] = bytes.size();
    bytes.raw(record[0], 0, record[0].length);
    bounds[2 * size++ + 1] = bytes.size();
    bytes.number(record.length);
    for (int i = 1; i < record.length; i++) {
      bytes.bytes(record[i]);
    }
  }

  boolean isFull(long mostBytes) {
    return size > NUMBER_MASK || bytes.size() + (long) INDEX_BYTES_PER_RECORD * size > mostBytes;
  }

  /** With the numbers that sorting takes. */
  long bytesHeld() {
    return bytes.array().length + (long) Long.BYTES * bounds.length;
  }

  void clear() {
    bytes.clear();
    size = 0;
  }

  /** The records by key, and in the order that they came where keys are equal. */
  SpillFile.Reader sorted() {
    long[] order = new long[size];
    Arrays.setAll(order, number -> number);
    Deque<Range> unsorted = new ArrayDeque<>();
    if (size > 1) {
      unsorted.push(new Range(0, size, 0));
    }
    while (!unsorted.isEmpty()) {
      refine(order, unsorted.pop(), unsorted);
    }
    int[] next = {0};
    return () -> {
      if (next[0] % WARMED == 0) {
        warm(order, next[0], Math.min(order.length, next[0] + WARMED));
      }
      return next[0] == order.length ? null : record(numberIn(order[next[0]++]));
    };
  }

  /** Records in order lie scattered. Touched side by side, their cache misses overlap. */
  private void warm(long[] order, int from, int to) {
    byte[] array = bytes.array();
    for (int at = from; at < to; at++) {
      touched += bounds[2 * numberIn(order[at])];
    }
    for (int at = from; at < to; at++) {
      int start = bounds[2 * numberIn(order[at])];
      touched += array[start] + array[Math.min(bytes.size() - 1, start + CACHE_LINE_BYTES)];
    }
  }

  private void refine(long[] order, Range range, Deque<Range> unsorted) {
    int depth = range.depth + sharedBytes(order, range);
    for (int at = range.from; at < range.to; at++) {
      int number = numberIn(order[at]);
      order[at] = (digit(number, depth) << NUMBER_BITS | number) ^ Long.MIN_VALUE;
    }
    Arrays.sort(order, range.from, range.to);
    for (int from = range.from, to = from; from < range.to; from = to) {
      long digit = order[from] >> NUMBER_BITS;
      while (to < range.to && order[to] >> NUMBER_BITS == digit) {
        to++;
      }
      boolean goesOn = (digit & ((1 << LENGTH_BITS) - 1)) == DIGIT_BYTES;
      if (to - from > 1 && goesOn) {
        unsorted.push(new Range(from, to, depth + DIGIT_BYTES));
      }
    }
  }

  /** How many more bytes all keys of a range share, such as those of a namespace. */
  private int sharedBytes(long[] order, Range range) {
    byte[] array = bytes.array();
    int first = numberIn(order[range.from]);
    int start = bounds[2 * first] + range.depth;
    int shared = bounds[2 * first + 1] - start;
    for (int at = range.from + 1; at < range.to && shared > 0; at++) {
      int other = 2 * numberIn(order[at]);
      int differs =
          Arrays.mismatch(
              array, start, start + shared, array, bounds[other] + range.depth, bounds[other + 1]);
      shared = differs < 0 ? shared : differs;
    }
    return shared;
  }

  /** Some bytes of a key, padded with zeros, and then how many of them are the key's own. */
  private long digit(int number, int depth) {
    int start = bounds[2 * number] + depth;
    int length = Math.min(DIGIT_BYTES, bounds[2 * number + 1] - start);
    long digit = 0;
    for (int i = 0; i < DIGIT_BYTES; i++) {
      digit = digit << Byte.SIZE | (i < length ? bytes.array()[start + i] & 0xFF : 0);
    }
    return digit << LENGTH_BITS | length;
  }

  private static int numberIn(long entry) {
    return (int) entry & NUMBER_MASK;
  }

  private byte[][] record(int number) {
    int keyEnd = bounds[2 * number + 1];
    Decoder in = new Decoder(bytes.array(), keyEnd, bytes.size() - keyEnd);
    byte[][] record = new byte[in.natural()][];
    record[0] = Arrays.copyOfRange(bytes.array(), bounds[2 * number], keyEnd);
    for (int i = 1; i < record.length; i++) {
      record[i] = in.bytes();
    }
    return record;
  }
}
