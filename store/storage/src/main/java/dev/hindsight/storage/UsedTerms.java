package dev.hindsight.storage;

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
    int word = 0;
    for (int size = bits.length; size > 1; size -= size >>> 1) {
      word += before[word + (size >>> 1)] < number ? size >>> 1 : 0;
    }
    long bit = Long.expand(1L << (number - before[word] - 1), bits[word]);
    return word * Long.SIZE + Long.numberOfTrailingZeros(bit);
  }
}
