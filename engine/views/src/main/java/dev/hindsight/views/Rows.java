package dev.hindsight.views;

import dev.hindsight.algebra.PackedRows;
import dev.hindsight.core.Term;
import org.jspecify.annotations.Nullable;

/**
 * What a view gives in place of its subquery, as the parameter of a table.
 *
 * @param gaps the mask of the columns that some row leaves unbound
 */
record Rows(Term packed, int count, long gaps) {
  /** Few sizes make few plans. */
  static int tableSize(int rows) {
    int size = 4;
    while (size < rows) {
      size *= 4;
    }
    return size;
  }

  /** Takes values row by row. */
  static final class Builder {
    private static final int MOST_BYTES = 16 << 20;

    private final PackedRows packed = new PackedRows();
    private final int width;
    private int values;
    private long bytes;
    private long gaps;

    Builder(int width) {
      this.width = width;
    }

    void add(@Nullable Term value) {
      bytes += value == null ? 1 : value.bytes().length;
      if (bytes > MOST_BYTES) {
        throw new TooLarge();
      }
      gaps |= value == null ? 1L << (values % width) : 0;
      packed.add(value);
      values++;
    }

    Rows build() {
      return new Rows(packed.toTerm(), values / width, gaps);
    }
  }
}
