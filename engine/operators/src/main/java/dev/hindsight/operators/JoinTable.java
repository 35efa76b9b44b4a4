package dev.hindsight.operators;

import dev.hindsight.core.Terms;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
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
  private @Nullable PartialIndex partialIndex;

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
    partialIndex = null;
  }

  /**
   * Pushes the merge of each input row with each compatible row here. They come in the input's
   * order, unless an EXISTS waits for them.
   */
  public boolean join(Run run, Batch input, Sink sink) {
    if (size == 0) {
      return true;
    }
    int[] shared = new int[slots.length];
    int count = 0;
    boolean partial = false;
    for (int i = 0; i < slots.length; i++) {
      int[] theirs = input.column(slots[i]);
      if (theirs != null) {
        shared[count++] = i;
        partial |= hasUnbound[i] || anyUnbound(theirs, input.size());
      }
    }
    Pairs pairs = new Pairs(run, input, size, sink, this::merge);
    FirstMatches exists =
        (long) size * input.size() > FirstMatches.PAIRS_AT_A_TIME ? run.firstMatches(input) : null;
    if (exists != null) {
      run.took(Shortcut.FIRST_MATCHES);
    }
    if (partial) {
      IntFunction<IntSupplier> partners = compatibleWith(run, input, false);
      return exists == null ? pairs.addAll(partners) : exists.pair(input, partners, pairs);
    }
    RowIndex by = indexOn(run, Arrays.copyOf(shared, count), exists != null);
    int[][] probe = new int[count][];
    Arrays.setAll(probe, i -> input.columns()[slots[shared[i]]]);
    if (exists != null) {
      return exists.pair(input, row -> by.all(probe, row), pairs);
    }
    for (int row = 0; row < input.size(); row++) {
      for (int mine = by.first(probe, row); mine >= 0; mine = by.next(mine)) {
        if (!pairs.add(row, mine)) {
          return false;
        }
      }
    }
    return pairs.flush();
  }

  /** The input rows with which no row here is compatible and shares a bound slot. */
  Batch subtractFrom(Run run, Batch input) {
    IntFunction<IntSupplier> partners = compatibleWith(run, input, true);
    return input.where(row -> partners.apply(row).getAsInt() < 0);
  }

  private IntFunction<IntSupplier> compatibleWith(Run run, Batch input, boolean overlapping) {
    PartialIndex by = partialIndex == null ? new PartialIndex(run, columns, size) : partialIndex;
    partialIndex = by;
    int[][] probe = input.columns(slots);
    return row -> by.compatible(run, probe, row, overlapping);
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

  private RowIndex indexOn(Run run, int[] hashed, boolean scattered) {
    int[][] keys = new int[hashed.length][];
    Arrays.setAll(keys, i -> columns[hashed[i]]);
    if (index == null
        || !Arrays.equals(indexed, hashed)
        || !index.extend(run, keys, size, scattered)) {
      index = new RowIndex(run, keys, size, scattered);
      indexed = hashed;
    }
    return index;
  }

  public static boolean anyUnbound(int[] column, int count) {
    for (int row = 0; row < count; row++) {
      if (column[row] == Terms.UNBOUND) {
        return true;
      }
    }
    return false;
  }
}
