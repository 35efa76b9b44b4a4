package dev.hindsight.gateway.results;

import java.util.Arrays;

/**
 * Where in a text some recent cells were written, by column and id. Joins repeat their values, and
 * copying a cell is much quicker than reading and escaping its term again.
 */
final class WrittenCells {
  private static final int PLACE_BITS = 8;
  private static final int COLUMN_BITS = 10;

  /** For each place a key, and then the start above the end. */
  private final long[] table = new long[2 << PLACE_BITS];

  /** Keys of an earlier epoch match nothing, so forgetting costs no clearing. */
  private int epoch = 1 << COLUMN_BITS;

  void forget() {
    epoch += 1 << COLUMN_BITS;
    if (epoch == 0) {
      Arrays.fill(table, 0);
      epoch = 1 << COLUMN_BITS;
    }
  }

  /** The start above the end, or 0. */
  long find(int column, int id) {
    int place = placeOf(column, id);
    return table[place] == keyOf(column, id) && column < 1 << COLUMN_BITS ? table[place + 1] : 0;
  }

  void note(int column, int id, int start, int end) {
    if (column < 1 << COLUMN_BITS) {
      int place = placeOf(column, id);
      table[place] = keyOf(column, id);
      table[place + 1] = (long) start << Integer.SIZE | end;
    }
  }

  private long keyOf(int column, int id) {
    return (long) (epoch | column) << Integer.SIZE | Integer.toUnsignedLong(id);
  }

  private static int placeOf(int column, int id) {
    return 2 * (((id + 31 * column) * 0x9E3779B1) >>> (Integer.SIZE - PLACE_BITS));
  }
}
