package dev.hindsight.core;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The machine's clocks. Its timers all run on one shared thread. */
enum SystemClock implements Clock {
  INSTANCE;

  /** Loaded on first use, since commands that never ask would start more slowly. */
  private static final class Management {
    static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  }

  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public Runnable after(long nanos, Runnable task) {
    CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS, Runnable::run).execute(task);
    return () -> {};
  }

  @Override
  public Instant now() {
    return Instant.now();
  }

  @Override
  public long cpuNanos(Thread thread) {
    return thread == Thread.currentThread()
        ? Management.THREADS.getCurrentThreadCpuTime()
        : Management.THREADS.getThreadCpuTime(thread.threadId());
  }
}
