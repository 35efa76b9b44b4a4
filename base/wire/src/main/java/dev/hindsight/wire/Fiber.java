package dev.hindsight.wire;

import dev.hindsight.core.HindsightException;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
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

  /** How long a fiber that is not yet a long one holds its loop before others get a turn. */
  private static final long SLICE_NANOS = 500_000;

  /** A fiber that breathes after computing for this long in all is a long one. */
  private static final long LONG_NANOS = 500_000_000;

  /**
   * Past this, a fiber is charged only the time that its thread had a core. That is dearer to read
   * than the clock, which on a crowded machine would make modest work look long.
   */
  private static final long METERED_NANOS = 5_000_000;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Work on fewer items than this is over within about a slice. */
  private static final int MANY_ITEMS = 1 << 15;

  private final EventExecutor loop;
  private final long bornNanos = System.nanoTime();

  private boolean isLong;
  private boolean isPrompt;
  private long wokenNanos;
  private long usedNanos;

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

  /** Waits behind the loop's other ready fibers, if they are more than one turn's work. */
  public static void queueUp() {
    if (getCurrentContinuation(SCOPE) instanceof Fiber fiber
        && LoopShare.of(fiber.loop).isSpent()) {
      LoopShare.of(fiber.loop).addReady(fiber.bornNanos, fiber::step);
      Continuation.yield(SCOPE);
    }
  }

  /** Runs code that waits and does little else, so that it wakes ahead of the ready fibers. */
  public static void promptly(Runnable wait) {
    if (getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      fiber.isPrompt = true;
      try {
        wait.run();
      } finally {
        fiber.isPrompt = false;
      }
    } else {
      wait.run();
    }
  }

  /** Makes the calling fiber a long one now, and waits for its turn. */
  public static void becomeLong() {
    if (getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      fiber.isLong = true;

      pass();
    }
  }

  /** Whether the caller is a long fiber, so that work done for it elsewhere should be long too. */
  public static boolean isLong() {
    return getCurrentContinuation(SCOPE) instanceof Fiber fiber && fiber.isLong;
  }

  /**
   * Whether the caller is a long fiber among short ones, and should take its work in small bites.
   */
  public static boolean isCrowded() {
    return getCurrentContinuation(SCOPE) instanceof Fiber fiber
        && fiber.isLong
        && LoopShare.of(fiber.loop).hasShortWork(System.nanoTime());
  }

  /** For how long the calling fiber had computed when it last gave up its loop. */
  public static long usedNanos() {
    return getCurrentContinuation(SCOPE) instanceof Fiber fiber ? fiber.usedNanos : 0;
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

  /**
   * Passes if the caller's slice is over. A computation that may be long calls this often, and
   * comes to share the loop as {@link LoopShare} says.
   */
  public static void breathe() {
    if (getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      long heldNanos = System.nanoTime() - fiber.wokenNanos;
      if (heldNanos > (fiber.isLong ? LoopShare.of(fiber.loop).sliceNanos() : SLICE_NANOS)) {
        if (fiber.isLong || fiber.usedNanos > LONG_NANOS) {
          becomeLong();
        } else {
          LoopShare.of(fiber.loop).addYoung(fiber.usedNanos + heldNanos, fiber::step);
          Continuation.yield(SCOPE);
        }
      }
    }
  }

  /**
   * Does work that cannot breathe, such as a sort: on another thread if the items are many. The
   * caller waits, so the work may use what is the caller's alone.
   */
  public static <T> T inOneGo(long items, Supplier<T> work) {
    return items >= MANY_ITEMS && getCurrentContinuation(SCOPE) != null
        ? await(CompletableFuture.supplyAsync(work))
        : work.get();
  }

  /** Lets the loop read its sockets and run other work, then goes on. */
  public static void pass() {
    sleepNanos(0);
  }

  public static void sleepNanos(long nanos) {
    if (getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      if (nanos == 0 && fiber.isLong) {
        LoopShare.of(fiber.loop).add(fiber::step);
      } else {
        fiber.loop.schedule(fiber::wake, nanos, TimeUnit.NANOSECONDS);
      }
      Continuation.yield(SCOPE);
    } else {
      // A park may end early, as when the thread was woken once too often before.
      long end = System.nanoTime() + nanos;
      for (long left = nanos;
          left > 0 && !Thread.currentThread().isInterrupted();
          left = end - System.nanoTime()) {
        LockSupport.parkNanos(left);
      }
    }
  }

  private void resume() {
    if (loop.inEventLoop() && getCurrentContinuation(SCOPE) == null) {
      wake();
    } else {
      loop.execute(this::wake);
    }
  }

  private void wake() {
    LoopShare turns = LoopShare.of(loop);
    if (isLong) {
      turns.add(this::step);
    } else if (usedNanos > 0 && !isPrompt && turns.isSpent()) {
      turns.addReady(bornNanos, this::step);
    } else {
      step();
    }
  }

  private void step() {
    long coreBefore =
        usedNanos > METERED_NANOS && usedNanos <= LONG_NANOS
            ? THREADS.getCurrentThreadCpuTime()
            : -1;
    wokenNanos = System.nanoTime();
    run();
    long now = System.nanoTime();
    usedNanos +=
        coreBefore < 0
            ? now - wokenNanos
            : Math.clamp(THREADS.getCurrentThreadCpuTime() - coreBefore, 0, now - wokenNanos);
    LoopShare.of(loop).ran(wokenNanos, now, isLong);
  }
}
