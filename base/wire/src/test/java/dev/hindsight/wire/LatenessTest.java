package dev.hindsight.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class LatenessTest {
  private static final long MILLI = 1_000_000;
  private static final int OFFERED = 1000;

  private final Lateness lateness = new Lateness();
  private long now;

  private void haveALateFiberFor(int millis) {
    for (int step = 0; step < millis; step++) {
      now += MILLI;
      lateness.stepped(step > 0, now);
    }
  }

  private int letIn() {
    int count = 0;
    for (; count < OFFERED && lateness.hasRoom(now); count++) {
      lateness.admitted(now);
    }
    return count;
  }

  /** Each round lets in what it may, and those end after some time in the queue. */
  private int letInAfterRounds(int rounds, long queuedNanos) {
    haveALateFiberFor(500);
    assertEquals(0, letIn());
    lateness.caughtUp();
    for (int round = 0; round < rounds; round++) {
      int count = letIn();
      now += queuedNanos;
      for (int each = 0; each < count; each++) {
        lateness.ended(queuedNanos, now);
      }
    }
    return letIn();
  }

  @Test
  void aPauseRationsNothing() {
    haveALateFiberFor(100);
    assertEquals(OFFERED, letIn());
  }

  @Test
  void theRationSoonEndsOnALoopThatHasRecovered() {
    assertEquals(OFFERED, letInAfterRounds(6, MILLI));
  }

  @Test
  void itStaysSmallOnOneThatIsStillStarved() {
    assertEquals(1, letInAfterRounds(50, 300 * MILLI));
  }

  @Test
  void itEndsThoughALateFiberStillWaitsForItsReader() {
    haveALateFiberFor(500);
    assertEquals(0, letIn());
    now += 4000 * MILLI;
    assertEquals(OFFERED, letIn());
  }
}
