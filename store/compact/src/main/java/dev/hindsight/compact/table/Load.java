package dev.hindsight.compact.table;

import java.util.ArrayList;
import java.util.List;

/** Rows that are in the tables before they count, and others that join them as changes then. */
public final class Load {
  static final long PENDING = Long.MAX_VALUE;
  static final long DISCARDED = Long.MAX_VALUE - 1;

  /** The version from which on it counts. */
  volatile long version = PENDING;

  /** Sorted changes of one table, with plain sources. Their times are those of version 0. */
  record Deferred(int number, Entries run) {}

  private List<Deferred> deferred = new ArrayList<>();

  synchronized void defer(int number, Entries run) {
    deferred.add(new Deferred(number, run));
  }

  /** Hands them over. Chunks keep their loads, which must not keep these. */
  synchronized List<Deferred> takeDeferred() {
    List<Deferred> taken = deferred;
    deferred = new ArrayList<>(0);
    return taken;
  }

  void commit(long at) {
    if (version != PENDING) {
      throw new IllegalStateException("a load is applied once, and not after it is discarded");
    }
    version = at;
  }

  void discard() {
    if (version == PENDING) {
      version = DISCARDED;
    }
  }
}
