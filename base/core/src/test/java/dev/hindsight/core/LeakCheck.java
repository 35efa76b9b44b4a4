package dev.hindsight.core;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Fails a test whose nodes do not give back the memory that they booked, or the versions that they
 * held. A cluster inside the test's process opens one before its nodes start, and closes it after
 * they have stopped. All such clusters share one account, so the last to close does the check.
 */
public final class LeakCheck implements AutoCloseable {
  /**
   * A part of the account that is not checked. A replica keeps a cursor for five minutes if its
   * gateway was cut off, and for good if a test stops its event loops.
   */
  public static final MemoryAccount EXPIRING =
      MemoryAccount.PROCESS.share(MemoryAccount.PROCESS.limitBytes());

  /** Only a failure waits so long. */
  private static final Duration LIMIT = Duration.ofSeconds(60);

  private static int open;
  private static long bytesAtStart;

  private static long versionsAtStart;
  private static final List<BooleanSupplier> EXCUSES = new CopyOnWriteArrayList<>();

  private boolean closed;

  public LeakCheck() {
    enter();
  }

  private static synchronized void enter() {
    if (open++ == 0) {
      bytesAtStart = checkedBytes();
      versionsAtStart = OpenVersions.count();
      EXCUSES.clear();
    }
  }

  private static long checkedBytes() {
    return MemoryAccount.PROCESS.heldBytes() - EXPIRING.heldBytes();
  }

  /** Waits until a node holds no more than so much. */
  public static void awaitAtMost(long mostBytes, LongSupplier heldBytes) {
    awaitAtMost(mostBytes, "bytes of booked memory", heldBytes);
  }

  /** The same for anything that it counts. */
  public static void awaitAtMost(long most, String what, LongSupplier count) {
    long end = System.nanoTime() + LIMIT.toNanos();
    for (long held; (held = count.getAsLong()) > most; ) {
      assertTrue(System.nanoTime() < end, "%d %s have not come back".formatted(held - most, what));
      LockSupport.parkNanos(20_000_000);
    }
  }

  /**
   * Leaves the versions unchecked once this holds: for a node whose event loops the test has
   * stopped under its readers, or one with {@linkplain #EXPIRING cursors}.
   */
  public void excuseVersionsIf(BooleanSupplier excuse) {
    EXCUSES.add(excuse);
  }

  @Override
  public void close() {
    synchronized (LeakCheck.class) {
      if (!closed) {
        closed = true;
        if (--open == 0) {
          awaitAtMost(bytesAtStart, LeakCheck::checkedBytes);
          awaitAtMost(
              versionsAtStart,
              "held versions",
              () ->
                  EXCUSES.stream().anyMatch(BooleanSupplier::getAsBoolean)
                      ? 0
                      : OpenVersions.count());
        }
      }
    }
  }
}
