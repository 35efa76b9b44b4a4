package dev.hindsight.operators;

import java.util.Arrays;

/**
 * A range of ids with a cell for each. A dictionary numbers like terms side by side, so most values
 * of one variable lie in such a range, and need no hashing.
 */
record IdWindow(int least, int[] cells) {
  static final IdWindow NONE = new IdWindow(0, new int[0]);

  private static final int LEAST_IDS = 512;
  private static final int SAMPLES = 64;

  /** Up to so many cells, most may stay empty. Beyond that it takes no more than a hash table. */
  private static final int MOST_SPARSE_CELLS = 1 << 19;

  private static final int SPARSE_CELLS_PER_ID = 32;
  private static final int CELLS_PER_ID = 4;

  /**
   * An empty window over nearly all of the first so many ids, or none if they are too scattered.
   *
   * @param mayBeSparse whether it may take more memory than a hash table would
   */
  static IdWindow around(int[] ids, int count, boolean mayBeSparse) {
    if (count < LEAST_IDS) {
      return NONE;
    }
    int[] samples = new int[SAMPLES];
    Arrays.setAll(samples, at -> ids[(int) ((at + 0.5) * count / SAMPLES)]);
    boolean rises =
        samples[SAMPLES - 1] > samples[SAMPLES / 2] && samples[SAMPLES / 2] > samples[0];
    Arrays.sort(samples);
    // Unbound values and terms that were added later lie far from the rest.
    long low = samples[1];
    long span = samples[SAMPLES - 2] - low + 1;
    long most =
        Math.max(
            (long) CELLS_PER_ID * count,
            mayBeSparse ? Math.min(MOST_SPARSE_CELLS, (long) SPARSE_CELLS_PER_ID * count) : 0);
    long length = Math.min(most, rises ? 4 * span : span + span / 2);
    return length < span + span / 4
            || low - span / 4 < Integer.MIN_VALUE
            || low + length > Integer.MAX_VALUE
        ? NONE
        : new IdWindow((int) (low - span / 4), new int[(int) length]);
  }

  /** What it takes beyond a hash table of so many ids. */
  long sparseBytes(int count) {
    return Integer.BYTES * Math.max(0, cells.length - (long) CELLS_PER_ID * count);
  }

  boolean has(int id) {
    return Integer.compareUnsigned(id - least, cells.length) < 0;
  }
}
