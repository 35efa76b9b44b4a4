package dev.hindsight.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.replica.SimulatedCluster.Rule;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Each order of events is harmless, and breaks a promise once its rule is taken out. */
class ProtocolRulesTest {
  private static void needs(Rule rule, String violation, Consumer<SimulatedCluster> events) {
    for (long seed = 0; seed < 10; seed++) {
      SimulatedCluster whole = new SimulatedCluster(seed, Rule.NONE);
      events.accept(whole);
      assertEquals(List.of(), whole.violations());

      SimulatedCluster broken = new SimulatedCluster(seed, rule);
      events.accept(broken);
      List<String> found = broken.violations();
      assertTrue(found.stream().anyMatch(line -> line.contains(violation)), found::toString);
    }
  }

  /** Nothing reaches or leaves these nodes. */
  private static void cutOff(SimulatedCluster cluster, String... nodes) {
    List<String> cut = List.of(nodes);
    cluster.simulator.lose = message -> cut.contains(message.from()) || cut.contains(message.to());
  }

  private static boolean tellsOfACommit(Simulator.Message message) {
    return message.body() instanceof ReplicaRequest.Notice
        || message.body() instanceof ReplicaRequest.Confirm;
  }

  /** A and B stage w. B loses it and catches up before w reaches the ledger. Then A dies. */
  private static void loseAStagedWrite(SimulatedCluster cluster, Runnable loss) {
    cutOff(cluster, "c", "f");
    cluster.commitDelayMillis = 400;
    cluster.write("g0", 0);
    cluster.simulator.run(100);
    loss.run();
    cluster.simulator.run(100);
    assertTrue(cluster.isServing("b"));
    cluster.wipe("a");
    cluster.simulator.run(1_000);
  }

  @Test
  void aWipedHolderDoesNotCountTowardsACommit() {
    needs(
        Rule.INCARNATION_CHECK,
        "never gets all commits",
        cluster ->
            loseAStagedWrite(
                cluster,
                () -> {
                  cluster.wipe("b");
                  cluster.start("b");
                }));
  }

  @Test
  void aRepairedHolderDoesNotCountTowardsACommit() {
    needs(
        Rule.REPAIR_AS_A_START,
        "never gets all commits",
        cluster -> loseAStagedWrite(cluster, () -> cluster.repair("b")));
  }

  @Test
  void aReplicaThatMissedAHintDoesNotAnswerWithoutThatCommit() {
    needs(
        Rule.LINKS_BETWEEN_COMMITS,
        "answered without",
        cluster -> {
          cluster.simulator.lose = ProtocolRulesTest::tellsOfACommit;
          cluster.write("g0", 0);
          cluster.simulator.run(100);
          cluster.kill("g0");
          cluster.simulator.lose = _ -> false;
          cluster.write("g1", 0);
          cluster.simulator.run(100);
          cluster.read("a");
        });
  }

  @Test
  void aCommitThatNobodyAppliedOutlivesTheFloorAndAWipe() {
    needs(
        Rule.TRUNCATION_AFTER_APPLY,
        "never gets all commits",
        cluster -> {
          cluster.simulator.lose =
              message ->
                  tellsOfACommit(message)
                      || (message.to().equals("c")
                          && message.body() instanceof ReplicaRequest.Stage);
          cluster.write("g0", 0);
          cluster.simulator.run(100);
          cluster.simulator.run(15_000);
          cluster.wipe("a");
        });
  }

  @Test
  void recoveringReplicasHandEachOtherWhatTheyHave() {
    needs(
        Rule.HANDING_OVER_WHILE_RECOVERING,
        "never gets all commits",
        cluster -> {
          cutOff(cluster, "c", "f");
          CompletableFuture<Long> first = cluster.write("g0", 0);
          cluster.simulator.run(100);
          cluster.simulator.lose =
              message ->
                  message.to().equals("b")
                      || message.to().equals("f")
                      || message.body() instanceof ReplicaRequest.Pull;
          cluster.write("g0", 0);
          cluster.simulator.run(100);
          assertTrue(first.getNow(0L) > 0);
          assertEquals(2, cluster.ledger.latest().lastCommit(0));
          cluster.wipe("a");
          List.of("a", "b", "c", "f").forEach(cluster::start);
        });
  }

