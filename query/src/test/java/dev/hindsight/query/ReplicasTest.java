package dev.hindsight.query;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class ReplicasTest {
  private static final long MILLI = 1_000_000;

  private final Replicas.Node node = new Replicas.Node("a");
  private final Replicas.Copies copies = new Replicas.Copies(new Replicas.Node[] {node}, 1);
  private final long start = System.nanoTime();

  @Test
  void aShardIsCongestedWhileItsRepliesAreAllLateAndThenNoLonger() {
    copies.asked(start);
    copies.asked(start);
    assertFalse(copies.isCongested(start + 50 * MILLI));

    copies.answered(true, start + 80 * MILLI);
    assertTrue(copies.isCongested(start + 150 * MILLI));

    copies.answered(false, start + 200 * MILLI);
    assertFalse(copies.isCongested(start + 700 * MILLI));
  }

  @Test
  void aQueueOfItsOwnMakingDoesNotKeepAShardCongested() {
    copies.asked(start);
    assertTrue(copies.isCongested(start + 150 * MILLI));
    copies.answered(false, start + 200 * MILLI);

    for (long at = 200; at < 12_000; at += 100) {
      copies.prolongCongestion(start + at * MILLI);
    }
    assertFalse(copies.isCongested(start + 12_000 * MILLI));
  }
}
