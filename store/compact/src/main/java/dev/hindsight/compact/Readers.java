package dev.hindsight.compact;

import dev.hindsight.compact.table.Tables;

/** What a store's open views keep from being freed. For any thread. */
public final class Readers {
  private final Tables tables;
  private final ReferenceCount referenceCount;

  Readers(Tables tables, ReferenceCount referenceCount) {
    this.tables = tables;
    this.referenceCount = referenceCount;
  }

  /** Makes the views that are open now count as if a chunk of theirs had been replaced. */
  public void outdate() {
    referenceCount.whileOpen(tables::turnOver);
  }

  /**
   * For how long a view has stayed open since it was outdated, or -1 if none has. It frees the
   * chunks of those that have been closed.
   */
  public long longestOutdatedNanos() {
    long[] nanos = {-1};
    referenceCount.whileOpen(() -> nanos[0] = tables.longestHeldNanos());
    return nanos[0];
  }

  /** The most that one more rewrite can leave in their hands. */
  public long largestChunkBytes() {
    return tables.largestChunkBytes();
  }
}
