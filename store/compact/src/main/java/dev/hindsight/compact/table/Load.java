package dev.hindsight.compact.table;

/** Rows that are in the tables before they count. */
public final class Load {
  static final long PENDING = Long.MAX_VALUE;
  static final long DISCARDED = Long.MAX_VALUE - 1;

  /** The version from which on it counts. */
  volatile long version = PENDING;

  public void commit(long at) {
    if (version != PENDING) {
      throw new IllegalStateException("a load is applied once, and not after it is discarded");
    }
    version = at;
  }

  /** Its rows go as their chunks are folded. It does nothing once the load is applied. */
  public void discard() {
    if (version == PENDING) {
      version = DISCARDED;
    }
  }
}
