package dev.hindsight.core;

import java.time.Instant;

/**
 * Reads the calling thread's {@link Clock}, which is the machine's unless a test has given the
 * thread another. A test thus puts all code on one event loop in virtual time, and leaves other
 * threads alone.
 */
public final class Time {
  private static final ThreadLocal<Clock> OWN = ThreadLocal.withInitial(() -> SystemClock.INSTANCE);

  /** Spares the look-up outside tests. Only the thread that sets it needs to see it. */
  private static boolean anyReplaced;

  private Time() {}

  public static Clock clock() {
    return anyReplaced ? OWN.get() : SystemClock.INSTANCE;
  }

  /** Gives the calling thread a clock for the rest of its life. */
  public static void use(Clock clock) {
    OWN.set(clock);
    anyReplaced = true;
  }

  /** Elapsed time from an arbitrary origin. It never goes back. */
  public static long nanos() {
    return clock().nanos();
  }

  /** The time of day, which can jump. */
  public static Instant now() {
    return clock().now();
  }

  /** The time of day, in milliseconds since 1970. */
  public static long epochMillis() {
    return now().toEpochMilli();
  }

  /** For how long the calling thread has had a core. */
  public static long cpuNanos() {
    return clock().cpuNanos(Thread.currentThread());
  }
}
