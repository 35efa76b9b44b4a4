package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class MergeRestsTest {
  private static final long STEP_NANOS = 1_000_000;
  private static final int STEPS = 1_000;

  private long nanos;
  private long cpuNanos;
  private long restedNanos;

  /** Gives the rest for each unit of work, if every step is kept waiting for so long. */
  private double rests(long waitNanos, boolean awaited) {
    MergeRests rests =
        new MergeRests(
            () -> nanos + restedNanos, () -> cpuNanos, rest -> restedNanos += rest, () -> awaited);
    for (int step = 0; step < STEPS; step++) {
      cpuNanos += STEP_NANOS;
      nanos += STEP_NANOS + waitNanos;
      rests.run();
    }
    return (double) restedNanos / cpuNanos;
  }

  @Test
  void aMergeThatHasItsCoreNeverRests() {
    assertEquals(0, rests(STEP_NANOS / 20, false));
  }

  @Test
  void itRestsWhenOthersWantTheCore() {
    assertEquals(1, rests(STEP_NANOS / 4, false), 0.01);
  }

  @Test
  void howeverBusyTheCoreItGetsOn() {
    assertEquals(2, rests(20 * STEP_NANOS, false), 0.01);
  }

  @Test
  void itDoesNotRestWhileLoadsWaitForIt() {
    assertEquals(0, rests(STEP_NANOS, true));
  }
}
