package dev.hindsight.engine;

import dev.hindsight.wire.Fiber;
import java.util.Arrays;

/** Distinct tuples of ints, numbered from 0 in the order that they came. */
public final class TupleSet {
  private final int[][] columns;
  private int[] buckets = new int[16];
  private int size;

  public TupleSet(int width) {
    columns = new int[width][8];
  }

  /** The number of the tuple in a row of some columns, which is added if it is new. */
  public int add(int[][] source, int row) {
    int bucket = bucketOf(source, row);
    if (buckets[bucket] != 0) {
      return buckets[bucket] - 1;
    }
    for (int i = 0; i < columns.length; i++) {
      columns[i][size] = source[i][row];
    }
    buckets[bucket] = ++size;
    if (2 * size == buckets.length) {
      buckets = Fiber.inOneGo(size, this::grow);
    }
    return size - 1;
  }

  public boolean addIfNew(int[][] source, int row) {
    int before = size;
    return add(source, row) == before;
  }

  /** The tuple's number, or -1. */
  public int find(int[][] source, int row) {
    return buckets[bucketOf(source, row)] - 1;
  }

  public int size() {
    return size;
  }

  /** One place of every tuple. The array may be replaced when a tuple is added. */
  public int[] column(int index) {
    return columns[index];
  }

  private int bucketOf(int[][] source, int row) {
    int mask = buckets.length - 1;
    int bucket = hash(source, row) & mask;
    while (buckets[bucket] != 0 && !holds(buckets[bucket] - 1, source, row)) {
      bucket = (bucket + 1) & mask;
    }
    return bucket;
  }

  private boolean holds(int tuple, int[][] source, int row) {
    for (int i = 0; i < columns.length; i++) {
      if (columns[i][tuple] != source[i][row]) {
        return false;
      }
    }
    return true;
  }

  private int hash(int[][] source, int row) {
    long hash = 0;
    for (int i = 0; i < columns.length; i++) {
      hash = (Long.rotateLeft(hash, 29) + source[i][row]) * 0x9E3779B97F4A7C15L;
    }
    return (int) (hash >>> Integer.SIZE);
  }

  private int[] grow() {
    buckets = new int[buckets.length * (size < 4096 ? 4 : 2)];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = Arrays.copyOf(columns[i], buckets.length / 2);
    }
    int mask = buckets.length - 1;
    for (int tuple = 0; tuple < size; tuple++) {
      int bucket = hash(columns, tuple) & mask;
      while (buckets[bucket] != 0) {
        bucket = (bucket + 1) & mask;
      }
      buckets[bucket] = tuple + 1;
    }
    return buckets;
  }
}
