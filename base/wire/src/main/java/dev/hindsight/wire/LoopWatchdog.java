package dev.hindsight.wire;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Time;
import io.netty.util.concurrent.EventExecutor;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds code that holds an event loop, and logs where it is. A loop is charged for its processor
 * time and for waiting on a lock, so a crowded machine or a paused process raises no alarm.
 */
public final class LoopWatchdog {
  /** A ledger member that is silent for about this long is taken for dead. */
  private static final long LIMIT_NANOS = 1_000_000_000;

  private static final long PERIOD_MILLIS = 250;
  private static final long IDLE_NANOS = 20_000_000;
  private static final int FRAMES = 24;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final Logger LOG = LoggerFactory.getLogger(LoopWatchdog.class);
  private static final Set<Consumer<String>> LISTENERS = ConcurrentHashMap.newKeySet();
  private static final Set<LoopWatchdog> WATCHES = ConcurrentHashMap.newKeySet();

  static {
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("loop-watch").factory())
        .scheduleWithFixedDelay(
            () -> WATCHES.removeIf(watch -> !watch.look()),
            PERIOD_MILLIS,
            PERIOD_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  private final EventExecutor loop;
  private final Thread thread = Thread.currentThread();
  private volatile boolean turned = true;
  private long lastCoreNanos;
  private long heldNanos;

  private LoopWatchdog(EventExecutor loop) {
    this.loop = loop;
  }

  /** Watches the caller's loop until its thread ends. */
  static void watchOwnLoop() {
    WATCHES.add(new LoopWatchdog(requireNonNull(Fiber.currentLoop())));
  }

  /** Tells a listener of each hold in this process, with its stack, until the result is closed. */
  public static AutoCloseable listen(Consumer<String> listener) {
    LISTENERS.add(listener);
    return () -> LISTENERS.remove(listener);
  }

  /** Returns false once the loop has ended. */
  private boolean look() {
    long coreNanos = Time.clock().cpuNanos(thread);
    long before = heldNanos;
    if (turned) {
      heldNanos = 0;
      // One that mostly waits for input is not held, and is not worth waking.
      if (thread.getState() != Thread.State.RUNNABLE || coreNanos - lastCoreNanos > IDLE_NANOS) {
        turned = false;
        try {
          loop.execute(() -> turned = true);
        } catch (RejectedExecutionException _) {
          return false;
        }
      }
    } else {
      heldNanos +=
          thread.getState() == Thread.State.RUNNABLE
              ? coreNanos - lastCoreNanos
              : TimeUnit.MILLISECONDS.toNanos(PERIOD_MILLIS);
    }
    lastCoreNanos = coreNanos;
    if (before < LIMIT_NANOS && heldNanos >= LIMIT_NANOS && !loop.isShuttingDown()) {
      report();
    }
    return thread.isAlive();
  }

  private void report() {
    ThreadInfo held = THREADS.getThreadInfo(thread.threadId(), FRAMES);
    if (held == null) {
      return;
    }
    ThreadInfo owner =
        held.getLockOwnerId() < 0 ? null : THREADS.getThreadInfo(held.getLockOwnerId(), FRAMES);
    String hold =
        thread.getName()
            + " has been held for a second"
            + stackOf(held)
            + (owner == null ? "" : "\nby the lock of " + owner.getThreadName() + stackOf(owner));
    LOG.warn(hold);
    LISTENERS.forEach(listener -> listener.accept(hold));
  }

  private static String stackOf(ThreadInfo thread) {
    return Arrays.stream(thread.getStackTrace())
        .map(frame -> "\n\tat " + frame)
        .collect(Collectors.joining());
  }
}
