package dev.hindsight.bench.heavy;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Different rows over some slots, each with a count, numbered in the order of their arrival. */
final class Bag {
  /** The slots that it keeps, a bit each. */
  final long columns;

  private final int[] slots;
  private long[] cells;
  private long[] counts = new long[16];

  /** An open-addressed table of row numbers plus one. */
  private int[] table = new int[32];

  private int size;

  Bag(long columns) {
    this.columns = columns;
    this.slots = slotsOf(columns);
    this.cells = new long[counts.length * slots.length];
  }

  static int[] slotsOf(long columns) {
    return IntStream.range(0, Long.SIZE).filter(slot -> (columns >>> slot & 1) != 0).toArray();
  }

  int size() {
    return size;
  }

  long count(int index) {
    return counts[index];
  }

  long cell(int index, int slot) {
    return cells[index * slots.length + Long.bitCount(columns & ((1L << slot) - 1))];
  }

  /** Copies a row's cells to their slots, and returns its count. */
  long load(int index, long[] row) {
    for (int i = 0; i < slots.length; i++) {
      row[slots[i]] = cells[index * slots.length + i];
    }
    return counts[index];
  }

  /** The number of the equal row, or -1. */
  int find(long[] row) {
    return table[position(row)] - 1;
  }

  /** Adds to the count of the equal row, which may be new, and returns its number. */
  int add(long[] row, long count) {
    if (size == counts.length) {
      grow();
    }
    int position = position(row);
    if (table[position] == 0) {
      for (int i = 0; i < slots.length; i++) {
        cells[size * slots.length + i] = row[slots[i]];
      }
      table[position] = ++size;
    }
    int index = table[position] - 1;
    counts[index] = Math.addExact(counts[index], count);
    return index;
  }

  private int position(long[] row) {
    long hash = 0;
    for (int slot : slots) {
      hash = (hash + row[slot]) * 0x9E3779B97F4A7C15L;
    }
    int position = (int) (hash >>> Long.numberOfLeadingZeros(table.length - 1));
    while (table[position] != 0 && !holds(table[position] - 1, row)) {
      position = (position + 1) & (table.length - 1);
    }
    return position;
  }

  private boolean holds(int index, long[] row) {
    for (int i = 0; i < slots.length; i++) {
      if (cells[index * slots.length + i] != row[slots[i]]) {
        return false;
      }
    }
    return true;
  }

  private void grow() {
    counts = Arrays.copyOf(counts, 4 * size);
    cells = Arrays.copyOf(cells, counts.length * slots.length);
    table = new int[2 * counts.length];
    long[] row = new long[Long.SIZE];
    for (int index = 0; index < size; index++) {
      load(index, row);
      table[position(row)] = index + 1;
    }
  }
}
