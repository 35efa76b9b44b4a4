package dev.hindsight.operators;

/**
 * A set of ids, as a hash table of words with a bit for each of 64 neighbouring ids. Terms of one
 * kind have neighbouring ids, so it is mostly as small as a bitmap.
 */
final class IdSet {
  private static final int BUCKET_BYTES = Integer.BYTES + Long.BYTES;

  private final Run run;
  private int[] keys = new int[8];

  /** An empty bucket has 0. */
  private long[] words = new long[8];

  private int used;

  IdSet(Run run) {
    this.run = run;
  }

  boolean contains(int id) {
    return (words[bucketOf(id >> 6)] & 1L << id) != 0;
  }

  /** Returns whether the id is new. */
  boolean add(int id) {
    int bucket = bucketOf(id >> 6);
    long word = words[bucket];
    if ((word & 1L << id) != 0) {
      return false;
    }
    words[bucket] = word | 1L << id;
    if (word == 0) {
      keys[bucket] = id >> 6;
      if (2 * ++used == keys.length) {
        grow();
      }
    }
    return true;
  }

  private int bucketOf(int key) {
    int bucket = (key * 0x9E3779B9) >>> (Integer.numberOfLeadingZeros(keys.length) + 1);
    while (keys[bucket] != key && words[bucket] != 0) {
      bucket = (bucket + 1) & (keys.length - 1);
    }
    return bucket;
  }

  private void grow() {
    int[] oldKeys = keys;
    long[] oldWords = words;
    run.reserve((long) BUCKET_BYTES * oldKeys.length);
    keys = new int[2 * oldKeys.length];
    words = new long[keys.length];
    for (int old = 0; old < oldKeys.length; old++) {
      if (oldWords[old] != 0) {
        int bucket = bucketOf(oldKeys[old]);
        keys[bucket] = oldKeys[old];
        words[bucket] = oldWords[old];
        run.spend(1);
      }
    }
  }
}
