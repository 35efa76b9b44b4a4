package dev.hindsight.storage;

/**
 * Says of nearly every list that a layer has no row in it, with one read of memory. A list is a
 * predicate with a subject, or with an object. Each sets four bits of one word.
 */
final class KeyMarks {
  /** About one look-up in a hundred is then in vain. */
  private static final int KEYS_PER_WORD = 2;

  /** They lie in the heap, which is quicker to read. Larger layers get more wrong answers. */
  private static final int MOST_WORDS = 8 << 20;

  private final int[] words;

  KeyMarks(long keys) {
    words = new int[(int) Math.min(MOST_WORDS, keys / KEYS_PER_WORD + 1)];
  }

  /** A list as one number, by the ids of its terms. */
  static long name(int predicate, boolean backward, int key) {
    return (long) (backward ? -predicate : predicate) << Integer.SIZE | key;
  }

  /** It is the same for every layer. */
  static long hash(int predicate, boolean backward, int key) {
    long hash = name(predicate, backward, key) * 0x9E37_79B9_7F4A_7C15L;
    return (hash ^ hash >>> Integer.SIZE) * 0xD6E8_FEB8_6659_FD93L;
  }

  void add(long hash) {
    words[wordOf(hash)] |= bitsOf(hash);
  }

  /** Sets a bit in the mask of each hash whose list the layer may have. */
  void mark(long[] hashes, int count, int[] masks, int bit) {
    for (int i = 0; i < count; i++) {
      masks[i] |= test(hashes[i]) << bit;
    }
  }

  /** 1 if the layer may have the list, or else 0. A branch would stop misses from overlapping. */
  int test(long hash) {
    return (int) ((Integer.toUnsignedLong(bitsOf(hash) & ~words[wordOf(hash)]) - 1) >>> 63);
  }

  private int wordOf(long hash) {
    return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
  }

  private static int bitsOf(long hash) {
    int low = (int) hash;
    return 1 << (low >>> 12) | 1 << (low >>> 17) | 1 << (low >>> 22) | 1 << (low >>> 27);
  }
}
