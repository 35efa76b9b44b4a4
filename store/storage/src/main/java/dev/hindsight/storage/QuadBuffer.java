package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import dev.hindsight.core.TermTable;
import java.util.Arrays;
import java.util.BitSet;

/** Unsorted quads, deletions and clears on their way to one segment. */
final class QuadBuffer {
  /** A row sorts as one positive long: two ordinals and a tag. */
  static final int TAG_BITS = Long.SIZE - 1 - 2 * TermSorter.ID_BITS;

  private static final int MAX_TERMS = TermSorter.ID_MASK - 4;
  private static final int MAX_GRAPHS = 1 << (TAG_BITS - 1);
  private static final int MAX_ROWS = 1 << 26;

  /** Four ints in arrays that may be half empty, and a sort key. */
  private static final int BYTES_PER_ROW = 40;

  final TermTable terms = new TermTable();
  final BitSet graphs = new BitSet();
  final BitSet cleared = new BitSet();

  /** Subject, predicate, object and {@code graph << 1 | deleted} for each row. */
  int[] rows = new int[256];

  int size;
  boolean hasDeletions;

  private final int[] lastIds = new int[4];
  private final Slice last = new Slice();
  private int graphCount;

  void add(Slice subject, Slice predicate, Slice object, Slice graph, boolean deleted) {
    if (4 * size == rows.length) {
      rows = Arrays.copyOf(rows, 2 * rows.length);
    }
    int at = 4 * size++;
    rows[at] = intern(0, subject);
    rows[at + 1] = intern(1, predicate);
    rows[at + 2] = terms.intern(object.array(), object.offset(), object.length());
    rows[at + 3] = internGraph(graph) << 1 | (deleted ? 1 : 0);
    hasDeletions |= deleted;
  }

  void clear(Slice graph) {
    cleared.set(internGraph(graph));
  }

  boolean isEmpty() {
    return graphCount == 0;
  }

  /** With what growing and sorting will take. */
  long bytesHeld() {
    return 3 * terms.bytesUsed() + (long) BYTES_PER_ROW * size;
  }

  boolean isFull(long memoryBytes) {
    return bytesHeld() >= memoryBytes
        || terms.bytesUsed() >= 1 << 29
        || terms.size() >= MAX_TERMS
        || graphCount == MAX_GRAPHS
        || size == MAX_ROWS;
  }

  private int internGraph(Slice graph) {
    int id = intern(3, graph);
    if (!graphs.get(id)) {
      graphs.set(id);
      graphCount++;
    }
    return id;
  }

  /** Input mostly repeats a position's last term, and comparing is cheaper than hashing. */
  private int intern(int position, Slice term) {
    if (lastIds[position] != 0) {
      terms.read(lastIds[position], last);
      if (Arrays.equals(
          last.array(), last.offset(), last.end(), term.array(), term.offset(), term.end())) {
        return lastIds[position];
      }
    }
    lastIds[position] = terms.intern(term.array(), term.offset(), term.length());
    return lastIds[position];
  }
}
