package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import dev.hindsight.core.TermTable;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** Sorts the terms of a table by their bytes, four bytes at a time, as primitive keys. */
final class TermSorter {
  /** The bits of an id. Three ids' worth of a quad must also fit a long: see {@link QuadBuffer}. */
  static final int ID_BITS = 22;

  static final int ID_MASK = (1 << ID_BITS) - 1;

  private static final int STEP = 4;
  private static final int LENGTH_BITS = 3;

  /** Terms that agree on their first bytes. */
  private record Group(int from, int to, int depth) {}

  private TermSorter() {}

  /** The ids in order, from index 1. */
  static int[] of(TermTable terms) {
    long[] keys = new long[terms.size() + 1];
    Arrays.setAll(keys, id -> id);
    Slice first = new Slice();
    Slice term = new Slice();
    Deque<Group> groups = new ArrayDeque<>();
    if (terms.size() > 1) {
      groups.push(new Group(1, keys.length, 0));
    }
    while (!groups.isEmpty()) {
      Group group = groups.pop();
      terms.read((int) keys[group.from] & ID_MASK, first);
      int depth = first.length();
      for (int i = group.from + 1; i < group.to && depth > group.depth; i++) {
        terms.read((int) keys[i] & ID_MASK, term);
        int differs =
            Arrays.mismatch(
                first.array(),
                first.offset() + group.depth,
                first.offset() + depth,
                term.array(),
                term.offset() + group.depth,
                term.end());
        depth = differs < 0 ? depth : group.depth + differs;
      }
      for (int i = group.from; i < group.to; i++) {
        int id = (int) keys[i] & ID_MASK;
        terms.read(id, term);
        keys[i] = key(term, depth) << ID_BITS | id;
      }
      Arrays.sort(keys, group.from, group.to);
      int start = group.from;
      for (int i = start + 1; i <= group.to; i++) {
        if (i == group.to || keys[i] >>> ID_BITS != keys[start] >>> ID_BITS) {
          if (i - start > 1) {
            groups.push(new Group(start, i, depth + STEP));
          }
          start = i;
        }
      }
    }
    int[] order = new int[keys.length];
    Arrays.setAll(order, i -> (int) keys[i] & ID_MASK);
    return order;
  }

  /** The next bytes, then how many there are, so that an end sorts before a zero byte. */
  private static long key(Slice term, int depth) {
    int length = Math.min(STEP, term.length() - depth);
    long key = 0;
    for (int i = 0; i < STEP; i++) {
      key = key << Byte.SIZE | (i < length ? term.array()[term.offset() + depth + i] & 0xFF : 0);
    }
    return key << LENGTH_BITS | length;
  }
}
