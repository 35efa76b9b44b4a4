package dev.hindsight.views;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A lock that a fiber may hold, and wait for, without holding up its loop. First come, first
 * served.
 */
final class FiberMutex {
  private static final long YOUNG_NANOS = 1_000_000;

  /** How often a waiter looks whether it should still wait. */
  private static final long LOOK_MILLIS = 50;

  private final AtomicReference<CompletableFuture<Boolean>> last =
      new AtomicReference<>(CompletableFuture.completedFuture(true));

  /** Since when its holder has it. */
  private volatile long takenAtNanos;

  /**
   * Does some work in its turn. It gives up, with null, once another has held the lock for longer
   * than its patience.
   *
   * <p>All who wait share the holder's fate. A fiber that has computed for long runs seldom, and
   * one whose client is past its limit not at all. So their work is done by a new one.
   */
  <T> @Nullable T take(long patienceNanos, Supplier<@Nullable T> work) {
    Supplier<@Nullable T> inTurn = () -> takeHere(patienceNanos, work);
    return Fiber.chargedNanos() < YOUNG_NANOS && !Fiber.isLong() && !Fiber.account().isLimited()
        ? inTurn.get()
        : Fiber.<@Nullable T>afresh(inTurn);
  }

  private <T> @Nullable T takeHere(long patienceNanos, Supplier<@Nullable T> work) {
    CompletableFuture<Boolean> own = new CompletableFuture<>();
    CompletableFuture<Boolean> before = requireNonNull(last.getAndSet(own));
    // Admission must see this queue, or it would grow without bound.
    while (!before.isDone()
        && !Fiber.await(
            Fiber.soon(
                before.copy().completeOnTimeout(false, LOOK_MILLIS, TimeUnit.MILLISECONDS)))) {
      if (Time.nanos() - takenAtNanos > patienceNanos) {
        // On the loop, since a long chain of those who have left would overflow a stack.
        var _ = before.thenRunAsync(() -> own.complete(true), executor());
        return null;
      }
    }
    takenAtNanos = Time.nanos();
    Runnable relax = Fiber.hasten();
    try {
      return work.get();
    } finally {
      relax.run();
      own.complete(true);
    }
  }

  private static Executor executor() {
    return requireNonNullElse(Fiber.currentLoop(), ForkJoinPool.commonPool());
  }

  boolean isFree() {
    return requireNonNull(last.get()).isDone();
  }
}
