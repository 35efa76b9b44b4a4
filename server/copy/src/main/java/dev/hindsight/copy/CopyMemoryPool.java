package dev.hindsight.copy;

/** A gateway's memory for copies. */
interface CopyMemoryPool {
  long limitBytes();

  /**
   * How far a copy may grow while it takes in a load. The chunks and rows that this replaces are
   * freed some seconds later.
   */
  default long peakBytes() {
    return limitBytes() + limitBytes() / CopySettings.LIMIT_PER_SLACK;
  }

  /** Hears how large copies turn out. */
  Sizes sizes();

  /** Frees memory, if need be by ending an older copy, before a copy takes so much. */
  void makeFor(Copy copy, long bytes);

  /** What all copies here take, those that queries are still reading too. */
  long usedBytes();

  /** Whether another copy of the same scope serves a store, and would go if this one were built. */
  boolean isServedByAnother(Copy copy, int store);

  /** Hears that the limit kept a copy from being built, or from following its stores. */
  void ranOutFor(CopyScope scope);
}
