package dev.hindsight.replica;

import dev.hindsight.core.HindsightException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks one at a time, in order, with no thread of its own: a caller that finds it idle does
 * the work. So state needs no lock, a task never runs inside another, and no thread is woken.
 */
final class SerialExecutor implements Executor {
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unfinished = new AtomicInteger();
  private final Consumer<Throwable> onFailure;

  SerialExecutor(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (unfinished.getAndIncrement() > 0) {
      return;
    }
    do {
      try {
        tasks.remove().run();
      } catch (RuntimeException | Error failure) {
        onFailure.accept(failure);
      }
    } while (unfinished.decrementAndGet() > 0);
  }

  /** Runs one of two tasks here once a future has completed. */
  <T extends @Nullable Object> void when(
      CompletableFuture<T> future, Consumer<T> success, Consumer<HindsightException> failure) {
    future.whenComplete(
        (value, cause) ->
            execute(
                cause == null
                    ? () -> success.accept(value)
                    : () -> failure.accept(HindsightException.of(cause))));
  }
}
