package dev.hindsight.operators;

import java.util.Arrays;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Finds a table's rows by the values of some columns. Rows come in their order, and then -1. */
final class RowIndex {
  /** Null if the key is one small number, which is then its own place in {@code first}. */
  private final @Nullable TupleSet keys;

  private final int[] first;
  private final int[] next;

  /** If {@code scattered}, any first few rows of a key are spread over all that it has. */
  RowIndex(Run run, int[][] columns, int rows, boolean scattered) {
    int bound = columns.length == 1 ? smallBound(columns[0], rows) : 0;
    keys = bound > 0 ? null : new TupleSet(columns.length).expect(rows);
    first = new int[bound > 0 ? bound : rows];
    next = new int[rows];
    Arrays.fill(first, -1);
    int stride = scattered ? goldenStride(rows) : 1;
    for (int left = rows, row = 0; left > 0; left--) {
      row = row < stride ? row - stride + rows : row - stride;
      int key = keys == null ? columns[0][row] : keys.add(columns, row);
      next[row] = first[key];
      first[key] = row;
      run.spend(1);
    }
  }

  /** The first row that has the key in a row of some other columns. */
  int first(int[][] probe, int row) {
    int key = keys == null ? probe[0][row] : keys.find(probe, row);
    return key < 0 || key >= first.length ? -1 : first[key];
  }

  int next(int row) {
    return next[row];
  }

  /** Gives all of those rows in turn. */
  IntSupplier all(int[][] probe, int row) {
    int[] coming = {first(probe, row)};
    return () -> {
      int found = coming[0];
      coming[0] = found < 0 ? found : next[found];
      return found;
    };
  }

  /** A step that visits every row once, and leaves the smallest gaps on its way. */
  static int goldenStride(int rows) {
    int stride = Math.max(1, (int) (0.618_034 * rows));
    while (greatestCommonDivisor(rows, stride) != 1) {
      stride--;
    }
    return stride;
  }

  private static int greatestCommonDivisor(int first, int second) {
    return second == 0 ? first : greatestCommonDivisor(second, first % second);
  }

  /** One more than the highest value, or 0 if the values are negative or far apart. */
  private static int smallBound(int[] values, int rows) {
    int least = 0;
    int most = 0;
    for (int row = 0; row < rows; row++) {
      least = Math.min(least, values[row]);
      most = Math.max(most, values[row]);
    }
    return least == 0 && most < 2L * rows + 256 ? most + 1 : 0;
  }
}
