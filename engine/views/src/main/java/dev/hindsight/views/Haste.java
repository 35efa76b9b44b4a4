package dev.hindsight.views;

import dev.hindsight.wire.Fiber;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Lets a few fills at a time go before other heavy work. On a busy machine that work gets a tenth
 * of a core, so a fill that many queries need would outlast them all.
 */
final class Haste {
  private final Semaphore common =
      new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 2));

  /** A client with a limit may be slow to give its place back, so it takes none of the others'. */
  private final Semaphore ofLimited = new Semaphore(common.availablePermits());

  /** One fill's claim on a place. For one thread. */
  final class Claim implements AutoCloseable {
    private final Semaphore places = Fiber.account().isLimited() ? ofLimited : common;
    private boolean held;
    private @Nullable Runnable relax;

    boolean tryTake() {
      held = held || places.tryAcquire();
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
        places.release();
      }
    }
  }

  /** For the caller's client. */
  Claim claim() {
    return new Claim();
  }
}
