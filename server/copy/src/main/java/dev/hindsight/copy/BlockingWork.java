package dev.hindsight.copy;

import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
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

  /** Runs them side by side. It waits for all, even if some fail. */
  static <T, R> List<R> all(Executor threads, List<T> items, Function<T, R> work) {
    List<CompletableFuture<R>> started =
        items.stream()
            .map(it -> CompletableFuture.supplyAsync(() -> work.apply(it), threads))
            .toList();
    Fiber.await(CompletableFuture.allOf(started.toArray(CompletableFuture[]::new)));
    return started.stream().map(CompletableFuture::resultNow).toList();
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
