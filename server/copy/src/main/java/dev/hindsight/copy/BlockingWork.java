package dev.hindsight.copy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Runs work that blocks. */
final class BlockingWork {

  interface Work<T extends @Nullable Object> {
    T run() throws IOException;
  }

  private BlockingWork() {}

  static ExecutorService threads(String name) {
    return Executors.newCachedThreadPool(
        Thread.ofPlatform().daemon().name(name + "-", 0).factory());
  }

  static <T extends @Nullable Object> CompletableFuture<T> call(Executor threads, Work<T> work) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return work.run();
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        },
        threads);
  }
}
