package dev.hindsight.operators;

import java.util.Arrays;

/**
 * How many solutions each row of a batch stands for. The number, less one, lies in two neighbouring
 * slots, so every operator carries it like any other value, and a row without it counts once.
 */
final class RowCounts {
  /** Sums and products stop here, and the number is then no longer exact. */
  static final long MOST = (1L << 62) - 1;

  private static final int LOW_BITS = Integer.SIZE - 1;

  private RowCounts() {}

  static boolean areIn(Batch batch, int slot) {
    return batch.column(slot) != null || batch.column(slot + 1) != null;
  }

  /** The count of each row, in a new array. */
  static long[] of(Batch batch, int slot) {
    long[] counts = new long[batch.size()];
    int[] low = batch.column(slot);
    int[] high = batch.column(slot + 1);
    if (low == null) {
      Arrays.fill(counts, 1);
    }
    for (int row = 0; low != null && row < counts.length; row++) {
      counts[row] = low[row] + 1L;
    }
    for (int row = 0; high != null && row < counts.length; row++) {
      counts[row] += (long) high[row] << LOW_BITS;
    }
    return counts;
  }

  /** The rows with other counts, which begin at an index of the array. None may be 0. */
  static Batch with(Batch batch, int slot, long[] counts, int from) {
    int[] low = new int[batch.size()];
    long bits = 0;
    for (int row = 0; row < low.length; row++) {
      low[row] = (int) (counts[from + row] - 1) & Integer.MAX_VALUE;
      bits |= counts[from + row] - 1;
    }
    Batch counted = batch.without(slot, slot + 1);
    if (bits != 0) {
      counted.columns()[slot] = low;
    }
    if (bits >>> LOW_BITS != 0) {
      int[] high = new int[low.length];
      Arrays.setAll(high, row -> (int) ((counts[from + row] - 1) >>> LOW_BITS));
      counted.columns()[slot + 1] = high;
    }
    return counted;
  }

  /** Multiplies each row's count by its factor, and drops it if that is 0. It spoils the array. */
  static Batch multiplied(Batch batch, int slot, long[] factors) {
    Batch kept = withFactors(batch, factors);
    if (areIn(kept, slot)) {
      long[] counts = of(kept, slot);
      for (int row = 0; row < counts.length; row++) {
        factors[row] = times(factors[row], counts[row]);
      }
    }
    return with(kept, slot, factors, 0);
  }

  /** The rows whose factor is not 0. Their factors move to the front of the array. */
  static Batch withFactors(Batch batch, long[] factors) {
    int[] rows = new int[batch.size()];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      long factor = factors[row];
      rows[count] = row;
      factors[count] = factor;
      count += Long.signum(factor);
    }
    return batch.keep(rows, count);
  }

  static long plus(long first, long second) {
    return Math.min(MOST, first + second);
  }

  static long times(long first, long second) {
    long product = first * second;
    return Math.multiplyHigh(first, second) == 0 && product >>> 62 == 0 ? product : MOST;
  }
}
