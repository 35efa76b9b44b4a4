package dev.hindsight.views;

import dev.hindsight.wire.Fiber;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets one fill on each loop go before other heavy work. On a busy machine that work gets a tenth
 * of a core, so a fill that many queries need would outlast them all.
 */
final class PriorityBoost {
  private final Set<Thread> common = ConcurrentHashMap.newKeySet();

  /** A client with a limit may be slow to give its place back, so it takes none of the others'. */
  private final Set<Thread> ofLimited = ConcurrentHashMap.newKeySet();

  /** One fill's claim on a place. For one thread. */
  final class Claim implements AutoCloseable {
    private final Set<Thread> taken = Fiber.account().isLimited() ? ofLimited : common;
    private final Thread loop = Thread.currentThread();
    private boolean held;
    private @Nullable Runnable relax;

    boolean tryTake() {
      held = held || taken.add(loop);
      return held;
    }

    /** Hastens the calling fiber, if there is a place. That fiber must close this. */
    void tryHasten() {
      if (relax == null && tryTake()) {
        relax = Fiber.hasten();
      }
    }

    @Override
    public void close() {
      if (relax != null) {
        relax.run();
      }
      if (held) {
        taken.remove(loop);
      }
    }
  }

  /** For the caller's client. */
  Claim claim() {
    return new Claim();
  }
}
