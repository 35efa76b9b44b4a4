package dev.hindsight.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Builds, links or merges large segments at the lowest priority, so that a query which wakes up
 * gets a core at once. A priority cannot be raised again, and new threads inherit it. So each job
 * has a thread of its own, and must start none.
 */
public final class LongWork {
  /** Less than this is over in a moment, and should not wait for a busy machine to fall idle. */
  static final long LEAST_ITEMS = 1 << 18;

  private static final int LOWEST_PRIORITY = 19;

  /** Elsewhere a priority belongs to the whole process. */
  private static final boolean PER_THREAD = System.getProperty("os.name").equals("Linux");

  private static final Libc SET_PRIORITY =
      Libc.function("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));

  public interface Job<T> {
    T run() throws IOException;
  }

  private LongWork() {}

  /** Waits for a job on so many rows or terms, and throws what that throws. */
  public static <T> T run(long items, Job<T> job) throws IOException {
    if (items < LEAST_ITEMS || !PER_THREAD) {
      return job.run();
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    Thread.ofPlatform().daemon().name("long-work").start(() -> runLowly(job, result));
    Throwable failure =
        result.handle((_, thrown) -> Optional.ofNullable(thrown)).join().orElse(null);
    return switch (failure) {
      case null -> result.resultNow();
      case IOException thrown -> throw thrown;
      case Error thrown -> throw thrown;
      default -> throw (RuntimeException) failure;
    };
  }

  private static <T> void runLowly(Job<T> job, CompletableFuture<T> result) {
    try {
      SET_PRIORITY.call(0, 0, LOWEST_PRIORITY);
      result.complete(job.run());
    } catch (IOException | RuntimeException | Error failure) {
      result.completeExceptionally(failure);
    }
  }
}
