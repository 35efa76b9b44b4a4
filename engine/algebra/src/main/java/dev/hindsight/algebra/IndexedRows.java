package dev.hindsight.algebra;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * {@link PackedRows} with no UNDEF and with a hash index on each column, for a table that many
 * queries share. A run that is given {@link #packed} as a parameter finds the index by {@link
 * #indexOf}, and looks its keys up instead of reading every row.
 */
public record IndexedRows(Term packed, Index index) {
  /** By the array of a term's bytes. An index has the cells' places, and no reference to it. */
  @SuppressWarnings("UndefinedEquals") // Only the very same array is meant to match.
  private static final Map<byte[], Index> INDEXES =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** From the cells, row by row. */
  public static IndexedRows of(int width, List<Term> cells) {
    PackedRows rows = new PackedRows();
    cells.forEach(rows::add);
    Term packed = rows.toTerm();
    Index index = new Index(packed, width, cells.size());
    INDEXES.put(packed.bytes(), index);
    return new IndexedRows(packed, index);
  }

  /** Null unless the term is the very one that {@link #of} has made. */
  public static @Nullable Index indexOf(Term packed) {
    return INDEXES.get(packed.bytes());
  }

  public int rows() {
    return index.rows();
  }

  /** About the heap that it takes. */
  public long bytes() {
    return packed.bytes().length + 20L * index.starts.length;
  }

  /** Finds the rows of one packed term, which each call is given. */
  public static final class Index {
    private final int width;
    private final int[] starts;
    private final int[] lengths;

    /** By column and then by hash, one more than the first row; zero if there is none. */
    private final int[][] firsts;

    /** By cell, one more than the next row with a like hash in its column. */
    private final int[] nexts;

    private Index(Term packed, int width, int cells) {
      this.width = width;
      starts = new int[cells];
      lengths = new int[cells];
      nexts = new int[cells];
      firsts = new int[width][2 * Integer.highestOneBit(Math.max(1, cells / width))];
      int[] count = {0};
      PackedRows.forEachCell(
          packed,
          cell -> {
            int at = count[0]++;
            starts[at] = cell.offset();
            lengths[at] = cell.length();
            int[] own = firsts[at % width];
            int bucket = (int) cell.hash() & (own.length - 1);
            nexts[at] = own[bucket];
            own[bucket] = at / width + 1;
          });
    }

    public int rows() {
      return starts.length / width;
    }

    /** The first row with a term in a column, or -1. */
    public int first(Term packed, int column, Slice key) {
      int[] own = firsts[column];
      return from(own[(int) key.hash() & (own.length - 1)] - 1, packed, column, key);
    }

    /** The next such row after one, or -1. */
    public int next(int row, Term packed, int column, Slice key) {
      return from(nexts[row * width + column] - 1, packed, column, key);
    }

    private int from(int candidate, Term packed, int column, Slice key) {
      for (int row = candidate; row >= 0; row = nexts[row * width + column] - 1) {
        int cell = row * width + column;
        int end = starts[cell] + lengths[cell];
        if (Arrays.equals(
            packed.bytes(), starts[cell], end, key.array(), key.offset(), key.end())) {
          return row;
        }
      }
      return -1;
    }

    public Slice read(Term packed, int row, int column, Slice into) {
      int cell = row * width + column;
      return into.set(packed.bytes(), starts[cell], lengths[cell]);
    }
  }
}
