package dev.hindsight.text.index;

import dev.hindsight.core.Slice;

/** Reads terms by their ids, which are positive. */
public interface TermReader {
  void read(int id, Slice into);
}
