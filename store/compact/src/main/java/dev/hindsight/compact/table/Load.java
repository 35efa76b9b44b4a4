package dev.hindsight.compact.table;

import java.util.ArrayList;
import java.util.List;

/** Rows that are in the tables before they count, and a few that join them as changes then. */
public final class Load {
  static final long PENDING = Long.MAX_VALUE;
  static final long DISCARDED = Long.MAX_VALUE - 1;

  /** The version from which on it counts. */
  volatile long version = PENDING;

  /** They are applied like a small write's, while the feed waits, at about a microsecond each. */
  private static final int MOST_DEFERRED = 8192;

  record Deferred(int number, long pair, int source) {}

  private List<Deferred> deferred = new ArrayList<>();

  /** Keeps some of a table's rows for the commit, unless it has too many. */
  synchronized boolean defer(int number, Rows rows, int from, int to) {
    if (deferred.size() + to - from > MOST_DEFERRED) {
      return false;
    }
    for (int row = from; row < to; row++) {
      deferred.add(new Deferred(number, rows.pairs[row], rows.tags[row]));
    }
    return true;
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

  /** Its rows go as their chunks are folded. It does nothing once the load is applied. */
  public void discard() {
    if (version == PENDING) {
      version = DISCARDED;
      takeDeferred();
    }
  }
}
