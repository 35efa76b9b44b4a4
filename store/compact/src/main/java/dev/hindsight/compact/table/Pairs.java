package dev.hindsight.compact.table;

/** A key and a value in one long, which sorts by key first. */
public final class Pairs {
  private Pairs() {}

  public static long of(int key, int value) {
    return (long) key << Integer.SIZE | value;
  }

  public static int key(long pair) {
    return (int) (pair >>> Integer.SIZE);
  }

  public static int value(long pair) {
    return (int) pair;
  }

  /** Among the first so many, which are sorted, the index of the first that is not below a pair. */
  static int lowerBound(long[] pairs, int size, long pair) {
    int low = 0;
    for (int left = size + 1; left > 1; left -= left >>> 1) {
      low += (left >>> 1) & (int) ((pairs[low + (left >>> 1) - 1] - pair) >> 63);
    }
    return low;
  }
}
