package dev.hindsight.core;

import java.util.List;

/** Numbers the terms of one run. Two ids are equal exactly when their terms are. */
public interface Terms {
  /** The id of no term: an unbound variable, or an expression's error. */
  int UNBOUND = 0;

  /** How many rows are best announced to {@link #willRead} at a time. */
  int READ_AHEAD = 64;

  int intern(byte[] array, int offset, int length);

  /** Points the slice at a term's encoding, which stays valid until the slice is next used. */
  void read(int id, Slice into);

  /**
   * Writes a term's opening and text, if there is a quicker way than to {@link #read} it, and gives
   * their end. Otherwise it gives -1. It may overwrite {@link TermSpelling#ROOM_BYTES} either way.
   */
  default int spell(int id, TermSpelling spelling, byte[] into, int at) {
    return -1;
  }

  /**
   * Says that some rows of some columns are about to be read, which makes that quicker. A column
   * may be null.
   */
  default void willRead(int[][] columns, int from, int to) {}

  /** For a loop over so many rows, at each: now and then it announces the next few. */
  default void readAhead(int[][] columns, int row, int count) {
    if (row % READ_AHEAD == 0) {
      willRead(columns, row, Math.min(count, row + READ_AHEAD));
    }
  }

  /** The ids from 1 to this one are in the order of their terms' bytes. */
  default int sortedIds() {
    return 0;
  }

  default int intern(Term term) {
    return intern(term.bytes(), 0, term.bytes().length);
  }

  default Term term(int id) {
    Slice slice = new Slice();
    read(id, slice);
    return slice.toTerm();
  }

  /** About the heap that a list of terms takes. */
  static long bytesHeldBy(List<Term> terms) {
    long bytes = 0;
    for (Term term : terms) {
      bytes += 40 + term.bytes().length;
    }
    return bytes;
  }
}
