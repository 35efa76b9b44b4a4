package dev.hindsight.compact.memory;

import dev.hindsight.core.Encoder;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/** Packs fields in the heap, low bits first, until they become a {@link Blob}. For one thread. */
public final class BitBuffer {
  private long[] words = new long[16];
  private int full;
  private long word;
  private int used;

  /** Appends a number that fits the width, which is at most 63. */
  public void add(long value, int width) {
    word |= value << used;
    used += width;
    if (used >= Long.SIZE) {
      if (full == words.length) {
        words = Arrays.copyOf(words, 2 * full);
      }
      words[full++] = word;
      used -= Long.SIZE;
      word = value >>> (width - used);
    }
  }

  /** Appends some numbers, which are taken as unsigned and fit a width of at most 32. */
  public void addAll(int[] numbers, int from, int to, int width) {
    int at = from;
    for (; at < to - 1 && width < Integer.SIZE; at += 2) {
      add((long) numbers[at + 1] << width | numbers[at], 2 * width);
    }
    for (; at < to; at++) {
      add(Integer.toUnsignedLong(numbers[at]), width);
    }
  }

  /** Appends a field for each index in a range, with one column's number above the other's. */
  public void addAll(int[] high, int[] low, int from, int to, int lowWidth, int width) {
    int most = full + (int) (((long) (to - from) * width + used) / Long.SIZE) + 1;
    long[] all = most > words.length ? Arrays.copyOf(words, Math.max(most, 2 * full)) : words;
    int at = full;
    long open = word;
    int bits = used;
    for (int i = from; i < to; i++) {
      long value = (long) high[i] << lowWidth | low[i];
      open |= value << bits;
      all[at] = open;
      bits += width;
      // Whether a word is full cannot be predicted, so this has no branch.
      long isFull = -(bits >>> 6);
      at += bits >>> 6;
      bits &= Long.SIZE - 1;
      open ^= (open ^ (value >>> (width - bits))) & isFull;
    }
    words = all;
    full = at;
    word = open;
    used = bits;
  }

  public void addInt(int value) {
    add(Integer.toUnsignedLong(value), Integer.SIZE);
  }

  public void addWord(long value) {
    addInt((int) value);
    addInt((int) (value >>> Integer.SIZE));
  }

  /** The bits so far. */
  public long position() {
    return (long) full * Long.SIZE + used;
  }

  /** Appends zeros up to a position. */
  public void padTo(long position) {
    while (position() < position) {
      add(0, (int) Math.min(Integer.SIZE, position - position()));
    }
  }

  /** Appends zeros up to a multiple of so many bytes, and returns the bytes so far. */
  public int align(int bytes) {
    long unit = (long) Byte.SIZE * bytes;
    padTo(Math.ceilDiv(position(), unit) * unit);
    return Math.toIntExact(position() / Byte.SIZE);
  }

  /** Moves all that it has, and a header, into a blob. It can then be used again. */
  public Blob finish(Encoder header, Allocator allocator) {
    align(1);
    for (int i = 0; i < header.size(); i++) {
      add(Byte.toUnsignedLong(header.array()[i]), Byte.SIZE);
    }
    addWord(header.size());
    int bytes = align(1);
    align(Long.BYTES);
    Blob blob = allocator.allocate(bytes, ThreadLocalRandom.current().nextLong());
    MemorySegment.copy(words, 0, Memory.ALL, Memory.WORD, blob.address(), full);
    full = 0;
    return blob;
  }
}
