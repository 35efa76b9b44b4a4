package dev.hindsight.operators;

import java.util.IdentityHashMap;

/**
 * For each pattern of a run, the last list that it has put into a bitmap. They hold only the view's
 * own ids, so they stay right whatever the run forgets.
 */
final class ListBitmaps {
  private static final int MOST_IDS = 1 << 19;

  /** One pattern's. */
  static final class Held {
    final IdBitmap bitmap = new IdBitmap();

    /** Names the list that was last asked about. */
    long list;

    boolean isFilled;

    /** What probes of that list have cost so far, while it is not in the bitmap. */
    long spent;
  }

  private final IdentityHashMap<MatchOperator, Held> byPattern = new IdentityHashMap<>(4);
  private final long mostBytes;
  private long bytes;

  ListBitmaps(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  Held of(MatchOperator pattern) {
    return byPattern.computeIfAbsent(pattern, _ -> new Held());
  }

  /** Whether a list of so many ids may go into a pattern's bitmap. */
  boolean hasRoom(Held held, long ids) {
    return ids <= MOST_IDS
        && bytes - held.bitmap.bytes() + ids * IdBitmap.BYTES_PER_ID <= mostBytes;
  }

  void grew(long by) {
    bytes += by;
  }

  long bytes() {
    return bytes;
  }
}
