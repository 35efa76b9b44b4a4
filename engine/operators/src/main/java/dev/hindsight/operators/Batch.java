package dev.hindsight.operators;

import dev.hindsight.core.Terms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Solutions, as one column of term ids for each slot. A missing column is unbound in every row. A
 * batch never changes, so batches share columns.
 */
public record Batch(int[][] columns, int size) {
  /** The one solution that binds nothing. */
  public static Batch unit(int slots) {
    return new Batch(new int[slots][], 1);
  }

  public int @Nullable [] column(int slot) {
    return columns[slot];
  }

  public int value(int slot, int row) {
    int[] column = columns[slot];
    return column == null ? Terms.UNBOUND : column[row];
  }

  /** The columns of some slots, none of them missing. */
  public int[][] columns(int[] slots) {
    int[][] picked = new int[slots.length][];
    for (int i = 0; i < slots.length; i++) {
      int[] column = columns[slots[i]];
      picked[i] = column == null ? new int[size] : column;
    }
    return picked;
  }

  public Batch with(int slot, int[] column) {
    int[][] copy = columns.clone();
    copy[slot] = column;
    return new Batch(copy, size);
  }

  /** With each row's number, from 1, in a slot: how a subplan's rows find their origin. */
  public Batch numbered(int slot) {
    int[] numbers = new int[size];
    for (int row = 0; row < size; row++) {
      numbers[row] = row + 1;
    }
    return with(slot, numbers);
  }

  @SuppressWarnings("NullAway") // Columns may be missing.
  public Batch without(int... slots) {
    int[][] copy = columns.clone();
    for (int slot : slots) {
      copy[slot] = null;
    }
    return new Batch(copy, size);
  }

  /** These rows, with all but some slots unbound. */
  Batch only(int[] slots) {
    int[][] kept = new int[columns.length][];
    for (int slot : slots) {
      kept[slot] = columns[slot];
    }
    return new Batch(kept, size);
  }

  /** One batch for each distinct tuple of some slots, each made when it is reached. */
  public Iterable<Batch> partition(int[] slots) {
    TupleSet tuples = new TupleSet(slots.length);
    int[][] keys = columns(slots);
    List<IntStream.Builder> groups = new ArrayList<>();
    for (int row = 0; row < size; row++) {
      int tuple = tuples.add(keys, row);
      if (tuple == groups.size()) {
        groups.add(IntStream.builder());
      }
      groups.get(tuple).add(row);
    }
    List<int[]> rows = groups.stream().map(group -> group.build().toArray()).toList();
    return () -> rows.stream().map(own -> select(own, own.length)).iterator();
  }

  /** The first {@code count} of the listed rows, in new columns. */
  public Batch select(int[] rows, int count) {
    int[][] selected = new int[columns.length][];
    for (int slot = 0; slot < columns.length; slot++) {
      if (columns[slot] != null) {
        selected[slot] = gather(columns[slot], rows, count);
      }
    }
    return new Batch(selected, count);
  }

  /** The rows that pass a test, which sees each row once, in order. */
  public Batch where(IntPredicate test) {
    int[] rows = new int[size];
    int count = 0;
    for (int row = 0; row < size; row++) {
      if (test.test(row)) {
        rows[count++] = row;
      }
    }
    return keep(rows, count);
  }

  /** Like {@link #select}, for ascending rows. */
  Batch keep(int[] rows, int count) {
    return count == size ? this : select(rows, count);
  }

  /** Some neighbouring rows. */
  public Batch range(int from, int to) {
    if (from == 0) {
      return to == size ? this : new Batch(columns, to);
    }
    int[][] cut = new int[columns.length][];
    for (int slot = 0; slot < columns.length; slot++) {
      if (columns[slot] != null) {
        cut[slot] = Arrays.copyOfRange(columns[slot], from, to);
      }
    }
    return new Batch(cut, to - from);
  }

  /** Pushes this batch on, unless it is empty. */
  public boolean pushTo(Sink sink) {
    return size == 0 || sink.accept(this);
  }

  public static int[] gather(int[] column, int[] rows, int count) {
    int[] values = new int[count];
    for (int i = 0; i < count; i++) {
      values[i] = column[rows[i]];
    }
    return values;
  }
}
