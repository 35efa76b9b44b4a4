package dev.hindsight.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.util.function.IntUnaryOperator;

/**
 * Some of a segment's ordinals, numbered from 1 in their order. Immutable.
 *
 * <p>It takes a bit and a half for every term of the segment, used or not. A build holds one for
 * each segment of the cluster, so they lie outside the heap.
 */
final class UsedTerms {
  private final MemorySegment bits;
  private final int words;

  /** By word, how many come before it; and then how many there are. */
  private final MemorySegment before;

  /** Takes over a bit for each ordinal, in whole words. */
  UsedTerms(MemorySegment bits, SegmentAllocator memory) {
    this.bits = bits;
    words = (int) (bits.byteSize() / Long.BYTES);
    before = memory.allocate(JAVA_INT, words + 1L);
    for (int word = 0; word < words; word++) {
      before.setAtIndex(JAVA_INT, word + 1L, before(word) + Long.bitCount(bits(word)));
    }
  }

  /** Sets the bits of the first {@code count} ordinals. */
  static void mark(MemorySegment bits, int[] ordinals, int count) {
    for (int i = 0; i < count; i++) {
      int word = ordinals[i] >>> 6;
      bits.setAtIndex(JAVA_LONG, word, bits.getAtIndex(JAVA_LONG, word) | 1L << ordinals[i]);
    }
  }

  private long bits(int word) {
    return bits.getAtIndex(JAVA_LONG, word);
  }

  private int before(int word) {
    return before.getAtIndex(JAVA_INT, word);
  }

  int count() {
    return before(words);
  }

  /** The number of an ordinal that is used. */
  int numberOf(int ordinal) {
    return before(ordinal >>> 6) + Long.bitCount(bits(ordinal >>> 6) << ~ordinal);
  }

  int ordinalOf(int number) {
    return ordinalIn(wordOf(number), number);
  }

  /** {@link #ordinalOf} for one thread, with no search where the numbers follow each other. */
  IntUnaryOperator walker() {
    int[] word = {0};
    return number -> {
      if (number <= before(word[0]) || number > before(word[0] + 1)) {
        word[0] = wordOf(number);
      }
      return ordinalIn(word[0], number);
    };
  }

  private int wordOf(int number) {
    int word = 0;
    for (int size = words; size > 1; size -= size >>> 1) {
      word += before(word + (size >>> 1)) < number ? size >>> 1 : 0;
    }
    return word;
  }

  private int ordinalIn(int word, int number) {
    long bit = Long.expand(1L << (number - before(word) - 1), bits(word));
    return word * Long.SIZE + Long.numberOfTrailingZeros(bit);
  }
}
