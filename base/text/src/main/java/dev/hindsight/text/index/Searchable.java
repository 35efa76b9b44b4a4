package dev.hindsight.text.index;

import org.jspecify.annotations.Nullable;

/** A view of data whose predicates may have text indexes. */
public interface Searchable {
  /** Null if there is none for this view. It lasts as long as the view. */
  @Nullable IndexSnapshot textIndex(int predicate);

  /** The scope of the index which this view's searches of a predicate use. */
  IndexScope indexScope(int predicate);

  TextIndexes textIndexes();

  /** Hears that a predicate's index took the place of a scan. */
  void served(int predicate);

  /**
   * Keeps its searches out of the metrics, and those of its forks. They still keep indexes alive.
   */
  void leaveUncounted();
}
