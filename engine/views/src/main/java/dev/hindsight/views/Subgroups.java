package dev.hindsight.views;

import java.util.Arrays;

/**
 * A hash table from keys of term ids to a count of solutions and the state of some aggregates.
 * Subgroups are numbered densely, and one whose solutions are gone stays, with a count of 0.
 */
final class Subgroups {
  private static final int FIRST_CAPACITY = 4;

  private final int width;
  private final Column[] columns;
  private int[] keys;
  private long[] solutions = new long[FIRST_CAPACITY];
  private int[] buckets = new int[2 * FIRST_CAPACITY];
  private int size;

  Subgroups(int width, Column[] columns) {
    this.width = width;
    this.columns = columns;
    keys = new int[width * FIRST_CAPACITY];
    for (Column column : columns) {
      column.grow(FIRST_CAPACITY);
    }
  }

  int size() {
    return size;
  }

  boolean isLive(int subgroup) {
    return solutions[subgroup] != 0;
  }

  int key(int subgroup, int place) {
    return keys[subgroup * width + place];
  }

  Column column(int index) {
    return columns[index];
  }

  /**
   * Adds a row of an input, whose first ids are the key, or takes it away if its counts are
   * negative.
   */
  void add(int[] ids, long[] counts) {
    int subgroup = subgroupOf(ids, 0);
    solutions[subgroup] += counts[0];
    for (Column column : columns) {
      column.add(subgroup, ids, counts);
    }
  }

  /** Adds a subgroup of another table, whose keys begin as this one's. */
  void merge(Subgroups other, int theirs) {
    int subgroup = subgroupOf(other.keys, theirs * other.width);
    solutions[subgroup] += other.solutions[theirs];
    for (int i = 0; i < columns.length; i++) {
      columns[i].merge(subgroup, other.columns[i], theirs);
    }
  }

  void mergeAll(Subgroups other) {
    for (int subgroup = 0; subgroup < other.size; subgroup++) {
      if (other.isLive(subgroup)) {
        merge(other, subgroup);
      }
    }
  }

  long bytes() {
    long bytes = 100 + 4L * (keys.length + buckets.length) + 8L * solutions.length;
    for (Column column : columns) {
      bytes += column.bytes();
    }
    return bytes;
  }

  /** The subgroup of the key that begins at some place. It is made if there is none. */
  int subgroupOf(int[] source, int from) {
    int bucket = bucketOf(source, from);
    if (buckets[bucket] != 0) {
      return buckets[bucket] - 1;
    }
    if (size == solutions.length) {
      grow();
      bucket = bucketOf(source, from);
    }
    System.arraycopy(source, from, keys, size * width, width);
    buckets[bucket] = size + 1;
    return size++;
  }

  private int bucketOf(int[] source, int from) {
    int hash = 0;
    for (int i = 0; i < width; i++) {
      hash = (Integer.rotateLeft(hash, 13) + source[from + i]) * 0x9E3779B9;
    }
    int mask = buckets.length - 1;
    for (int bucket = (hash ^ hash >>> 15) & mask; ; bucket = (bucket + 1) & mask) {
      int subgroup = buckets[bucket] - 1;
      int same = 0;
      while (subgroup >= 0
          && same < width
          && keys[subgroup * width + same] == source[from + same]) {
        same++;
      }
      if (subgroup < 0 || same == width) {
        return bucket;
      }
    }
  }

  private void grow() {
    int capacity = 2 * size;
    keys = Arrays.copyOf(keys, Math.multiplyExact(width, capacity));
    solutions = Arrays.copyOf(solutions, capacity);
    for (Column column : columns) {
      column.grow(capacity);
    }
    buckets = new int[2 * capacity];
    for (int subgroup = 0; subgroup < size; subgroup++) {
      buckets[bucketOf(keys, subgroup * width)] = subgroup + 1;
    }
  }
}
