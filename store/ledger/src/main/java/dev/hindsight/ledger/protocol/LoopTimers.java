package dev.hindsight.ledger.protocol;

import dev.hindsight.wire.Fiber;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** Where a caller's delayed work runs: on its event loop, or else on one thread shared by all. */
public final class LoopTimers {
  private static final ScheduledExecutorService SHARED =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("ledger-timer").daemon().factory());

  private LoopTimers() {}

  public static ScheduledExecutorService current() {
    ScheduledExecutorService loop = Fiber.currentLoop();
    return loop == null ? SHARED : loop;
  }

  /** Runs the task there: at once if this is its loop. */
  public static void run(ScheduledExecutorService home, Runnable task) {
    if (home == Fiber.currentLoop()) {
      task.run();
    } else if (!home.isShutdown()) {
      home.execute(task);
    }
  }
}
