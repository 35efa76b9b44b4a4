package dev.hindsight.replica;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** Runs blocking steps on other threads. */
final class Blocking {
  /** A step with no result. */
  interface Step {
    void run() throws IOException;
  }

  private Blocking() {}

  static <T extends @Nullable Object> CompletableFuture<T> call(
      Executor threads, Callable<T> step) {
    CompletableFuture<T> result = new CompletableFuture<>();
    try {
      threads.execute(
          () -> {
            try {
              result.complete(step.call());
            } catch (IOException failure) {
              result.completeExceptionally(
                  new HindsightException(
                      ErrorCode.NOT_READY, "a replica's disk failed: " + failure, failure));
            } catch (Exception | Error failure) {
              result.completeExceptionally(failure);
            }
          });
    } catch (RejectedExecutionException stopped) {
      result.completeExceptionally(
          new HindsightException(ErrorCode.NOT_READY, "the replica is stopping"));
    }
    return result;
  }

  static CompletableFuture<Void> run(Executor threads, Step step) {
    return call(
            threads,
            () -> {
              step.run();
              return true;
            })
        .thenRun(() -> {});
  }
}
