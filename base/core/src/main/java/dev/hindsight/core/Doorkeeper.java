package dev.hindsight.core;

/**
 * The hashes of things seen lately, so that a cache spends nothing on what comes only once. It may
 * err either way, and threads may share it without a lock.
 */
public final class Doorkeeper {
  private static final int BITS = 18;

  private final int[] hashes = new int[1 << BITS];

  /** Notes a sighting, and says whether there was an earlier one. */
  public boolean again(int hash) {
    int at = (hash * 0x9E3779B9) >>> (Integer.SIZE - BITS);
    boolean seen = hashes[at] == hash;
    hashes[at] = hash;
    return seen;
  }
}
