package dev.hindsight.ledger.raft;

import dev.hindsight.wire.Fiber;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Syncs a byte each second that the log rests, so that a frozen disk shows before a write fails. A
 * slow sync is followed by another at once, since it counts until a quicker one has ended.
 */
public final class DiskProbe implements AutoCloseable {
  private static final long REST_MILLIS = 1_000;
  private static final long RESTING = Long.MAX_VALUE;

  private volatile long beganMillis = RESTING;
  private volatile long lastMillis;
  private volatile boolean closed;

  /**
   * @param progress changes whenever the log has been synced
   */
  public DiskProbe(Runnable sync, LongSupplier progress) {
    Thread.ofPlatform().name("ledger-pulse").daemon().start(() -> run(sync, progress));
  }

  private void run(Runnable sync, LongSupplier progress) {
    while (!closed) {
      if (lastMillis > REST_MILLIS || rests(progress)) {
        beganMillis = LeaderWatch.nowMillis();
        sync.run();
        lastMillis = LeaderWatch.nowMillis() - beganMillis;
        beganMillis = RESTING;
      }
    }
  }

  private boolean rests(LongSupplier progress) {
    long before = progress.getAsLong();
    Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(REST_MILLIS));
    return !closed && progress.getAsLong() == before;
  }

  /** How long the last sync took, or the one under way if that is longer. */
  public long waitMillis() {
    long began = beganMillis;
    return Math.max(lastMillis, began == RESTING ? 0 : LeaderWatch.nowMillis() - began);
  }

  @Override
  public void close() {
    closed = true;
  }
}
