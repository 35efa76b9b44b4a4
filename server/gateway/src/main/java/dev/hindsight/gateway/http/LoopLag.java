package dev.hindsight.gateway.http;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** For how long an event loop may have left its sockets unread. For any thread. */
final class LoopLag implements AutoCloseable {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Future<?> ticks;
  private volatile long dueNanos = System.nanoTime() + TICK_NANOS;
  private volatile long lateNanos;

  LoopLag(EventExecutor loop) {
    ticks = loop.scheduleWithFixedDelay(this::tick, TICK_NANOS, TICK_NANOS, TimeUnit.NANOSECONDS);
  }

  private void tick() {
    long now = System.nanoTime();
    lateNanos = Math.max(0, now - dueNanos);
    dueNanos = now + TICK_NANOS;
  }

  /** After a stall, the loop may read before its timer rings or just after. */
  long nanos(long now) {
    return Math.max(lateNanos, now - dueNanos);
  }

  @Override
  public void close() {
    ticks.cancel(false);
  }
}
