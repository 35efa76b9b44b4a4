package dev.hindsight.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.replica.AimedLosses.Aim;
import dev.hindsight.replica.LedgerRebuild.Absent;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Losses that a {@link LossStorm} meets once in a thousand seeds, played step by step. */
class LossScenesTest {
  private static final List<String> LAST_STORE = LossStorm.nodesOf(2);

  private final LossStorm storm = new LossStorm(0, LossStorm.Rule.NONE, Aim.NOTHING);
  private final Simulator simulator = storm.simulator;

  LossScenesTest() {
    simulator.slowShare = 0;
  }

  private void write(int... stores) {
    storm.record.write(simulator.random, IntStream.of(stores), storm.gateways[0].committer());
    simulator.run(100);
  }

  /** The gateways die with it. */
  private void putBack(LosableLedger.Disks disks) {
    storm.startGateways();
    storm.ledger.putBack(disks);
    simulator.lose = _ -> false;
  }

  private void assertPromisesHold() {
    storm.heal();
    storm.check();
    assertEquals(List.of(), storm.broken);
  }

  @Test
  void aCommitThatReplicasHaveOnlyHeardOfStopsAnOldLedger() {
    LosableLedger.Disks old = storm.ledger.copy();
    storm.deafen(LAST_STORE::contains);
    write(2);
    write(2);
    simulator.lose =
        message ->
            LAST_STORE.contains(message.to())
                && !(message.body() instanceof ReplicaRequest.Stage)
                && !(message.body() instanceof ReplicaRequest.Notice notice
                    && notice.link().version() == 3);
    write(2);
    assertEquals(3, storm.ledger.catalog().version());
    putBack(old);
    simulator.run(1_000);
    assertFalse(storm.ledger.isReady());
    assertPromisesHold();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aReplicaThatMissedTheRollCallKeepsNoCommitWhoseVersionIsGivenAgain() {
    LosableLedger.Disks old = storm.ledger.copy();
    storm.deafen(List.of("c1", "c2")::contains);
    write(2);
    write(2);
    storm.nodes.get("c0").kill();
    putBack(old);
    simulator.run(1_000);
    write(2);
    assertPromisesHold();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theHalvesOfASplitInheritTheCommitsThatARebuildHasRenumbered(boolean writtenBefore) {
    if (writtenBefore) {
      write(2);
    }
    loseTheLedgerAfterASplit();
    storm.rebuild(new Absent(Set.of("a0"), Set.of()), storm.firstLayout);
    simulator.run(12_000);
    assertTrue(storm.ledger.isReady());
    assertPromisesHold();
  }

  @Test
  void theyDoSoIfTheNextRebuildGoesBackToTheFirstVersions() {
    write(2);
    loseTheLedgerAfterASplit();
    simulator.lose =
        message -> LAST_STORE.contains(message.to()) && message.body().equals(Simulator.REPLY);
    storm.rebuild(new Absent(Set.of("a0"), Set.of()), storm.firstLayout);
    simulator.run(500);
    storm.ledger.putBack(null);
    assertPromisesHold();
  }

  /** The last store has only staged its last writes. */
  private void loseTheLedgerAfterASplit() {
    storm.deafen(LAST_STORE::contains);
    for (int left = 12; left > 0; left--) {
      write(1, 2);
    }
    storm.gateways[0].ledger().amend(new LayoutChange.SplitShard(2));
    simulator.run(500);
    assertEquals(2, storm.ledger.catalog().layout().shardsOf(2).size());
    putBack(null);
  }

  /** A rebuild takes a commit on the word of c0, from which the others cannot fetch it. */
  private void rebuildOnOneReplicasWord(boolean staged) {
    if (staged) {
      storm.deafen(List.of("c1", "c2")::contains);
    } else {
      // A gateway whose writes overlap skips the staging.
      for (int left = 10; left > 0; left--) {
        storm.record.write(simulator.random, IntStream.of(2), storm.gateways[0].committer());
        write(2);
      }
      simulator.lose = message -> List.of("c1", "c2").contains(message.to());
    }
    long before = storm.ledger.catalog().version();
    write(2);
    assertEquals(before + 1, storm.ledger.catalog().version());
    putBack(null);
    simulator.lose = message -> message.to().equals("c0") && LAST_STORE.contains(message.from());
    storm.rebuild(Absent.NONE, storm.firstLayout);
    simulator.run(11_000);
  }

  @Test
  void aKeyIsDroppedWithAWriteThatOnlyALeftOutReplicaHad() {
    loseThatReplicaAndTheLedger(true);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aKeyIsDroppedWithSuchAWriteThatWasNotStaged() {
    loseThatReplicaAndTheLedger(false);
  }

  private void loseThatReplicaAndTheLedger(boolean staged) {
    rebuildOnOneReplicasWord(staged);
    storm.nodes.get("c0").kill();
    putBack(null);
    storm.rebuild(new Absent(Set.of("c0"), Set.of()), storm.firstLayout);
    simulator.run(2_000);
    // Each repeats one of the last twenty writes.
    for (int left = staged ? 1 : 100; left > 0; left--) {
      storm.record.repeat(simulator.random, storm.gateways[0].committer());
    }
    assertPromisesHold();
  }

  @Test
  void aShardOutlivesTheOnlyReplicaThatShowedARebuildItsLastCommit() {
    loseThatReplica(true);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aShardOutlivesItIfThatWriteWasNotStaged() {
    loseThatReplica(false);
  }

  private void loseThatReplica(boolean staged) {
    rebuildOnOneReplicasWord(staged);
    storm.startEmpty("c0");
    assertPromisesHold();
  }

  @Test
  void aKeyThatOnlyAWaivedStoresDossiersHaveComesBack() {
    simulator.lose =
        message -> LossStorm.NODES.contains(message.to()) && !LAST_STORE.contains(message.to());
    write(2);
    for (int left = 4; left > 0; left--) {
      simulator.run(2_000);
      LAST_STORE.forEach(storm::tidy);
    }
    LAST_STORE.forEach(name -> storm.nodes.get(name).kill());
    putBack(null);
    storm.rebuild(new Absent(Set.of(), Set.of("s2")), storm.firstLayout);
    simulator.run(11_000);
    storm.heal();
    storm.record.repeat(simulator.random, storm.gateways[0].committer());
    assertPromisesHold();
  }
}
