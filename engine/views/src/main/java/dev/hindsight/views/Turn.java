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
  private static final long YOUNG_NANOS = 1_000_000;

  private final AtomicReference<CompletableFuture<Boolean>> last =
      new AtomicReference<>(CompletableFuture.completedFuture(true));

  /**
   * A fiber that has computed for long, or whose client has a limit, runs seldom, and all who wait
   * would share its fate. So its work is done by a new one.
   */
  <T extends @Nullable Object> T take(Supplier<T> work) {
    return Fiber.usedNanos() < YOUNG_NANOS && !Fiber.account().isLimited()
        ? takeHere(work)
        : Fiber.afresh(() -> takeHere(work));
  }

  private <T extends @Nullable Object> T takeHere(Supplier<T> work) {
    CompletableFuture<Boolean> own = new CompletableFuture<>();
    try {
      // Admission must see this queue, or it would grow without bound.
      Fiber.await(Fiber.soon(requireNonNull(last.getAndSet(own))));
      return work.get();
    } finally {
      own.complete(true);
    }
  }

  boolean isFree() {
    return requireNonNull(last.get()).isDone();
  }
}
