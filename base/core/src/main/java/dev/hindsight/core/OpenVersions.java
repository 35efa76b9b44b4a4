package dev.hindsight.core;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the states of shards and serving copies that their owner or some reader still holds. Once
 * a process's nodes have stopped, any that is left is a leak. For any thread.
 */
public final class OpenVersions {
  private static final AtomicLong COUNT = new AtomicLong();

  private OpenVersions() {}

  public static void opened() {
    COUNT.incrementAndGet();
  }

  public static void released() {
    COUNT.decrementAndGet();
  }

  public static long count() {
    return COUNT.get();
  }
}
