package dev.hindsight.core;

import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * A source of time, CPU time and timers, which a test can replace with a virtual one.
 *
 * <p>Code either is given a clock, or reads that of its thread through {@link Time}. The build
 * forbids reading the machine's clocks anywhere but in {@link SystemClock}.
 */
public interface Clock {
  /** Elapsed time from an arbitrary origin. It never goes back. */
  long nanos();

  /**
   * Runs a task that must not block, after a delay. Running the result says that the task is no
   * longer needed, which may save a wake-up; the task can still run.
   */
  Runnable after(long nanos, Runnable task);

  /** The time of day, which can jump. It is the machine's unless overridden. */
  default Instant now() {
    return SystemClock.INSTANCE.now();
  }

  /** For how long a thread has had a core. It is the machine's count unless overridden. */
  default long cpuNanos(Thread thread) {
    return SystemClock.INSTANCE.cpuNanos(thread);
  }

  /** {@link #nanos} in milliseconds. */
  default long nowMillis() {
    return nanos() / 1_000_000;
  }

  /** {@link #after} with the delay in milliseconds. */
  default Runnable afterMillis(long millis, Runnable task) {
    return after(TimeUnit.MILLISECONDS.toNanos(millis), task);
  }
}
