package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import dev.hindsight.quads.ShardChange;

/**
 * An unchanging set of inserted quads, deleted quads and cleared graphs. A layer numbers its own
 * terms from 1, and mentions a quad at most once. Its clears act only on the layers below it.
 */
interface Layer {
  enum Mention {
    NONE,
    INSERTED,
    DELETED
  }

  /** Adds a holder, for a layer that has memory outside the heap. */
  default void retain() {}

  default void release() {}

  int termCount();

  /** A term's ordinal, or 0. The scratch slice may be overwritten. */
  int find(long hash, byte[] array, int offset, int length, Slice scratch);

  void read(int ordinal, Slice into);

  Mention mention(int subject, int predicate, int object, int graph);

  boolean hasClears();

  /** Whether it clears {@link ShardChange#EVERY_GRAPH}. */
  boolean clearsAll();

  /** The ordinal is 0 for a graph that this layer does not name. */
  boolean clears(int graph);

  /** False only if no row is in the graph. */
  boolean mayHaveRowsIn(int graph);

  Rows rows();

  /** Hears of a predicate with one of its subjects, or objects, by their ordinals. */
  interface ListVisitor {
    void visit(int predicate, boolean backward, int key);
  }

  /**
   * If it has lists to mark, names every one with a row here, some perhaps twice. A delta that has
   * grown may leave out those that it named before.
   *
   * @param named what an earlier call on the same delta returned, or 0
   */
  default int nameLists(int named, ListVisitor visitor) {
    return 0;
  }

  /** The most lists that it will ever have, or 0 if they are not worth {@link KeyMarks}. */
  default long listsToMark() {
    return 0;
  }

  /** A reusable cursor on a layer's rows, in its own ordinals. */
  abstract class Rows {
    private static final int STEPS_BETWEEN_PAUSES = 256;

    Runnable pause = () -> {};
    private int steps;

    /** Counts one row or predicate that is examined. */
    final void pace() {
      if (++steps == STEPS_BETWEEN_PAUSES) {
        steps = 0;
        pause.run();
      }
    }

    int subject;
    int predicate;
    int object;
    int graph;
    boolean deleted;

    /** Starts before the rows of a pattern in which 0 is any term, and says if there are some. */
    abstract boolean seek(int subject, int predicate, int object);

    /** Loads the next row into the fields. */
    abstract boolean advance();

    /** Counts the remaining rows, and stays where it is. */
    abstract long remaining();

    /** Passes over so many rows or fewer. */
    void skip(long rows) {
      long left = rows;
      while (left > 0 && advance()) {
        left--;
      }
    }

    /** Passes over the remaining rows, and counts them. */
    long skipAll() {
      long count = 0;
      while (advance()) {
        count++;
      }
      return count;
    }
  }
}
