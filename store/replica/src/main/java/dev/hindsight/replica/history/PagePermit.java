package dev.hindsight.replica.history;

import dev.hindsight.core.MemoryAccount;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * The right to make one page for the change stream. A term's length is known only once it has been
 * read, so a process makes only a few pages at once, and each books the rest.
 */
final class PagePermit implements AutoCloseable {
  /** A quad of the longest terms takes a quarter of this. */
  private static final long HEAP_PER_TURN = 256 << 20;

  /** For the largest commit without files, with its copies as it is inflated and encoded. */
  private static final long USUAL_BYTES = 8 << 20;

  /** Less than a gateway waits for its first answer. */
  private static final long WAIT_MILLIS = 500;

  private static final Semaphore TURNS =
      new Semaphore((int) Math.max(1, Runtime.getRuntime().maxMemory() / HEAP_PER_TURN), true);

  private final MemoryAccount.Holding memory = MemoryAccount.PROCESS.open();
  private boolean taken;

  /** Waits a moment for the turn, and says whether it has come. Call it once. */
  boolean tryTake() {
    try {
      taken = TURNS.tryAcquire(WAIT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    // The turns bound this, so readers of ordinary changes go on while memory is short.
    memory.insist(taken ? USUAL_BYTES : 0);
    return taken;
  }

  /** Books more, for a long quad. It fails as {@code OVERLOADED} if there is no room. */
  void book(long bytes) {
    memory.add(bytes);
  }

  @Override
  public void close() {
    memory.close();
    if (taken) {
      TURNS.release();
    }
  }
}
