package dev.hindsight.copy;

import dev.hindsight.compact.CompactStore;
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
  private final Room room;
  private long waitedNanos;
  private boolean refused;

  RewriteThrottle(CompactStore tables, Room room) {
    this.tables = tables;
    this.room = room;
  }

  /** Waits while there is no room and readers hold replaced chunks. False if they take too long. */
  synchronized boolean awaitRoom() {
    while (tables.withoutRewritten(room::usedBytes) > room.peakBytes() && isHeld()) {
      if (waitedNanos >= PATIENCE_NANOS) {
        refused = true;
        return false;
      }
      Fiber.sleepNanos(PAUSE_NANOS);
      waitedNanos += PAUSE_NANOS;
    }
    return true;
  }

  private boolean isHeld() {
    tables.reclaim();
    return tables.retiredBytes() > 0;
  }

  /** Whether the job was cut short, and so does not show how small the copy can be. */
  synchronized boolean hasRefused() {
    return refused;
  }

  /** Whether there would be no room even if all readers had ended. */
  boolean isFull() {
    return tables.withoutReplaced(room::usedBytes) > room.peakBytes();
  }
}
