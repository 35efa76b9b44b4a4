package dev.hindsight.wire;

import dev.hindsight.core.Background;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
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
 *
 * <p>Once all loops of a group have ended, each wait of their fibers throws {@code CANCELLED}, so
 * that they give back what they hold. By then they can send nothing.
 */
public final class Fiber extends ScheduledFiber {
  private static final ContinuationScope SCOPE = new ContinuationScope("fiber");

  /** A fiber that breathes after computing for this long in all says that it is a long one. */
  private static final long LONG_NANOS = 500_000_000;

  /** Work on fewer items than this is over within about a slice. */
  private static final int MANY_ITEMS = 1 << 15;

  /** A fiber that goes on after so many of its waits were cancelled is left where it is. */
  private static final int MOST_CANCELLED_WAITS = 1000;

  /** For such work of heavy fibers, while light ones need the cores. */
  private static final Executor GIVING_WAY =
      Background.givesWay()
          ? Executors.newSingleThreadExecutor(Background.threads("heavy"))
          : ForkJoinPool.commonPool();

  private boolean isCancelled;

  private Fiber(EventExecutor loop, Runnable body) {
    super(SCOPE, loop, body);
  }

  static @Nullable Fiber current() {
    return getCurrentContinuation(SCOPE) instanceof Fiber fiber ? fiber : null;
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

  /**
   * Does work that others wait for in a new fiber, which starts at the first level. The caller's
   * client is charged for it, and the caller sinks by it afterwards. A client's limit does not hold
   * the work back, since that would hold back those others.
   */
  public static <T extends @Nullable Object> T afresh(Supplier<T> work) {
    if (!(getCurrentContinuation(SCOPE) instanceof Fiber caller)) {
      return work.get();
    }
    CpuAccount account = caller.share.account;
    ClientShare share = account.isLimited() ? RunQueue.of(caller.loop).common : caller.share;
    return await(
        start(
            caller.loop,
            () -> {
              join(share);
              keepPace(caller.pace);
              try {
                return work.get();
              } finally {
                caller.elsewhereNanos += chargedNanos();
                if (share != caller.share) {
                  account.charge(computingNanos(), Time.nanos());
                }
              }
            }));
  }

  /** What the caller's work is charged to. */
  public static CpuAccount account() {
    return (getCurrentContinuation(SCOPE) instanceof Fiber fiber ? fiber.share : UNPLACED).account;
  }

  /** Has the calling fiber take its turns, and be charged, as this share of its loop. */
  public static void join(ClientShare share) {
    if (getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      fiber.share = share;
    }
  }

  /** Says how much time the calling fiber has, which sets its {@link Pace}. */
  public static void endWithin(long nanos) {
    endWithin(nanos, nanos);
  }

  /** Sets the pace of one of many steps, which has less patience than its request has time. */
  public static void endWithin(long nanos, long patienceNanos) {
    if (getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      fiber.pace = new Pace(Time.nanos(), nanos, patienceNanos, Pace.guessedNanos(nanos));
    }
  }

  /** Gives the calling fiber the pace of one that waits for it. */
  public static void keepPace(Pace pace) {
    if (getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      fiber.pace = pace;
    }
  }

  /** Replaces the work that the calling fiber's {@link Pace} promises it in all. */
  public static void promise(long workNanos) {
    if (getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      fiber.pace = fiber.pace.promising(workNanos);
    }
  }

  /**
   * For work that others wait for: keeps the caller out of the last level, in turns of its own,
   * until it runs the result. Its client's limit still holds.
   */
  public static Runnable hasten() {
    if (!(getCurrentContinuation(SCOPE) instanceof Fiber fiber) || fiber.isHastened) {
      return () -> {};
    }
    ClientShare own = fiber.share;
    fiber.share = new ClientShare(own.account);
    fiber.isHastened = true;
    return () -> {
      fiber.share = own;
      fiber.isHastened = false;
    };
  }

  /** A positive number for the caller's client, which few others have. */
  public static int clientNumber() {
    return getCurrentContinuation(SCOPE) instanceof Fiber fiber ? fiber.share.account.number : 1;
  }

  /** Makes the caller a long fiber that its loop does not count as work of its own. */
  static void borrowFor(CpuAccount account) {
    if (getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      fiber.share = new ClientShare(account);
      fiber.isBorrowed = true;
      becomeLong();
    }
  }

  /** What decides a fiber's turns, for another that carries on its work. */
  record Standing(
      long chargedNanos, long queuedNanos, boolean isLong, boolean isHastened, Pace pace) {}

  Standing standing() {
    return new Standing(computingNanos(), queuedNanos, isLong, isHastened, pace);
  }

  /** Counts the time that the other has added as its own. Their client has been charged with it. */
  void goOnFrom(Standing other) {
    elsewhereNanos += Math.max(0, other.chargedNanos - computingNanos());
    queuedNanos = Math.max(queuedNanos, other.queuedNanos);
    isLong = other.isLong;
    isHastened = other.isHastened;
    pace = other.pace;
  }

  /** Waits for its turn, unless the loop has time to spare. */
  public static void queueUp() {
    if (getCurrentContinuation(SCOPE) instanceof Fiber fiber
        && !RunQueue.of(fiber.loop).mayRunNow(fiber)) {
      fiber.giveWay();
    }
  }

  /** Marks a result that the caller awaits next as a quick one, so that it stays in the backlog. */
  public static <T> CompletableFuture<T> soon(CompletableFuture<T> result) {
    if (!result.isDone() && getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      fiber.isComingBack = true;
    }
    return result;
  }

  /** Charges the calling fiber with time that other threads or nodes have computed for it. */
  public static void charge(long nanos) {
    if (nanos > 0 && getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      long now = Time.nanos();
      fiber.elsewhereNanos += nanos;
      fiber.share.account.charge(nanos, now);
      if (fiber.level() == RunQueue.LONG && !fiber.isOverdue(now)) {
        RunQueue.of(fiber.loop).rest(nanos, now);
      }
    }
  }

  /** Runs code that waits and does little else, so that it wakes ahead of the ready fibers. */
  public static <T> T promptly(Supplier<T> wait) {
    if (!(getCurrentContinuation(SCOPE) instanceof Fiber fiber)) {
      return wait.get();
    }
    fiber.isPrompt = true;
    try {
      return wait.get();
    } finally {
      fiber.isPrompt = false;
    }
  }

  /** Makes the calling fiber a long one now, and waits for its turn. */
  public static void becomeLong() {
    if (getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      fiber.isLong = true;

      pass();
    }
  }

  /**
   * Whether the caller is a long fiber among short ones, and should take its work in small bites.
   */
  public static boolean isCrowded() {
    return getCurrentContinuation(SCOPE) instanceof Fiber fiber
        && fiber.isLong
        && !fiber.isOverdue(Time.nanos())
        && RunQueue.of(fiber.loop).hasLightWork(Time.nanos());
  }

  /** The calling fiber's {@link #usedNanos}, with what it was {@linkplain #charge charged}. */
  public static long chargedNanos() {
    return getCurrentContinuation(SCOPE) instanceof Fiber fiber
        ? fiber.usedNanos + fiber.elsewhereNanos
        : 0;
  }

  /**
   * A clock that runs only while work is done for the calling fiber. Outside one it always runs.
   */
  public static long computingNanos() {
    long now = Time.nanos();
    return getCurrentContinuation(SCOPE) instanceof Fiber fiber
        ? fiber.usedNanos + fiber.elsewhereNanos + Math.min(now - fiber.wokenNanos, METERED_NANOS)
        : now;
  }

  /** The calling fiber's {@link #chargedNanos}, as a clock that any code on its loop may read. */
  public static LongSupplier workClock() {
    return getCurrentContinuation(SCOPE) instanceof Fiber fiber
        ? () -> fiber.usedNanos + fiber.elsewhereNanos
        : () -> 0;
  }

  /** The calling fiber's {@link #queuedNanos} with a wait that is under way, as such a clock. */
  public static LongSupplier queueClock() {
    return getCurrentContinuation(SCOPE) instanceof Fiber fiber
        ? () -> fiber.queuedNanos + (fiber.isReady ? Time.nanos() - fiber.readyNanos : 0)
        : () -> 0;
  }

  /** The calling fiber's, for another that does work which it will wait for. */
  public static Pace pace() {
    return getCurrentContinuation(SCOPE) instanceof Fiber fiber ? fiber.pace : Pace.NONE;
  }

  /** Whether the caller is a long fiber, so that work done for it elsewhere should be long too. */
  public static boolean isLong() {
    return getCurrentContinuation(SCOPE) instanceof Fiber fiber && fiber.isLong;
  }

  /** Whether the caller's request has taken so much work that it is no longer a light one. */
  public static boolean hasComputedMuch() {
    return getCurrentContinuation(SCOPE) instanceof Fiber fiber && fiber.isMostlyComputation();
  }

  /** Says that the caller works for such a request. It keeps its level. */
  public static void serveComputation() {
    if (getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      fiber.servesComputation = true;
    }
  }

  /** For how long the calling fiber had computed when it last gave up its loop. */
  public static long usedNanos() {
    return getCurrentContinuation(SCOPE) instanceof Fiber fiber ? fiber.usedNanos : 0;
  }

  /** For how long the calling fiber has been ready, and waited for its turn. */
  public static long queuedNanos() {
    return getCurrentContinuation(SCOPE) instanceof Fiber fiber ? fiber.queuedNanos : 0;
  }

  /** The event loop that the caller is on, if any. */
  public static @Nullable EventExecutor currentLoop() {
    return ThreadExecutorMap.currentExecutor();
  }

  /** Waits for a result. A failure is thrown as a {@link HindsightException}. */
  public static <T extends @Nullable Object> T await(CompletableFuture<T> future) {
    if (!future.isDone() && getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      future.whenComplete((_, _) -> fiber.resume());
      fiber.suspend();
    }
    try {
      return future.join();
    } catch (CompletionException | CancellationException failure) {
      throw HindsightException.of(failure);
    }
  }

  /**
   * Passes if the caller's slice is over. A computation that may be long calls this often, and
   * comes to share the loop as {@link RunQueue} says.
   */
  public static void maybeYield() {
    if (getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      long now = Time.nanos();
      if (now - fiber.wokenNanos > RunQueue.of(fiber.loop).sliceNanos(fiber.level(), now)) {
        fiber.isLong |= fiber.usedNanos > LONG_NANOS;
        fiber.isSliceOver = true;
        fiber.giveWay();
      }
    }
  }

  /**
   * Does work that cannot breathe, such as a sort: on another thread if the items are many. The
   * caller waits, so the work may use what is the caller's alone.
   */
  public static <T> T offload(long items, Supplier<T> work) {
    if (items < MANY_ITEMS || !(getCurrentContinuation(SCOPE) instanceof Fiber fiber)) {
      return work.get();
    }
    boolean givesWay =
        fiber.level() >= RunQueue.SLOW && RunQueue.of(fiber.loop).rests(Time.nanos());
    long[] coreNanos = {0};
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(
            () -> {
              long before = Time.cpuNanos();
              try {
                return work.get();
              } finally {
                coreNanos[0] = Time.cpuNanos() - before;
              }
            },
            givesWay ? GIVING_WAY : ForkJoinPool.commonPool());
    try {
      return await(result);
    } finally {
      // A cancelled caller must not free what the work still reads.
      result.handle((_, _) -> true).join();
      charge(coreNanos[0]);
    }
  }

  /** Lets the loop read its sockets and run other work, then goes on. */
  public static void pass() {
    sleepNanos(0);
  }

  public static void sleepNanos(long nanos) {
    if (getCurrentContinuation(SCOPE) instanceof Fiber fiber) {
      if (nanos == 0 && fiber.isLong) {
        fiber.giveWay();
      } else {
        fiber.loop.schedule(fiber::wake, nanos, TimeUnit.NANOSECONDS);
        fiber.suspend();
      }
    } else {
      // A park may end early, as when the thread was woken once too often before.
      long end = Time.nanos() + nanos;
      for (long left = nanos;
          left > 0 && !Thread.currentThread().isInterrupted();
          left = end - Time.nanos()) {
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

  /** It is queued once its step is over and charged, at the level that it has then. */
  private void giveWay() {
    isGivingWay = true;
    suspend();
  }

  private void suspend() {
    Continuation.yield(SCOPE);
    if (isCancelled) {
      throw new HindsightException(ErrorCode.CANCELLED, "the node has stopped");
    }
  }

  @Override
  void cancel() {
    isCancelled = true;
    for (int waits = 0; waits < MOST_CANCELLED_WAITS && !isDone(); waits++) {
      run();
    }
  }
}
