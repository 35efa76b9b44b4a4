package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class CommitDelayTest {
  private static final long SECOND = 1_000_000_000;

  private final CommitDelay delay = new CommitDelay();

  private void commit(long from, long to) {
    delay.began("write", from);
    delay.ended("write", to);
  }

  @Test
  void aCommitThatHasNotEndedCountsAsItGrowsOld() {
    delay.began("slow", 0);
    assertEquals(CommitDelay.UNKNOWN_NANOS, delay.nanos(1));
    assertEquals(2 * SECOND, delay.nanos(2 * SECOND));
  }

  @Test
  void aStuckCommitCountsForNothingWhileOthersEnd() {
    delay.began("stuck", 0);
    commit(2 * SECOND, 3 * SECOND);
    assertEquals(SECOND, delay.nanos(4 * SECOND));
    assertEquals(3 * SECOND, delay.nanos(6 * SECOND));
  }

  @Test
  void oneSlowCommitAmongQuickOnesChangesNothing() {
    commit(0, 10);
    commit(10, 20);
    commit(20, 3 * SECOND);
    assertEquals(10, delay.nanos(3 * SECOND));
  }

  @Test
  void slowCommitsAreForgotten() {
    commit(0, 3 * SECOND);
    assertEquals(3 * SECOND, delay.nanos(4 * SECOND));
    assertEquals(CommitDelay.UNKNOWN_NANOS, delay.nanos(4 * SECOND + CommitDelay.REMEMBERED_NANOS));
  }
}
