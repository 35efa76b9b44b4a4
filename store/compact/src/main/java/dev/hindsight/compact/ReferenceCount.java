package dev.hindsight.compact;

import dev.hindsight.core.Background;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.OpenVersions;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts the users of a store's memory: its owner, open views and work under way. The last one
 * frees it. For any thread.
 */
final class ReferenceCount {
  private final AtomicInteger users = new AtomicInteger(1);
  private final AtomicBoolean closed = new AtomicBoolean();
  private final Runnable free;

  ReferenceCount(Runnable free) {
    this.free = free;
    OpenVersions.opened();
  }

  boolean tryEnter() {
    return !closed.get() && users.getAndUpdate(count -> count == 0 ? 0 : count + 1) != 0;
  }

  void enter() {
    if (!tryEnter()) {
      throw new HindsightException(ErrorCode.CANCELLED, "the copy is closed");
    }
  }

  /** For a caller that is a user already, and so may go on after the owner has closed it. */
  void enterAgain() {
    users.incrementAndGet();
  }

  void leave() {
    if (users.decrementAndGet() == 0) {
      OpenVersions.released();
      // Freeing stops every thread briefly, and the caller may be an event loop.
      Background.threads("free").newThread(free).start();
    }
  }

  /** Does nothing once it is closed. */
  void whileOpen(Runnable work) {
    if (tryEnter()) {
      try {
        work.run();
      } finally {
        leave();
      }
    }
  }

  /** Lets no more users in. The first call does the owner's last work, and has the owner leave. */
  void close(Runnable lastWork) {
    if (!closed.getAndSet(true)) {
      lastWork.run();
      leave();
    }
  }

  boolean isClosed() {
    return closed.get();
  }

  boolean hasUsers() {
    return users.get() != 0;
  }
}
