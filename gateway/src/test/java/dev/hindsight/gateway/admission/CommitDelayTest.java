package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CommitDelayTest {
  private static final long SECOND = 1_000_000_000;
  private static final long TIMEOUT = 16 * SECOND;

  private final CommitDelay delay = new CommitDelay();

  @BeforeEach
  void beginACommit() {
    delay.began("slow", 0);
  }

  private boolean refuses(long arrivalNanos, long timeoutNanos, long now) {
    try {
      delay.check(arrivalNanos, timeoutNanos, now);
      return false;
    } catch (HindsightException refusal) {
      assertEquals(ErrorCode.OVERLOADED, refusal.code());
      return true;
    }
  }

  private boolean refusesAt(long now) {
    return refuses(now, TIMEOUT, now);
  }

  @Test
  void updatesAreRefusedFromWhenACommitHasTakenAnEighthOfTheirTimeoutUntilItEnds() {
    assertFalse(refusesAt(2 * SECOND));
    assertTrue(refusesAt(2 * SECOND + 1));
    delay.ended("slow", 3 * SECOND);
    assertFalse(refusesAt(3 * SECOND));
  }

  @Test
  void aPatientUpdateIsLetIn() {
    assertFalse(refuses(3 * SECOND, 2 * TIMEOUT, 3 * SECOND));
  }

  @Test
  void aRefusalIsNeverLate() {
    assertFalse(refuses(SECOND, TIMEOUT, 3 * SECOND));
  }

  @Test
  void aStuckCommitRefusesNobodyWhileOthersAreQuick() {
    delay.began("quick", 2 * SECOND);
    delay.ended("quick", 3 * SECOND);
    assertFalse(refusesAt(4 * SECOND));
    assertTrue(refusesAt(6 * SECOND));
  }

  @Test
  void aSlowCommitThatEndsClearsNoOther() {
    delay.began("also slow", SECOND);
    delay.ended("slow", 4 * SECOND);
    assertTrue(refusesAt(4 * SECOND));
  }
}
