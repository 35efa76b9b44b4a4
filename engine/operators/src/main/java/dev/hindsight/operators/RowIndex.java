package dev.hindsight.operators;

import java.util.Arrays;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Finds a table's rows by the values of some columns. Rows come in their order, and then -1. */
final class RowIndex {
  /** Null if the key is one small number, which is then its own place in {@code first}. */
  private final @Nullable TupleSet keys;

  private int[] first = {};
  private int[] next = {};
  private int size;

  /** If {@code scattered}, any first few rows of a key are spread over all that it has. */
  RowIndex(Run run, int[][] columns, int rows, boolean scattered) {
    boolean isSmall = columns.length == 1 && smallBound(columns[0], 0, rows) > 0;
    keys = isSmall ? null : new TupleSet(columns.length).expect(rows);
    extend(run, columns, rows, scattered);
  }

  /**
   * Takes in the rows that the table has gained, if they all have new keys. If it says false, the
   * index is spoilt.
   */
  boolean extend(Run run, int[][] columns, int rows, boolean scattered) {
    int from = size;
    int more = rows - from;
    if (more == 0) {
      return true;
    }
    int bound = keys == null ? smallBound(columns[0], from, rows) : keys.size() + more;
    if (bound == 0) {
      return false;
    }
    if (bound > first.length) {
      int old = first.length;
      first = Arrays.copyOf(first, Math.max(bound, 2 * old));
      Arrays.fill(first, old, first.length, -1);
    }
    next = rows > next.length ? Arrays.copyOf(next, Math.max(rows, 2 * next.length)) : next;
    size = rows;
    int stride = scattered ? goldenStride(more) : 1;
    for (int left = more, at = 0; left > 0; left--) {
      at = at < stride ? at - stride + more : at - stride;
      int row = from + at;
      int key = keys == null ? columns[0][row] : keys.add(columns, row);
      if (first[key] >= 0 && first[key] < from) {
        return false;
      }
      next[row] = first[key];
      first[key] = row;
      run.spend(1);
    }
    return true;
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

  /**
   * One more than the highest value from a row on, or 0 if the values are negative or far apart.
   */
  private static int smallBound(int[] values, int from, int rows) {
    int least = 0;
    int most = 0;
    for (int row = from; row < rows; row++) {
      least = Math.min(least, values[row]);
      most = Math.max(most, values[row]);
    }
    return least == 0 && most < 2L * rows + 256 ? most + 1 : 0;
  }
}
