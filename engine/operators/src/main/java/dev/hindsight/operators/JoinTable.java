package dev.hindsight.operators;

import dev.hindsight.core.Terms;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Solutions held in memory, to be joined to batches. Either side may leave a shared slot unbound.
 */
public final class JoinTable {
  private final int[] slots;
  private final int[][] columns;
  private final boolean[] hasUnbound;
  private int size;
  private @Nullable RowIndex index;
  private int[] indexed = {};

  public JoinTable(int[] slots) {
    this.slots = slots;
    columns = new int[slots.length][0];
    hasUnbound = new boolean[slots.length];
  }

  /** About the memory that rows take, with a hash index and room to grow. */
  public static long bytes(int width, long rows) {
    return (8L * width + 16) * rows;
  }

  public int size() {
    return size;
  }

  /** A copy of its rows, as a column for each slot. */
  public int[][] columns() {
    return Arrays.stream(columns).map(column -> Arrays.copyOf(column, size)).toArray(int[][]::new);
  }

  /** Adds the first rows of some columns, one for each of this table's slots. */
  public void addAll(int[][] source, int count) {
    for (int i = 0; i < columns.length; i++) {
      if (size == 0 && source[i].length == count) {
        // Shared, and so never written: it is full, and the next rows go into a copy.
        columns[i] = source[i];
      } else {
        if (size + count > columns[i].length) {
          columns[i] = Arrays.copyOf(columns[i], Math.max(size + count, 2 * size));
        }
        System.arraycopy(source[i], 0, columns[i], size, count);
      }
      hasUnbound[i] |= anyUnbound(source[i], count);
    }
    size += count;
    index = null;
  }

  /** Pushes the merge of each input row with each compatible row here, in the input's order. */
  public boolean join(Run run, Batch input, Sink sink) {
    if (size == 0) {
      return true;
    }
    // Slots that both sides always bind are hashed; other shared ones are compared row by row.
    int[] hashed = new int[slots.length];
    int hashedCount = 0;
    boolean compare = false;
    for (int i = 0; i < slots.length; i++) {
      int[] theirs = input.column(slots[i]);
      if (theirs != null && (hasUnbound[i] || anyUnbound(theirs, input.size()))) {
        compare = true;
      } else if (theirs != null) {
        hashed[hashedCount++] = i;
      }
    }
    RowIndex by = indexOn(run, Arrays.copyOf(hashed, hashedCount));
    int[][] probe = new int[hashedCount][];
    Arrays.setAll(probe, i -> input.columns()[slots[hashed[i]]]);
    Pairs pairs = new Pairs(run, input, size, sink, this::merge);
    for (int row = 0; row < input.size(); row++) {
      for (int mine = by.first(probe, row); mine >= 0; mine = by.next(mine)) {
        if (compare && agreements(run, input, row, mine) < 0) {
          continue;
        }
        if (!pairs.add(row, mine)) {
          return false;
        }
      }
    }
    return pairs.flush();
  }

  /** Whether a row here is compatible with an input row and shares a bound slot with it. */
  boolean subtracts(Run run, Batch input, int row) {
    for (int mine = 0; mine < size; mine++) {
      if (agreements(run, input, row, mine) > 0) {
        return true;
      }
    }
    return false;
  }

  /** How many slots two rows both bind, or -1 if they bind one differently. */
  private int agreements(Run run, Batch input, int row, int mine) {
    run.passed(1);
    int count = 0;
    for (int i = 0; i < slots.length; i++) {
      int theirs = input.value(slots[i], row);
      if (theirs != Terms.UNBOUND && columns[i][mine] != Terms.UNBOUND) {
        if (theirs != columns[i][mine]) {
          return -1;
        }
        count++;
      }
    }
    return count;
  }

  /** The left batch's columns are its own, so they are filled in place. */
  private Batch merge(Batch left, int[] rows, int count) {
    for (int i = 0; i < slots.length; i++) {
      int[] theirs = left.column(slots[i]);
      if (theirs == null) {
        left.columns()[slots[i]] = Batch.gather(columns[i], rows, count);
        continue;
      }
      for (int row = 0; row < count; row++) {
        if (theirs[row] == Terms.UNBOUND) {
          theirs[row] = columns[i][rows[row]];
        }
      }
    }
    return left;
  }

  private RowIndex indexOn(Run run, int[] hashed) {
    if (index == null || !Arrays.equals(indexed, hashed)) {
      int[][] keys = new int[hashed.length][];
      Arrays.setAll(keys, i -> columns[hashed[i]]);
      index = new RowIndex(run, keys, size);
      indexed = hashed;
    }
    return index;
  }

  static boolean anyUnbound(int[] column, int count) {
    for (int row = 0; row < count; row++) {
      if (column[row] == Terms.UNBOUND) {
        return true;
      }
    }
    return false;
  }
}
