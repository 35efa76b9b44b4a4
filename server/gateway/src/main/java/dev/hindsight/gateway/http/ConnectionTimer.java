package dev.hindsight.gateway.http;

import dev.hindsight.core.Time;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The deadline of one connection's current request. Nearly all requests end long before theirs, so
 * the loop's timer is left to ring for an earlier one, and only then moved on. For its loop.
 */
final class ConnectionTimer {
  private final EventExecutor loop;
  private @Nullable Runnable task;
  private long dueNanos;
  private @Nullable Future<?> alarm;
  private long alarmNanos;

  ConnectionTimer(EventExecutor loop) {
    this.loop = loop;
  }

  /** Replaces the task. The time is by {@link Time#nanos}. */
  void set(long nanos, Runnable onTime) {
    task = onTime;
    dueNanos = nanos;
    if (alarm == null || nanos - alarmNanos < 0) {
      arm();
    }
  }

  void clear() {
    task = null;
  }

  /** Lets the loop forget the connection, unless a task is set. */
  void disarmIfClear() {
    if (task == null && alarm != null) {
      alarm.cancel(false);
      alarm = null;
    }
  }

  private void arm() {
    if (alarm != null) {
      alarm.cancel(false);
    }
    alarmNanos = dueNanos;
    alarm = loop.schedule(this::ring, dueNanos - Time.nanos(), TimeUnit.NANOSECONDS);
  }

  private void ring() {
    alarm = null;
    Runnable due = task;
    if (due != null && Time.nanos() - dueNanos < 0) {
      arm();
    } else if (due != null) {
      task = null;
      due.run();
    }
  }
}
