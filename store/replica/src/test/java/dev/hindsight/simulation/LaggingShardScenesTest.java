package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

/** Most replicas of a shard run, but cannot catch up. */
class LaggingShardScenesTest extends Scene {
  /** The first write finds out that they are behind. The second need not have been committed. */
  @Test
  void aWriteToAShardThatIsKnownToLagIsRefusedOrAcknowledged() {
    begin("abc");
    deafen("bc");
    answered(send(STAGING, "A"));
    simulator.run(1_000);

    Request second = answered(send(STAGING, "A"));

    assertTrue(second.isAcknowledged() || second.isRefused(), () -> second.failure().getMessage());
  }
}
