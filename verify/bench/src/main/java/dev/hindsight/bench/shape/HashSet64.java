package dev.hindsight.bench.shape;

/** A set of well-mixed 64-bit hashes, without an object for each. */
final class HashSet64 {
  private long[] slots = new long[256];
  private int size;

  /** Tells whether the hash is new. */
  boolean add(long hash) {
    if (!put(slots, hash == 0 ? 1 : hash)) {
      return false;
    }
    if (++size > slots.length / 2) {
      long[] larger = new long[4 * slots.length];
      for (long kept : slots) {
        if (kept != 0) {
          put(larger, kept);
        }
      }
      slots = larger;
    }
    return true;
  }

  private static boolean put(long[] slots, long hash) {
    int slot = (int) hash & (slots.length - 1);
    while (slots[slot] != 0 && slots[slot] != hash) {
      slot = (slot + 1) & (slots.length - 1);
    }
    boolean free = slots[slot] == 0;
    slots[slot] = hash;
    return free;
  }
}
