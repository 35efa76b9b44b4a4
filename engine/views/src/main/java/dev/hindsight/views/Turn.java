package dev.hindsight.views;

import static java.util.Objects.requireNonNull;

import dev.hindsight.wire.Fiber;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A lock that a fiber may hold, and wait for, without holding up its loop. First come, first
 * served.
 */
final class Turn {
  private static final long YOUNG_NANOS = 1_000_000;

  private final AtomicReference<CompletableFuture<Boolean>> last =
      new AtomicReference<>(CompletableFuture.completedFuture(true));

  /**
   * A fiber that has computed for long runs seldom, and all who wait would share its fate. So its
   * work is done by a new one.
   */
  <T extends @Nullable Object> T take(Supplier<T> work) {
    EventExecutor loop = Fiber.currentLoop();
    return loop == null || Fiber.usedNanos() < YOUNG_NANOS
        ? takeHere(work)
        : Fiber.await(Fiber.start(loop, () -> takeHere(work)));
  }

  private <T extends @Nullable Object> T takeHere(Supplier<T> work) {
    CompletableFuture<Boolean> own = new CompletableFuture<>();
    try {
      Fiber.await(requireNonNull(last.getAndSet(own)));
      return work.get();
    } finally {
      own.complete(true);
    }
  }

  boolean isFree() {
    return requireNonNull(last.get()).isDone();
  }
}
