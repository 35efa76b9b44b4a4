package dev.hindsight.core;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Fails a test whose nodes do not give back the memory that they booked. A cluster inside the
 * test's process opens one before its nodes start, and closes it after they have stopped. All such
 * clusters share one account, so the last to close does the check.
 */
public final class LeakCheck implements AutoCloseable {
  /** Longer than old versions and idle cursors last. Only a failure waits so long. */
  private static final Duration LIMIT = Duration.ofSeconds(100);

  private static int open;
  private static long bytesAtStart;

  private boolean closed;

  public LeakCheck() {
    enter();
  }

  private static synchronized void enter() {
    if (open++ == 0) {
      bytesAtStart = MemoryAccount.PROCESS.heldBytes();
    }
  }

  /** Waits until a node holds no more than so much. */
  public static void awaitAtMost(long mostBytes, LongSupplier heldBytes) {
    long end = System.nanoTime() + LIMIT.toNanos();
    for (long held; (held = heldBytes.getAsLong()) > mostBytes; ) {
      assertTrue(
          System.nanoTime() < end,
          (held - mostBytes) + " bytes of booked memory have not come back");
      LockSupport.parkNanos(20_000_000);
    }
  }

  @Override
  public void close() {
    synchronized (LeakCheck.class) {
      if (!closed) {
        closed = true;
        if (--open == 0) {
          awaitAtMost(bytesAtStart, MemoryAccount.PROCESS::heldBytes);
        }
      }
    }
  }
}
