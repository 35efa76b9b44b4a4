package dev.hindsight.operators;

/** An operator at work, which keeps ids from one batch to the next but can give them up. */
interface IdHolder {
  /** Passes on, or writes out as terms, all that it holds. */
  void giveUpIds();

  /** Whether it would gain from holding on to them while there is memory. */
  default boolean gathers() {
    return true;
  }
}