  @Test
  void aSmallWriteIsSyncedByAMajorityOnlyAndASilentVoterDelaysJustOne() {
    SimulatedCluster cluster = new SimulatedCluster(1, Rule.NONE);
    List<String> asked = new ArrayList<>();
    List<String> silent = new ArrayList<>();
    cluster.simulator.lose =
        message -> {
          if (message.body() instanceof ReplicaRequest.Stage) {
            asked.add(message.to());
          }
          return silent.contains(message.to());
        };
    for (int write = 0; write < 3; write++) {
      CompletableFuture<Long> result = cluster.write("g0", 0);
      cluster.simulator.run(100);
      assertEquals(write + 1, result.resultNow());
      assertEquals(write + 1, cluster.nodes.get("c").disk.applied());
      silent.add("a");
    }

    assertEquals(List.of("a", "b", "a", "b", "c", "b", "c"), asked);
    assertEquals(List.of(), cluster.violations());
  }

  @Test
  void aWriteToADeadStoreIsNotAppliedAndNamesTheStore() {
    SimulatedCluster cluster = new SimulatedCluster(1, Rule.NONE);
    cluster.kill("x");
    cluster.kill("y");

    CompletableFuture<Long> both = cluster.write("g0", 0, 1);
    CompletableFuture<Long> other = cluster.write("g0", 0);
    cluster.simulator.run(5_000);

    HindsightException failure = HindsightException.of(both.exceptionNow());
    assertEquals(ErrorCode.WRITE_NOT_APPLIED, failure.code());
    assertTrue(failure.getMessage().contains("store s1"), failure.getMessage());
    assertEquals(1, other.resultNow());
    assertEquals(List.of(), cluster.violations());
  }

  @Test
  void aDeadStoreIsRefusedAtOnceWhenTooManyWritesWaitAndOthersGoOn() {
    SimulatedCluster cluster = new SimulatedCluster(1, Rule.NONE);
    cluster.write("g0", 0);
    cluster.simulator.run(100);
    cutOff(cluster, "x", "y");

    CompletableFuture<Long> last = cluster.write("g0", 1);
    for (int i = 0; i < 5_000 && !last.isDone(); i++) {
      last = cluster.write("g0", 1);
    }
    CompletableFuture<Long> other = cluster.write("g0", 0);
    cluster.simulator.run(100);

    assertEquals(ErrorCode.OVERLOADED, HindsightException.of(last.exceptionNow()).code());
    assertEquals(2, other.resultNow());
  }

  @Test
  void anOutcomeIsUnknownOnlyWhileTheLedgerIsSilent() {
    SimulatedCluster cluster = new SimulatedCluster(1, Rule.NONE);
    cluster.write("g0", 0);
    cluster.simulator.run(100);

    cluster.simulator.lose = message -> message.from().equals(SimulatedCluster.LEDGER);
    CompletableFuture<Long> settled = cluster.write("g0", 0);
    cluster.simulator.run(200);
    cluster.simulator.lose = _ -> false;
    cluster.simulator.run(600);
    cluster.simulator.lose = message -> message.from().equals(SimulatedCluster.LEDGER);
    CompletableFuture<Long> unknown = cluster.write("g0", 0);
    cluster.simulator.run(3_000);

    assertEquals(2, settled.resultNow());
    assertEquals(
        ErrorCode.WRITE_OUTCOME_UNKNOWN, HindsightException.of(unknown.exceptionNow()).code());
    assertEquals(List.of(), cluster.violations());
  }

