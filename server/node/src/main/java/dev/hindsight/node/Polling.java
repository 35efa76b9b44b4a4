package dev.hindsight.node;

import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for something that gives no signal of its own. */
public final class Polling {
  private static final long FIRST_PAUSE_NANOS = 5_000_000;
  private static final long LAST_PAUSE_NANOS = 200_000_000;

  private Polling() {}

  /** Returns whether the condition came true in time. */
  public static boolean await(Duration limit, BooleanSupplier condition) {
    long start = Time.nanos();
    for (long pause = FIRST_PAUSE_NANOS;
        !condition.getAsBoolean();
        pause = Math.min(2 * pause, LAST_PAUSE_NANOS)) {
      if (Time.nanos() - start > limit.toNanos()) {
        return false;
      }
      Fiber.sleepNanos(pause);
    }
    return true;
  }
}
