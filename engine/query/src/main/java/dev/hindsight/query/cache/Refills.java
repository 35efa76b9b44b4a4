package dev.hindsight.query.cache;

/**
 * Spaces out the recording of results that are not used enough, because they cannot be kept or a
 * write always comes first. Most runs of such a query then cost no more than without a cache.
 *
 * <p>Threads share it without a lock, since a lost update only shifts one recording.
 */
final class Refills {
  private static final int BITS = 16;

  /** So many unused recordings in a row are taken for chance. */
  private static final int FORGIVEN = 2;

  private static final int MOST_DOUBLINGS = 5;

  private final int[] hashes = new int[1 << BITS];
  private final byte[] unused = new byte[1 << BITS];
  private final byte[] pauses = new byte[1 << BITS];

  /** Says whether to record this run of a query that has missed. */
  boolean isDue(int hash) {
    int at = place(hash);
    if (hashes[at] != hash) {
      used(hash);
    }
    if (pauses[at] > 0) {
      pauses[at]--;
      return false;
    }
    int doublings = Math.min(MOST_DOUBLINGS, unused[at] + 1 - FORGIVEN);
    unused[at] = (byte) (FORGIVEN + doublings);
    pauses[at] = (byte) (doublings > 0 ? 1 << doublings : 0);
    return true;
  }

  /** Notes that a recorded result has paid for its recording. */
  void used(int hash) {
    int at = place(hash);
    hashes[at] = hash;
    unused[at] = 0;
    pauses[at] = 0;
  }

  private static int place(int hash) {
    return (hash * 0x9E3779B9) >>> (Integer.SIZE - BITS);
  }
}
