package dev.hindsight.wire;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;

/** Has a busy loop rest between turns, so that messages gather and their senders wake nobody. */
final class Rests implements SelectStrategy {
  private static final long LEAST_TURN_NANOS = 1000 * Long.getLong("hindsight.leastTurnMicros", 0);
  private static final long TIMER_SLACK_NANOS = 50_000;

  private long lastNanos;

  @Override
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    if (hasTasks) {
      return selectNow.get();
    }
    if (LEAST_TURN_NANOS > 0) {
      LockSupport.parkNanos(lastNanos + LEAST_TURN_NANOS - System.nanoTime() - TIMER_SLACK_NANOS);
      lastNanos = System.nanoTime();
    }
    return SELECT;
  }
}
