package dev.hindsight.bench.driver;

import java.time.Instant;

/**
 * The machine's clocks. This module judges the product from outside, and shares no code with it.
 */
public final class RealTime {
  private RealTime() {}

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
