package dev.hindsight.conformance;

import static org.junit.jupiter.api.Assumptions.assumeFalse;

/** Keeps {@code ./check} quick even if a test is missing from {@code verify/suite/full.txt}. */
final class Tier {
  private Tier() {}

  static void assumeFull() {
    assumeFalse(Boolean.getBoolean("quickTier"), "./check full runs this test");
  }
}
