package dev.hindsight.compact.terms;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;

/**
 * A small Bloom filter of terms without their last digits. One thread adds to it, and another sees
 * all that was added before the terms that it can see.
 */
final class StemFilter {
  private final long[] words = new long[512];

  void add(Slice term) {
    int hash = hashOf(term);
    words[(hash >>> 6) % words.length] |= 1L << hash;
  }

  boolean mayHold(Slice term) {
    int hash = hashOf(term);
    return (words[(hash >>> 6) % words.length] & 1L << hash) != 0;
  }

  private static int hashOf(Slice term) {
    byte[] array = term.array();
    int end = term.end();
    while (end > term.offset() && array[end - 1] >= '0' && array[end - 1] <= '9') {
      end--;
    }
    return (int) Term.hash(array, term.offset(), end - term.offset());
  }
}
