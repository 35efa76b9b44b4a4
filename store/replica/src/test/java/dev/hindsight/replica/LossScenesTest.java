package dev.hindsight.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.ledger.Eras;
import dev.hindsight.replica.AimedLosses.Aim;
import dev.hindsight.replica.LedgerRebuild.Absent;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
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

  private void putBack(LosableLedger.Disks disks, boolean overridden) {
    putBack(disks);
    if (overridden) {
      storm.ledger.override(List.of());
    }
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
  void theSameCopyPutBackTwiceDoesNotSkipToTheSameVersions(boolean overridden) {
    LosableLedger.Disks old = storm.ledger.copy();
    storm.nodes.get("a0").kill();
    putBack(old, overridden);
    // No dossier learns of the new era.
    simulator.lose =
        message ->
            (message.body() instanceof ReplicaRequest.Testify)
                || (List.of("c1", "c2").contains(message.to()) && isOfACommit(message));
    simulator.run(1_000);
    write(2);
    assertTrue(storm.lender("c0", 2).applied() > Eras.GAP);
    storm.nodes.get("c0").kill();
    putBack(old, overridden);
    simulator.run(1_000);
    write(2);
    assertPromisesHold();
  }

  private static boolean isOfACommit(Simulator.Message message) {
    return message.body() instanceof ReplicaRequest.Notice
        || message.body() instanceof ReplicaRequest.Confirm
        || message.body().equals(Simulator.REPLY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aColdStartSkipsVersionsOnlyIfAReplicaIsAbsent(boolean absent) {
    write(2);
    if (absent) {
      storm.nodes.get("c0").kill();
    }
    storm.ledger.putBack(storm.ledger.copy());
    simulator.run(1_000);
    assertEquals(absent ? Eras.GAP + 2 : 2, storm.ledger.catalog().version());
    write(2);
    assertEquals(2, storm.record.acknowledged());
    assertPromisesHold();
    assertFalse(storm.counts.containsKey("rebuilds"));
  }

  @Test
  void aGatewayThatKnowsMoreStopsALedgerThatHasSkipped() {
    LosableLedger.Disks old = storm.ledger.copy();
    storm.deafen(LAST_STORE::contains);
    write(2);
    storm.gateways[1].ledger().snapshot();
    simulator.run(100);
    simulator.host("g0").dead = true;
    storm.nodes.get("c0").kill();
    storm.ledger.putBack(old);
    simulator.lose = _ -> false;
    simulator.run(1_000);
    assertTrue(storm.ledger.isReady() && storm.ledger.catalog().version() > Eras.GAP);
    storm.gateways[1].ledger().snapshot();
    simulator.run(100);
    assertFalse(storm.ledger.isReady());
  }

  @Test
  void aCommitThatAPausedGatewayAnnouncesAfterTheRollCallIsNotApplied() {
    LosableLedger.Disks old = storm.ledger.copy();
    storm.record.write(simulator.random, IntStream.of(2), storm.gateways[0].committer());
    while (storm.ledger.catalog().version() == 0) {
      simulator.run(1);
    }
    pause(simulator.host("g0"), 1_000);
    storm.ledger.putBack(old);
    simulator.run(1_100);
    assertTrue(storm.ledger.isReady());
    LAST_STORE.forEach(name -> assertEquals(0, storm.lender(name, 2).applied()));
    assertEquals(0, storm.record.acknowledged());
    assertPromisesHold();
  }

  @Test
  void aCommitInAnAnswerOfTheOldLedgerIsNotAppliedAfterTheRollCall() {
    LosableLedger.Disks old = storm.ledger.copy();
    storm.deafen(LAST_STORE::contains);
    write(2);
    storm.startGateways();
    simulator.lose = _ -> false;
    // A reader makes the replica ask the ledger, whose answer then waits a second for its turn.
    SimulatedNode.Folder slow = storm.nodes.get("c0").folders.get(2);
    slow.replica.awaitApplied(1);
    pause(slow.host, 1_000);
    simulator.run(10);
    putBack(old);
    simulator.run(1_100);
    assertEquals(0, storm.lender("c0", 2).applied());
    assertPromisesHold();
  }

  private static void pause(Simulator.Host host, long millis) {
    host.pausedUntil = host.nowMillis() + millis;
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
  void aShardOutlivesItIfThatWriteWasNotStaged() {
    loseThatReplica(false);
  }

  private void loseThatReplica(boolean staged) {
    rebuildOnOneReplicasWord(staged);
    storm.startEmpty("c0");
    assertPromisesHold();
  }

  /** Only c0 hears that a write has committed, and dies with the ledger. */
  private void loseAWriteWithItsOnlyWitness(int... stores) {
    storm.deafen(name -> LossStorm.NODES.contains(name) && !name.equals("c0"));
    write(stores);
    simulator.run(1_500);
    storm.nodes.get("c0").kill();
    putBack(null);
  }

  private void rebuildWithout(String node) {
    storm.rebuild(new Absent(Set.of(node), Set.of()), storm.firstLayout);
    simulator.run(1_000);
  }

  private void waive(int store) {
    LossStorm.nodesOf(store).forEach(name -> storm.nodes.get(name).kill());
    storm.rebuild(new Absent(Set.of(), Set.of("s" + store)), storm.firstLayout);
    simulator.run(1_000);
  }

  private void start(int store) {
    LossStorm.nodesOf(store).forEach(name -> storm.nodes.get(name).start());
  }

  private void repeatTheWrites() {
    for (int left = 10; left > 0; left--) {
      storm.record.repeat(simulator.random, storm.gateways[0].committer());
    }
    simulator.run(1_000);
  }

  private void assertPromisesHoldAfterRepeats() {
    storm.heal();
    repeatTheWrites();
    assertPromisesHold();
  }

  @Test
  void aWriteThatARebuildDroppedDoesNotComeBackInOneOfItsStores() {
    loseAWriteWithItsOnlyWitness(1, 2);
    rebuildWithout("c0");
    write(1);
    putBack(null);
    assertPromisesHold();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneThatAnOldLedgerWentOnWithout(boolean overridden) {
    write(0);
    simulator.run(2_000);
    LosableLedger.Disks old = storm.ledger.copy();
    loseAWriteWithItsOnlyWitness(1, 2);
    putBack(old);
    if (overridden) {
      storm.ledger.override(List.of());
    }
    simulator.run(20_000);
    assertTrue(storm.ledger.isReady());
    write(1);
    assertPromisesHoldAfterRepeats();
  }

  @Test
  void norDoesItsKey() {
    loseAWriteWithItsOnlyWitness(2);
    rebuildWithout("c0");
    write(2);
    simulator.run(11_000);
    putBack(null);
    assertPromisesHoldAfterRepeats();
  }

  @Test
  void norDoesALogThatMissedThatRebuildBringItBack() {
    storm.deafen(LossStorm.NODES::contains);
    write(1, 2);
    LosableLedger.Disks old = storm.ledger.copy();
    putBack(null);
    storm.rebuild(Absent.NONE, storm.firstLayout);
    simulator.run(1_000);
    write(1);
    putBack(old);
    assertPromisesHoldAfterRepeats();
  }

  @Test
  void aWriteThatOnlyTheSurvivingLogStillProvesIsFinishedInAWaivedStore() {
    loseAWriteWithItsOnlyWitness(1, 2);
    storm.nodes.get("c0").start();
    simulator.lose = message -> message.to().equals(SimulatedClient.LEDGER);
    waive(1);
    storm.nodes.get("c0").kill();
    start(1);
    rebuildWithout("c0");
    assertPromisesHold();
  }

  @Test
  void theProofOfAWaivedStoresWriteGoesWhereItsKeyGoes() {
    List<String> witnesses = LossStorm.nodesOf(1);
    storm.deafen(name -> LossStorm.NODES.contains(name) && !witnesses.contains(name));
    write(0);
    simulator.lose =
        message -> LossStorm.NODES.contains(message.to()) && !witnesses.contains(message.to());
    simulator.run(11_000);
    putBack(null);
    waive(0);
    putBack(null);
    start(0);
    waive(1);
    write(0);
    assertPromisesHoldAfterRepeats();
  }

  @Test
  void aShardOutlivesTheOnlyReplicaWithItsFirstCommitSinceASkip() {
    write(0);
    putBack(null);
    storm.rebuild(Absent.NONE, storm.firstLayout);
    simulator.run(2_000);
    loseAWriteWithItsOnlyWitness(2);
    waive(2);
    simulator.lose = message -> message.to().equals("c0") && LAST_STORE.contains(message.from());
    start(2);
    simulator.run(1_000);
    storm.rebuild(Absent.NONE, storm.firstLayout);
    simulator.run(11_000);
    storm.startEmpty("c0");
    assertPromisesHold();
  }

  @Test
  void aHoldOutlivesAWaiverOfItsOwnStore() {
    storm.deafen(Set.of("b1", "b2", "c0", "c1", "c2")::contains);
    write(1, 2);
    simulator.run(1_500);
    putBack(null);
    waive(1);
    for (int left = 8; left > 0; left--) {
      write(2);
    }
    putBack(null);
    start(1);
    waive(2);
    assertPromisesHold();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aHeldWriteOutlivesTheReplacementOfItsDisksOneByOne() {
    storm.deafen(LAST_STORE::contains);
    write(0, 2);
    putBack(null);
    waive(0);
    for (String node : LAST_STORE) {
      storm.startEmpty(node);
      simulator.run(5_000);
    }
    assertPromisesHold();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aKeyIsDroppedWithItsWriteThoughTwoRebuildsShareNoStore() {
    storm.deafen(LAST_STORE::contains);
    write(2);
    simulator.lose = message -> LAST_STORE.contains(message.to());
    simulator.run(11_000);
    putBack(null);
    for (List<Integer> waived : List.of(List.of(0, 1), List.of(2), List.of(2))) {
      waived.forEach(
          store -> LossStorm.nodesOf(store).forEach(name -> storm.nodes.get(name).kill()));
      Set<String> names = waived.stream().map(store -> "s" + store).collect(Collectors.toSet());
      storm.rebuild(new Absent(Set.of(), names), storm.firstLayout);
      simulator.run(2_000);
      write(2);
      putBack(null);
      waived.forEach(this::start);
    }
    assertPromisesHoldAfterRepeats();
  }

  @Test
  void theOnlyReplicaThatHasACommitKeepsItsLog() {
    simulator.run(2_000);
    storm.deafen(List.of("c1", "c2")::contains);
    write(2);
    storm.tidy("c0");
    simulator.run(2_000);
    putBack(null);
    simulator.lose = message -> message.to().equals("c0") && LAST_STORE.contains(message.from());
    storm.rebuild(Absent.NONE, storm.firstLayout);
    simulator.run(11_000);
    storm.startEmpty("c0");
    assertPromisesHold();
  }

  @Test
  void aShardOutlivesTheOnlyReplicaThatAppliedARenumberedCommit() {
    storm.deafen(LAST_STORE::contains);
    write(1, 2);
    putBack(null);
    simulator.lose =
        message ->
            List.of("c1", "c2").contains(message.from())
                && !message.to().equals("operator")
                && !message.body().equals(Simulator.REPLY);
    rebuildWithout("a0");
    storm.ledger.putBack(null);
    storm.rebuild(Absent.NONE, storm.firstLayout);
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
