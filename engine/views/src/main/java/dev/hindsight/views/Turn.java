package dev.hindsight.views;

import static java.util.Objects.requireNonNull;

import dev.hindsight.wire.Fiber;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A lock that a fiber may hold, and wait for, without holding up its loop. First come, first
 * served.
 */
final class Turn {
  private final AtomicReference<CompletableFuture<Boolean>> last =
      new AtomicReference<>(CompletableFuture.completedFuture(true));

  <T extends @Nullable Object> T take(Supplier<T> work) {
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
