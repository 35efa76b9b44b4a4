package dev.hindsight.ledger.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PacerTest {
  private static final int READERS = 60;

  private final AtomicLong clock = new AtomicLong();
  private Pacer pacer = new Pacer(clock::get, 1);

  /** Runs ten seconds of readers that would like a round so often, and counts the last second's. */
  private long roundsASecond(long wishedNanos) {
    long[] due = new long[READERS];
    long began = clock.get();
    long rounds = 0;
    while (clock.addAndGet(100_000) < began + 10_000_000_000L) {
      for (int reader = 0; reader < READERS; reader++) {
        if (due[reader] <= clock.get()) {
          due[reader] = clock.get() + Math.max(wishedNanos, pacer.paceNanos(reader));
          rounds += clock.get() > began + 9_000_000_000L ? 1 : 0;
        }
      }
    }
    return rounds;
  }

  @Test
  void busyReadersAreHeldToTheBudgetAndIdleOnesAreNotSlowed() {
    assertEquals(2_500, (double) roundsASecond(0), 250);

    roundsASecond(50_000_000);
    assertEquals(6_000_000, pacer.paceNanos(0));
  }

  @Test
  void aLargeMemberSetsABriskPaceWhichOnlyFullNodesRelax() {
    pacer = new Pacer(clock::get, 8);
    assertEquals(500_000, Pacer.forFullCores(pacer.paceNanos(0)));

    roundsASecond(10_000_000);

    assertEquals(3_000_000, pacer.paceNanos(0));
    assertEquals(6_000_000, Pacer.forFullCores(pacer.paceNanos(0)));
  }
}
