package dev.hindsight.wire;

import dev.hindsight.core.Clock;
import dev.hindsight.core.Time;
import io.netty.util.concurrent.EventExecutor;
import java.time.Instant;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The calling thread's clock, with timers that run on an event loop. */
public final class LoopClock implements Clock {
  /** Its timers run on the loop that sets them, if the caller is on one. */
  public static final Clock CALLERS = new LoopClock(Fiber::currentLoop);

  private final Supplier<@Nullable EventExecutor> home;

  private LoopClock(Supplier<@Nullable EventExecutor> home) {
    this.home = home;
  }

  public static Clock of(EventExecutor loop) {
    return new LoopClock(() -> loop);
  }

  @Override
  public long nanos() {
    return Time.nanos();
  }

  @Override
  public Runnable after(long nanos, Runnable task) {
    EventExecutor loop = home.get();
    if (loop == null || (this == CALLERS && loop.isShuttingDown())) {
      return Time.clock().after(nanos, task);
    }
    Future<?> timer = loop.schedule(task, nanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public Instant now() {
    return Time.now();
  }

  @Override
  public long cpuNanos(Thread thread) {
    return Time.clock().cpuNanos(thread);
  }
}
