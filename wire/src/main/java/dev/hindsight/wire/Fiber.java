package dev.hindsight.wire;

import dev.hindsight.core.HindsightException;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import jdk.internal.vm.Continuation;
import jdk.internal.vm.ContinuationScope;
import org.jspecify.annotations.Nullable;

/**
 * Straight-line code that waits without holding up its event loop.
 *
 * <p>A fiber runs on the loop's own thread and gives it up only in the methods of this class, so it
 * shares the loop's connections and state with no lock and no hand-over between threads. It must
 * not hold a lock while it waits. Outside a fiber, the same methods block the calling thread.
 */
public final class Fiber extends Continuation {
  private static final ContinuationScope SCOPE = new ContinuationScope("fiber");

  private final EventExecutor loop;

  private Fiber(EventExecutor loop, Runnable body) {
    super(SCOPE, body);
    this.loop = loop;
  }

  /** Runs the body on a loop: at once if called there from outside any fiber, else soon. */
  public static <T extends @Nullable Object> CompletableFuture<T> start(
      EventExecutor loop, Supplier<T> body) {
    CompletableFuture<T> result = new CompletableFuture<>();
    new Fiber(
            loop,
            () -> {
              try {
                result.complete(body.get());
              } catch (RuntimeException | Error failure) {
                result.completeExceptionally(failure);
              }
            })
        .resume();
    return result;
  }

  /** The event loop that the caller is on, if any. */
  public static @Nullable EventExecutor currentLoop() {
    return ThreadExecutorMap.currentExecutor();
  }

  /** Waits for a result. A failure is thrown as a {@link HindsightException}. */
  public static <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    if (!future.isDone() && getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      future.whenComplete((_, _) -> fiber.resume());
      Continuation.yield(SCOPE);
    }
    try {
      return future.join();
    } catch (CompletionException | CancellationException failure) {
      throw HindsightException.of(failure);
    }
  }

  /** Lets the loop read its sockets and run other work, then goes on. */
  public static void pass() {
    sleepNanos(0);
  }

  public static void sleepNanos(long nanos) {
    if (getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      fiber.loop.schedule(fiber::run, nanos, TimeUnit.NANOSECONDS);
      Continuation.yield(SCOPE);
    } else {
      java.util.concurrent.locks.LockSupport.parkNanos(nanos);
    }
  }

  private void resume() {
    if (loop.inEventLoop() && getCurrentContinuation(SCOPE) == null) {
      run();
    } else {
      loop.execute(this::run);
    }
  }
}
