package dev.hindsight.storage;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * What the newer layers of a stack say of one list of its bottom segment. They decide the values
 * that they mention, and the bottom segment decides all others.
 */
final class ListChanges {
  /** The bottom segment's rows of the list. */
  interface Bottom {
    /** Whether it holds a value in a graph that passes a test. */
    boolean holds(int value, IntPredicate graphs);
  }

  private final Stack stack;
  private final LayerCursors cursors;

  /** The levels that have rows, as bits. */
  private int levels;

  /** Each row's value, above its number. Rows are numbered from the newest layer down. */
  private long[] rows = new long[8];

  /** By number of row: its graph, negated if it is a deletion. */
  private int[] graphs = new int[rows.length];

  /** The values that are mentioned, ascending, and then one that is higher than any. */
  int[] mentioned = new int[rows.length + 1];

  /** Those of them that are in the list. */
  int[] held = new int[rows.length];

  int heldCount;

  ListChanges(Stack stack, Runnable pause) {
    this.stack = stack;
    cursors = new LayerCursors(stack, pause);
  }

  /** Looks for a pattern in some levels, given as bits, and counts its rows there. */
  long seek(int candidates, int subject, int predicate, int object) {
    long count = 0;
    levels = 0;
    for (int rest = candidates; rest != 0; rest &= rest - 1) {
      int level = Integer.numberOfTrailingZeros(rest);
      Layer.Rows found = cursors.seek(level, subject, predicate, object);
      if (found != null) {
        levels |= 1 << level;
        count += found.remaining();
      }
    }
    return count;
  }

  /** Reads the rows that were counted, and works out {@link #mentioned} and {@link #held}. */
  void read(int counted, boolean backward, Bottom bottom) {
    if (counted > rows.length) {
      rows = new long[2 * counted];
      graphs = new int[rows.length];
      mentioned = new int[rows.length + 1];
      held = new int[rows.length];
    }
    int count = collect(backward);
    Arrays.sort(rows, 0, count);
    int values = 0;
    heldCount = 0;
    for (int first = 0, end = 0; first < count; first = end) {
      int value = (int) (rows[first] >>> Integer.SIZE);
      boolean inserted = false;
      for (; end < count && rows[end] >>> Integer.SIZE == value; end++) {
        int graph = graphs[(int) rows[end]];
        inserted = inserted || (graph > 0 && !deletes(first, end, graph));
      }
      mentioned[values++] = value;
      if (inserted || survives(bottom, value, first, end)) {
        held[heldCount++] = value;
      }
    }
    mentioned[values] = Integer.MAX_VALUE;
  }

  private int collect(boolean backward) {
    int count = 0;
    for (int rest = levels; rest != 0; rest ^= Integer.highestOneBit(rest)) {
      int level = Integer.numberOfTrailingZeros(Integer.highestOneBit(rest));
      LayerLink link = stack.links[level];
      for (Layer.Rows row = cursors.at(level); row.advance(); ) {
        int graph = link.id(row.graph);
        if (stack.shows(level, graph)) {
          rows[count] = (long) link.id(backward ? row.subject : row.object) << Integer.SIZE | count;
          graphs[count++] = row.deleted ? -graph : graph;
        }
      }
    }
    return count;
  }

  private boolean survives(Bottom bottom, int value, int first, int end) {
    return bottom.holds(value, graph -> !deletes(first, end, graph));
  }

  private boolean deletes(int first, int end, int graph) {
    for (int at = first; at < end; at++) {
      if (graphs[(int) rows[at]] == -graph) {
        return true;
      }
    }
    return false;
  }
}
