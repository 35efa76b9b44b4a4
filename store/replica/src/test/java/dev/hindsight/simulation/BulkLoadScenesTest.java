package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Shard;
import dev.hindsight.writer.SimulatedLoads;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Bulk loads come faster than replicas can apply them. */
class BulkLoadScenesTest extends Scene {
  BulkLoadScenesTest() {
    begin("abc");
  }

  private Shard shard() {
    return cluster.layout().shard(0);
  }

  private Request load() {
    return cluster.clients.load(STAGING, shard());
  }

  private void applyIn(long millis, String nodes) {
    Plan.letters(nodes).forEach(node -> cluster.node(node).applyingMillis = millis);
  }

  private void assertAcknowledgedWithin(long millis, Request load) {
    assertTrue(simulator.runUntil(load.tries().getLast()::isDone, millis));
    assertTrue(load.isAcknowledged(), () -> load.failure().getMessage());
  }

  private CompletableFuture<?> awaitVoters() {
    return SimulatedLoads.awaitVoters(cluster.gateway(STAGING).committer(), catalog(), shard());
  }

  @Test
  void aLoadWaitsItsTurnWhileMostVotersAreAtWorkOnAnEarlierOne() {
    applyIn(100_000, "bc");
    Request first = load();
    simulator.run(10_000);
    applyIn(0, "bc");

    assertAcknowledgedWithin(120_000, load());
    assertAcknowledgedWithin(1_000, first);
  }

  @Test
  void aLoadStillFailsIfMostVotersAreBehindAndDoNothingAboutIt() {
    deafen("bc");
    send(STAGING, "A");
    simulator.run(10_000);
    // They count as late only while somebody asks for what they lack.
    Request load = load();
    simulator.runUntil(load.tries().getLast()::isDone, 400_000);

    assertTrue(load.tries().getLast().isCompletedExceptionally());
  }

  @Test
  void aLoadOutwaitsVotersThatRestartAfterTheyHaveWorkedOnItForLong() {
    Plan.letters("bc").forEach(node -> cluster.node(node).preparingMillis = 200_000);
    Request load = load();
    simulator.run(90_000);
    start("bc");
    Plan.letters("bc").forEach(node -> cluster.node(node).preparingMillis = 0);

    assertAcknowledgedWithin(60_000, load);
  }

  @Test
  void theNextLoadWaitsForAVoterThatLags() {
    applyIn(20_000, "c");
    assertAcknowledgedWithin(1_000, load());
    CompletableFuture<?> turn = awaitVoters();

    assertFalse(simulator.runUntil(turn::isDone, 18_000));
    assertTrue(simulator.runUntil(turn::isDone, 3_000));
  }

  @Test
  void aVoterThatIsStuckHoldsLoadsUpOnlyOnce() {
    applyIn(80_000, "c");
    assertAcknowledgedWithin(1_000, load());

    assertTrue(simulator.runUntil(awaitVoters()::isDone, 61_000));
    assertTrue(simulator.runUntil(awaitVoters()::isDone, 100));
    simulator.run(20_000);
  }

  @Test
  void aVoterThatIsDownHoldsUpNoLoad() {
    kill("c");
    assertAcknowledgedWithin(1_000, load());

    assertTrue(simulator.runUntil(awaitVoters()::isDone, 1_100));
  }
}
