package dev.hindsight.storage;

import java.util.concurrent.TimeUnit;

/**
 * When loads last grew a shard by an eighth. While that keeps happening, whatever is merged will
 * soon be merged again, so segments go on resting. No trickle can keep it up. Not thread-safe.
 */
final class Growth {
  /** Growth that takes longer is a trickle. */
  private static final long QUICK_NANOS = TimeUnit.MINUTES.toNanos(10);

  private long loadedRows;
  private long grewNanos;
  private boolean hasGrown;
  private boolean isQuick;

  /** Hears of a load, and of the rows that the shard had before it. */
  void loaded(long rows, long shardRows, long nowNanos) {
    loadedRows += rows;
    if (MergePolicy.RATIO * loadedRows >= shardRows) {
      loadedRows = 0;
      isQuick = hasGrown && nowNanos - grewNanos < QUICK_NANOS;
      grewNanos = nowNanos;
      hasGrown = true;
    }
  }

  /** For how long a segment has rested. Each such growth begins its rest anew. */
  long ageOf(long writtenNanos, long nowNanos) {
    return Math.min(nowNanos - writtenNanos, isQuick ? nowNanos - grewNanos : Long.MAX_VALUE);
  }
}
