package dev.hindsight.query.prune;

import dev.hindsight.core.Region;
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
   * Keeps those of some keys that it does not prove absent at a version, and counts them. No branch
   * depends on a look-up, so their cache misses overlap.
   */
  int keep(int[] keys, int count, long[] hashes, long version) {
    if (version < since) {
      return count;
    }
    KeyFilter own = filter;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int key = keys[i];
      keys[kept] = key;
      kept += hashes[key] == Region.ANY ? 1 : own.verdict(hashes[key]);
    }
    return kept;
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
