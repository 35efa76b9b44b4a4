package dev.hindsight.replica.folder;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Runs blocking steps on other threads, and waits for them. */
public final class Blocking {
  /** A step with no result. */
  public interface Step {
    void run() throws IOException;
  }

  private Blocking() {}

  public static <T extends @Nullable Object> CompletableFuture<T> call(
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

  public static CompletableFuture<Void> run(Executor threads, Step step) {
    return call(
            threads,
            () -> {
              step.run();
              return true;
            })
        .thenRun(() -> {});
  }

  /** Waits for a future that never fails. */
  public static boolean completes(CompletableFuture<?> future, long millis) {
    try {
      future.get(millis, TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException | InterruptedException | ExecutionException notYet) {
      return false;
    }
  }
}
