package dev.hindsight.compact;

import dev.hindsight.compact.memory.ReadAhead;
import dev.hindsight.storage.QuadSource;
import java.util.function.Supplier;

/** Some rows of a source, by its own ordinals. */
final class RowBatch {
  private static final int STEP = 1024;

  int[] keys = {};
  int[] values = {};
  int[] graphs = {};
  int size;

  /** Opens a reader, which may block too, and reads about so many rows at a time. */
  static ReadAhead<RowBatch> readAhead(Supplier<QuadSource.RowReader> opener, int rows) {
    QuadSource.RowReader[] reader = {null};
    int[][] step = new int[3][Math.min(STEP, rows)];
    return new ReadAhead<>(
        RowBatch::new,
        batch -> {
          reader[0] = reader[0] == null ? opener.get() : reader[0];
          return batch.fill(reader[0], rows, step);
        });
  }

  private boolean fill(QuadSource.RowReader reader, int rows, int[][] step) {
    size = 0;
    for (int count;
        size < rows && (count = reader.next(step[0], step[1], step[2])) > 0;
        size += count) {
      if (keys.length == 0) {
        keys = new int[rows + step[0].length];
        values = new int[keys.length];
        graphs = new int[keys.length];
      }
      System.arraycopy(step[0], 0, keys, size, count);
      System.arraycopy(step[1], 0, values, size, count);
      System.arraycopy(step[2], 0, graphs, size, count);
    }
    return size >= rows;
  }
}
