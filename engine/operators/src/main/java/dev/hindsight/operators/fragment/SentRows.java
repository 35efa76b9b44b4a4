package dev.hindsight.operators.fragment;

import dev.hindsight.operators.Batch;
import dev.hindsight.operators.TupleSet;
import java.util.Arrays;

/**
 * The rows that a fragment has sent. A dictionary numbers like terms side by side, so one word has
 * a bit for each of 64 rows whose last values are neighbours.
 */
final class SentRows {
  private static final int WORD_BITS = 6;

  private final int firstColumn;
  private final TupleSet keys;
  private long[] words = {};

  /** The columns before the first are the same in all rows. */
  SentRows(int firstColumn, int width) {
    this.firstColumn = Math.min(firstColumn, width - 1);
    keys = new TupleSet(width - this.firstColumn);
  }

  int words() {
    return keys.size();
  }

  /** Adds some rows, and gives those that were new. */
  Batch addNew(Batch rows) {
    int[][] columns = Arrays.copyOfRange(rows.columns(), firstColumn, rows.columns().length);
    int[] last = columns[columns.length - 1];
    int[] numbers = new int[rows.size()];
    int[] high = new int[rows.size()];
    for (int row = 0; row < high.length; row++) {
      high[row] = last[row] >> WORD_BITS;
    }
    columns[columns.length - 1] = high;
    keys.expect(numbers.length / 2).addAll(columns, 0, numbers.length, numbers);
    if (words.length < keys.size()) {
      words = Arrays.copyOf(words, 2 * keys.size());
    }
    int count = 0;
    for (int row = 0; row < numbers.length; row++) {
      long word = words[numbers[row]];
      words[numbers[row]] = word | 1L << last[row];
      numbers[count] = row;
      count += (int) (~word >>> last[row]) & 1;
    }
    return count == rows.size() ? rows : rows.select(numbers, count);
  }
}
