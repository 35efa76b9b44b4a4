package dev.hindsight.gateway.http;

import dev.hindsight.core.Time;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** For how long an event loop may have left its sockets unread. For any thread. */
final class LoopLag implements AutoCloseable {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * A connection that came during a stall takes the loops several turns to accept, register and
   * read. So a stall counts for so many ticks, each of which is at least one turn.
   */
  private static final int REMEMBERED_TICKS = 4;

  private final Future<?> ticks;
  private volatile long dueNanos = Time.nanos() + TICK_NANOS;
  private volatile long lateNanos;
  private int ticksLeft;

  LoopLag(EventExecutor loop) {
    ticks =
        loop.scheduleWithFixedDelay(
            () -> tick(Time.nanos()), TICK_NANOS, TICK_NANOS, TimeUnit.NANOSECONDS);
  }

  void tick(long now) {
    long late = Math.max(0, now - dueNanos);
    if (--ticksLeft <= 0 || late >= lateNanos) {
      lateNanos = late;
      ticksLeft = REMEMBERED_TICKS;
    }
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
