package dev.hindsight.commit.protocol;

import dev.hindsight.wire.Fiber;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Time, as the protocol sees it. It only ever triggers retries and refusals. */
public interface Timers {
  /** Runs tasks on the caller's event loop if it is on one. */
  Timers SYSTEM =
      new Timers() {
        @Override
        public long nowMillis() {
          return System.nanoTime() / 1_000_000;
        }

        @Override
        public void after(long millis, Runnable task) {
          var loop = Fiber.currentLoop();
          if (loop == null || loop.isShuttingDown()) {
            CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(task);
          } else {
            loop.schedule(task, millis, TimeUnit.MILLISECONDS);
          }
        }
      };

  /** From an arbitrary origin. */
  long nowMillis();

  /** The task must not block. */
  void after(long millis, Runnable task);
}
