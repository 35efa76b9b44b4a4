package dev.hindsight.storage;

/** A Bloom filter of triples of ids, in which each takes one cache line to test and add. */
final class SeenTriples {
  private static final int TRIPLES_PER_WORD = 4;
  private static final int MOST_WORDS = 1 << 22;

  private final long[] words;

  SeenTriples(long expected) {
    words =
        new long
            [2 * Integer.highestOneBit(Math.clamp(expected / TRIPLES_PER_WORD, 1, MOST_WORDS - 1))];
  }

  /** Adds a triple. Returns false only if it had not been added before. */
  boolean add(int subject, int predicate, int object) {
    long hash = (((long) subject << Integer.SIZE) | object) * 0x9E37_79B9_7F4A_7C15L + predicate;
    hash = (hash ^ (hash >>> Integer.SIZE)) * 0xC2B2_AE3D_27D4_EB4FL;
    int word = (int) (hash >>> 40) & (words.length - 1);
    long bits = (1L << (hash >>> 34)) | (1L << (hash >>> 28)) | (1L << (hash >>> 22));
    boolean seen = (words[word] & bits) == bits;
    words[word] |= bits;
    return seen;
  }
}
