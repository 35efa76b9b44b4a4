package dev.hindsight.views;

import dev.hindsight.core.MemoryAccount;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that one fill or one upkeep of a view takes, booked before it is made. For one thread at
 * a time.
 */
final class Growth implements AutoCloseable {
  private final MemoryAccount.Holding memory;
  private final AtomicLong unweighed;
  private final long mostBytes;
  private long lastingBytes;

  Growth(ViewContext context) {
    memory = context.memory().open();
    unweighed = context.unweighedBytes();
    mostBytes = context.settings().limitBytes();
  }

  /** Books what the work needs until it ends, or fails as {@link TooLarge}. */
  void borrow(long bytes) {
    long wanted = memory.bytes() + bytes;
    if (wanted > mostBytes || !memory.tryResize(wanted)) {
      throw new TooLarge();
    }
  }

  /** Books what stays in the view, or fails as {@link TooLarge}. */
  void keep(long bytes) {
    borrow(bytes);
    lastingBytes += bytes;
  }

  /** What stays counts among the views' bytes from now on. */
  @Override
  public void close() {
    unweighed.addAndGet(lastingBytes);
    memory.close();
  }
}
