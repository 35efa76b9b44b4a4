package dev.hindsight.writer;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;

/** Bounds the writes in flight, per store too, so that a dead store cannot take all the room. */
final class WritesInFlight {
  /** What a write costs beyond its terms. */
  private static final long OVERHEAD_BYTES = 4 << 10;

  private static final long STORE_BYTES = 16 << 20;
  private static final long TOTAL_BYTES = 4 * STORE_BYTES;

  private final long[] bytesByStore = new long[Store.MAX_STORES];
  private long totalBytes;

  /** Takes room, or fails as {@code OVERLOADED}. */
  synchronized void enter(Layout layout, long stores, long bytes) {
    if (totalBytes >= TOTAL_BYTES) {
      throw new HindsightException(ErrorCode.OVERLOADED, "too many writes are in flight");
    }
    for (long rest = stores; rest != 0; rest &= rest - 1) {
      int store = Long.numberOfTrailingZeros(rest);
      if (bytesByStore[store] >= STORE_BYTES) {
        throw new HindsightException(
            ErrorCode.OVERLOADED,
            "too many writes are waiting for store " + layout.store(store).name());
      }
    }
    add(stores, bytes + OVERHEAD_BYTES);
  }

  synchronized void leave(long stores, long bytes) {
    add(stores, -bytes - OVERHEAD_BYTES);
  }

  private void add(long stores, long bytes) {
    totalBytes += bytes;
    for (long rest = stores; rest != 0; rest &= rest - 1) {
      bytesByStore[Long.numberOfTrailingZeros(rest)] += bytes;
    }
  }
}
