package dev.hindsight.storage;

import java.util.function.IntUnaryOperator;

/** Some of a segment's ordinals, numbered from 1 in their order. Immutable. */
final class UsedTerms {
  private final long[] bits;

  /** By word, how many come before it; and then how many there are. */
  private final int[] before;

  /** Takes over a bit for each ordinal. */
  UsedTerms(long[] bits) {
    this.bits = bits;
    before = new int[bits.length + 1];
    for (int word = 0; word < bits.length; word++) {
      before[word + 1] = before[word] + Long.bitCount(bits[word]);
    }
  }

  int count() {
    return before[bits.length];
  }

  /** The number of an ordinal that is used. */
  int numberOf(int ordinal) {
    return before[ordinal >>> 6] + Long.bitCount(bits[ordinal >>> 6] << ~ordinal);
  }

  int ordinalOf(int number) {
    return ordinalIn(wordOf(number), number);
  }

  /** The same for one thread, with no search where the numbers follow each other. */
  IntUnaryOperator walker() {
    int[] word = {0};
    return number -> {
      if (number <= before[word[0]] || number > before[word[0] + 1]) {
        word[0] = wordOf(number);
      }
      return ordinalIn(word[0], number);
    };
  }

  private int wordOf(int number) {
    int word = 0;
    for (int size = bits.length; size > 1; size -= size >>> 1) {
      word += before[word + (size >>> 1)] < number ? size >>> 1 : 0;
    }
    return word;
  }

  private int ordinalIn(int word, int number) {
    long bit = Long.expand(1L << (number - before[word] - 1), bits[word]);
    return word * Long.SIZE + Long.numberOfTrailingZeros(bit);
  }
}
