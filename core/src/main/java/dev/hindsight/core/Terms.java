package dev.hindsight.core;

/** Numbers the terms of one run. Two ids are equal exactly when their terms are. */
public interface Terms {
  /** The id of no term: an unbound variable, or an expression's error. */
  int UNBOUND = 0;

  int intern(byte[] array, int offset, int length);

  /** Points the slice at a term's encoding, which stays valid until the slice is next used. */
  void read(int id, Slice into);

  default int intern(Term term) {
    return intern(term.bytes(), 0, term.bytes().length);
  }

  default Term term(int id) {
    Slice slice = new Slice();
    read(id, slice);
    return slice.toTerm();
  }
}
