package dev.hindsight.query.run;

import dev.hindsight.core.MemoryAccount;
import org.jspecify.annotations.Nullable;

/**
 * Charges the large pages of one call as they arrive, since its run may be waiting for another call
 * or for its client. For any thread.
 */
final class ArrivedPages {
  private static final int UNCHARGED_BYTES = 64 << 10;

  private final MemoryAccount account;
  private MemoryAccount.@Nullable Holding memory;
  private int latestBytes;
  private boolean closed;

  ArrivedPages(MemoryAccount account) {
    this.account = account;
  }

  /** Whether there is room for a page, beside the one before it, which may still be read. */
  synchronized boolean admit(int bytes) {
    if (closed || (memory == null && bytes <= UNCHARGED_BYTES)) {
      return true;
    }
    memory = memory == null ? account.open() : memory;
    long both = (long) latestBytes + bytes;
    latestBytes = bytes;
    return memory.tryResize(both);
  }

  synchronized void close() {
    closed = true;
    if (memory != null) {
      memory.close();
    }
  }
}
