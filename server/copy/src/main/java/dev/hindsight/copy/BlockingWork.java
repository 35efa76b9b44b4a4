package dev.hindsight.copy;

import dev.hindsight.core.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs work that blocks. */
final class BlockingWork {
  private static final Logger LOG = LoggerFactory.getLogger(BlockingWork.class);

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

  static void delete(Executor threads, Path path) {
    threads.execute(() -> delete(path));
  }

  static void delete(Path path) {
    try {
      Folders.delete(path);
    } catch (IOException failure) {
      LOG.warn("{} stays until the next start: {}", path, failure.toString());
    }
  }
}
