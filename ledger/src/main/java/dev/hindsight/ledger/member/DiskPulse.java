package dev.hindsight.ledger.member;

import dev.hindsight.wire.Fiber;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Syncs a byte each second that the log rests, so that a frozen disk shows before a write fails.
 */
final class DiskPulse implements AutoCloseable {
  private static final long REST_MILLIS = 1_000;
  private static final long RESTING = Long.MAX_VALUE;

  private volatile long beganMillis = RESTING;
  private volatile boolean closed;

  /**
   * @param progress changes whenever the log has been synced
   */
  DiskPulse(Runnable sync, LongSupplier progress) {
    Thread.ofPlatform().name("ledger-pulse").daemon().start(() -> run(sync, progress));
  }

  private void run(Runnable sync, LongSupplier progress) {
    while (!closed) {
      long before = progress.getAsLong();
      Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(REST_MILLIS));
      if (!closed && progress.getAsLong() == before) {
        beganMillis = LeaderWatch.nowMillis();
        sync.run();
        beganMillis = RESTING;
      }
    }
  }

  /** How long the sync that is under way has taken. */
  long waitMillis() {
    long began = beganMillis;
    return began == RESTING ? 0 : LeaderWatch.nowMillis() - began;
  }

  @Override
  public void close() {
    closed = true;
  }
}
