package dev.hindsight.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PaceTest {
  private static final long MILLI = 1_000_000;
  private static final long TIMEOUT = 10_000 * MILLI;

  private final Pace pace = new Pace(0, TIMEOUT, TIMEOUT, Pace.guessedNanos(TIMEOUT));

  /** The work done by some time, with half a core while it is overdue and else a fiftieth. */
  private static long workDone(Pace pace, long untilNanos) {
    long done = 0;
    for (long now = 0; now < untilNanos; now += MILLI) {
      done += pace.isOverdue(done, now) ? MILLI / 2 : MILLI / 50;
    }
    return done;
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 0.4, 0.2})
  void aScanEndsInTimeOnABusyLoopWhateverTheSpeedOfItsCore(double speed) {
    assertTrue((double) workDone(pace, TIMEOUT / 4 * 3) > 350 * MILLI / speed);
  }

  @Test
  void anEndlessFiberGetsLittleMoreThanItWasPromised() {
    assertEquals(2000 * MILLI, (double) workDone(pace, TIMEOUT), 100 * MILLI);
    assertEquals(500 * MILLI, (double) workDone(pace.promising(0), TIMEOUT), 200 * MILLI);
  }

  @Test
  void aFiberThatKeepsItsPaceIsNotLate() {
    assertFalse(pace.isLate(workDone(pace, TIMEOUT / 2), TIMEOUT / 2));
    assertTrue(pace.isLate(600 * MILLI, TIMEOUT / 2));
  }

  @Test
  void aFiberWithNoDeadlineIsOwedNothing() {
    assertFalse(Pace.NONE.promising(TIMEOUT).isOverdue(0, TIMEOUT));
    assertFalse(Pace.NONE.isLate(0, TIMEOUT));
  }
}
