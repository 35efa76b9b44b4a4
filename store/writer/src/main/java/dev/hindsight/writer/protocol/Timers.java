package dev.hindsight.writer.protocol;

import dev.hindsight.wire.Fiber;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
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
        public Runnable after(long millis, Runnable task) {
          var loop = Fiber.currentLoop();
          if (loop == null || loop.isShuttingDown()) {
            CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(task);
            return () -> {};
          }
          Future<?> timer = loop.schedule(task, millis, TimeUnit.MILLISECONDS);
          return () -> timer.cancel(false);
        }
      };

  /** From an arbitrary origin. */
  long nowMillis();

  /**
   * The task must not block. What is returned says that it is no longer needed, which may save a
   * wake-up; it can still run.
   */
  Runnable afterMillis(long millis, Runnable task);
}
