package dev.hindsight.operators;

import java.util.Arrays;

/** The rows of a batch, in one list for each distinct key. */
final class RowGroups {
  static final int END = -1;

  private final int[] first;
  private final int[] next;

  /** Groups have the numbers that their keys have, or get, in a set. */
  RowGroups(TupleSet keys, int[][] columns, int rows) {
    next = new int[rows];
    keys.expect(rows).addAll(columns, 0, rows, next);
    first = new int[keys.size()];
    Arrays.fill(first, END);
    for (int row = rows - 1; row >= 0; row--) {
      int group = next[row];
      next[row] = first[group];
      first[group] = row;
    }
  }

  /** Groups by the values of one column. */
  static RowGroups by(int[] column) {
    return new RowGroups(new TupleSet(1), new int[][] {column}, column.length);
  }

  int count() {
    return first.length;
  }

  /** A group's first row, or {@link #END}. */
  int first(int group) {
    return first[group];
  }

  /** The next row of the same group, or {@link #END}. */
  int next(int row) {
    return next[row];
  }

  /** Takes a row out of its group, where it follows {@code before}, or {@link #END} if first. */
  void remove(int group, int before, int row) {
    if (before == END) {
      first[group] = next[row];
    } else {
      next[before] = next[row];
    }
  }
}