  @Test
  void theBatchOfADeadGatewayIsDroppedOnceTheFloorPassesIt() {
    SimulatedCluster cluster = new SimulatedCluster(1, Rule.NONE);
    cluster.simulator.lose = message -> message.body() instanceof Command.Commit;
    cluster.write("g0", 0);
    cluster.simulator.run(100);
    cluster.kill("g0");
    cluster.simulator.lose = _ -> false;
    cluster.simulator.run(15_000);
    cluster.nodes.get("a").disk.compact();
    assertEquals(1, cluster.nodes.get("a").platter.log().size(), "it could still commit");

    cluster.write("g1", 1);
    cluster.simulator.run(15_000);
    cluster.nodes.get("a").disk.compact();

    assertEquals(List.of(), cluster.nodes.get("a").platter.log());
  }

  @Test
  void aVoterThatALateStartHasOustedFindsOutFromTheFirstRefusedWrite() {
    SimulatedCluster cluster = new SimulatedCluster(1, Rule.NONE);
    for (String voter : SimulatedCluster.VOTERS.getFirst()) {
      cluster.ledger.submit(new Command.Incarnate(0, voter, 7));
    }

    CompletableFuture<Long> write = cluster.write("g0", 0);
    cluster.simulator.run(600);

    assertEquals(1, write.getNow(-1L));
  }

  @Test
  void aWriteIsAcknowledgedOnlyOnceAMajorityOfEachShardHasSyncedItsCommit() {
    SimulatedCluster cluster = new SimulatedCluster(1, Rule.NONE);
    CompletableFuture<List<Long>> knowing =
        cluster
            .write("g0", 0, 1)
            .thenApply(
                version ->
                    List.of(
                        cluster.votersWithOnDisk(0, version),
                        cluster.votersWithOnDisk(1, version)));
    cluster.simulator.run(100);
    assertEquals(List.of(2L, 2L), knowing.resultNow());
  }

  @Test
  void soIsTheRepeatOfAWriteWhoseGatewayDiedAtItsCommit() {
    SimulatedCluster cluster = new SimulatedCluster(1, Rule.NONE);
    cluster.simulator.lose =
        message -> message.from().equals("g0") && cluster.ledger.latest().version() > 0;
    cluster.write("g0", "key", 0);
    cluster.simulator.run(100);
    cluster.kill("g0");
    assertEquals(0, cluster.votersWithOnDisk(0, 1));

    CompletableFuture<Long> knowing =
        cluster.write("g1", "key", 1).thenApply(version -> cluster.votersWithOnDisk(0, version));
    cluster.simulator.run(200);
    assertEquals(2, knowing.resultNow());
  }

  @Test
  void aStoreThatDiesAtTheCommitLeavesTheOutcomeUnknown() {
    SimulatedCluster cluster = new SimulatedCluster(1, Rule.NONE);
    cluster.simulator.lose =
        message -> message.body() instanceof ReplicaRequest.Confirm && !message.to().equals("a");
    CompletableFuture<Long> write = cluster.write("g0", 0);
    cluster.simulator.run(10_000);
    assertEquals(
        ErrorCode.WRITE_OUTCOME_UNKNOWN, HindsightException.of(write.exceptionNow()).code());
  }

  @Test
  void writesThatOverlapShareTheirSyncs() {
    SimulatedCluster cluster = new SimulatedCluster(1, Rule.NONE);
    List<CompletableFuture<Long>> writes = new ArrayList<>();
    for (int write = 0; write < 1_000; write++) {
      writes.add(cluster.write("g0", 0));
      cluster.simulator.run(cluster.simulator.random.nextInt(12));
    }
    assertEquals(List.of(), cluster.violations());
    assertTrue(writes.stream().allMatch(write -> write.resultNow() > 0));
    assertTrue(cluster.nodes.get("a").disk.syncs < writes.size() / 2);
  }
}
