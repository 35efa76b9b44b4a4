package dev.hindsight.query.prune;

import dev.hindsight.operators.KeyFilter;

/** A {@link KeyFilter} that a gateway keeps up to date. It proves nothing until it is complete. */
final class HeldFilter {
  private final KeyFilter filter;
  private final long capacity;
  private long added;

  /** The first version for which it is a superset. */
  private volatile long since = Long.MAX_VALUE;

  HeldFilter(long keys) {
    capacity = capacityFor(keys);
    filter = new KeyFilter(KeyFilter.wordsFor(capacity));
  }

  /** Whether one for so many keys can be made in so much memory. */
  static boolean fits(long keys, long bytes) {
    return KeyFilter.wordsFor(capacityFor(keys))
        <= Math.min(KeyFilter.MAX_WORDS, bytes / Long.BYTES);
  }

  KeyFilter filter() {
    return filter;
  }

  long bytes() {
    return (long) Long.BYTES * filter.words();
  }

  /** About how many keys it has taken. */
  long added() {
    return added;
  }

  void holdsFrom(long version) {
    since = version;
  }

  /** Whether it proves the key absent at a version. */
  boolean lacks(long hash, long version) {
    return version >= since && !filter.mayHold(hash);
  }

  /**
   * Takes a commit's key. Returns false once it is so full that it lets too much through, and
   * should be made again at a better size.
   */
  boolean take(long hash) {
    if (!filter.mayHold(hash)) {
      filter.add(hash);
      added++;
    }
    return added <= capacity;
  }

  private static long capacityFor(long keys) {
    return keys + keys / 8 + 256;
  }
}
