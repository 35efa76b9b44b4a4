package dev.hindsight.quads;

import dev.hindsight.core.Slice;

/**
 * Quads in the orders in which a copy is built from them. Terms are numbered from 1 in the order of
 * their bytes. For any thread, but each reader is for one.
 */
public interface QuadSource extends AutoCloseable {
  int termCount();

  TermReader terms();

  /** The terms from one ordinal on and below another, of which there are some. It may block. */
  default TermScan scan(int first, int end) {
    return TermScan.of(terms(), first);
  }

  /** The ordinals of its graphs, ascending. A graph's number is its place here. */
  int[] graphs();

  /** The most quads that a graph has, by its number. */
  long quadsIn(int graph);

  /** The ordinals of its predicates, ascending. */
  int[] predicates();

  /** The most quads that a predicate has. */
  long quadsOf(int predicate);

  /**
   * One predicate's quads by subject and then object, or backward by object and then subject. The
   * first of those is their key, which is from one ordinal on and below another. It may block.
   */
  RowReader rows(int predicate, boolean backward, int fromKey, int endKey);

  /** About the key of the quad that so many of those precede, who are fewer than all. */
  int keyAt(int predicate, boolean backward, long row);

  @Override
  void close();

  /** It is quickest when ordinals ascend. */
  interface TermReader {
    void read(int ordinal, Slice into);
  }

  /** Reads rows from first to last. */
  interface RowReader {
    /** Fills the start of columns of one length, and counts the rows. 0 means that none is left. */
    int next(int[] keys, int[] values, int[] graphNumbers);
  }
}
