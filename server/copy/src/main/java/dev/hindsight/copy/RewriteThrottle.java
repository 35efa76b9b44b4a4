package dev.hindsight.copy;

import dev.hindsight.compact.CompactStore;
import dev.hindsight.compact.Readers;
import dev.hindsight.wire.Fiber;
import java.util.concurrent.TimeUnit;

/**
 * Holds back one job that rewrites chunks. A replaced chunk stays while a query or a save reads it,
 * so beside one slow reader the job would double the copy. For any thread.
 */
final class RewriteThrottle {
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** For all of a job's waits together, since a load may be waiting for the job. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final CompactStore tables;
  private final CopyMemoryPool pool;
  private final Readers readers;
  private final int threads;
  private boolean countsReaders;
  private long waitedNanos;
  private boolean refused;

  RewriteThrottle(CompactStore tables, CopyMemoryPool pool) {
    this(tables, pool, 1);
  }

  RewriteThrottle(CompactStore tables, CopyMemoryPool pool, int threads) {
    this.tables = tables;
    this.pool = pool;
    this.threads = threads;
    readers = tables.readers();
  }

  /**
   * Waits while there is no room for the next chunks, and readers hold those that they replace.
   * False if they take too long. Nothing waits for a reader that has outlasted one wait already.
   */
  synchronized boolean awaitRoom() {
    for (long heldNanos; isTight() && (heldNanos = heldNanos()) >= 0; ) {
      if (Math.max(waitedNanos, heldNanos) >= PATIENCE_NANOS) {
        refused = true;
        return false;
      }
      Fiber.sleepNanos(PAUSE_NANOS);
      waitedNanos += PAUSE_NANOS;
    }
    return true;
  }

  /** Each thread may begin a chunk, which may grow, and one more may be being folded. */
  private boolean isTight() {
    long nextBytes = (threads + 1) * readers.largestChunkBytes();
    return tables.withoutRewritten(pool::usedBytes) + nextBytes > pool.peakBytes();
  }

  private long heldNanos() {
    if (!countsReaders) {
      countsReaders = true;
      readers.outdate();
    }
    return readers.longestOutdatedNanos();
  }

  /** Whether the job was cut short, and so does not show how small the copy can be. */
  synchronized boolean hasRefused() {
    return refused;
  }

  /**
   * Waits for room, and throws if that fails, or if there would be no room even after all readers
   * had ended.
   */
  void requireRoom() {
    if (!awaitRoom() || tables.withoutReplaced(pool::usedBytes) > pool.peakBytes()) {
      throw new NoRoom();
    }
  }
}
