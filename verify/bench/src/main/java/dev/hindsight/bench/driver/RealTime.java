package dev.hindsight.bench.driver;

import java.time.Instant;

/**
 * The machine's clocks. This module judges the product from outside, and shares no code with it.
 */
public final class RealTime {
  private static final long EPOCH_NANOS = epochMillis() * 1_000_000 - nanos();

  private RealTime() {}

  /** A time of {@link #nanos}, in microseconds since 1970. */
  static long epochMicros(long nanos) {
    return (EPOCH_NANOS + nanos) / 1000;
  }

  public static long nanos() {
    return System.nanoTime();
  }

  public static Instant now() {
    return Instant.now();
  }

  public static long epochMillis() {
    return System.currentTimeMillis();
  }
}
