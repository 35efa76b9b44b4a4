package dev.hindsight.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.SimulatedCluster.Route;
import dev.hindsight.replica.SimulatedCluster.Rule;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Orders of events around writes that commit before any replica has them. */
class UnstagedWritesTest {
  /** A cluster in which gateway g0 has just been busy with both shards. */
  private static SimulatedCluster busy(Rule without, Route route) {
    SimulatedCluster cluster = new SimulatedCluster(1, without, route);
    for (int tenth = 0; tenth < 10; tenth++) {
      cluster.write("g0", 0, 1);
      cluster.write("g0", 0, 1);
      cluster.simulator.run(100);
    }
    return cluster;
  }

  /** Who sends which requests to replicas for one more write to shard 0. */
  private static List<String> requestsOfAWrite(SimulatedCluster cluster) {
    List<String> sent = new ArrayList<>();
    cluster.simulator.lose =
        message -> {
          if (message.body() instanceof ReplicaRequest request) {
            sent.add(message.from() + " " + request.getClass().getSimpleName());
          }
          return false;
        };
    CompletableFuture<Long> knowing =
        cluster.write("g0", 0).thenApply(version -> cluster.votersWithOnDisk(0, version));
    cluster.simulator.run(100);
    assertEquals(2, knowing.resultNow());
    return sent.stream().distinct().toList();
  }

  @Test
  void aBusyGatewayStagesNothingAndStillWaitsForAMajorityToSync() {
    assertEquals(
        List.of("g0 Notice", "g0 Confirm"), requestsOfAWrite(busy(Rule.NONE, Route.FROM_GATEWAY)));
  }

  @Test
  void itSendsReplicasNothingWhereTheLeaderDelivers() {
    assertEquals(
        List.of("ledger Notice", "ledger Confirm"),
        requestsOfAWrite(busy(Rule.NONE, Route.FROM_LEADER)));
  }

  @Test
  void afterAPauseItStagesAgain() {
    SimulatedCluster cluster = busy(Rule.NONE, Route.FROM_LEADER);
    cluster.simulator.run(600);
    assertEquals(List.of("g0 Stage", "g0 Notice", "g0 Confirm"), requestsOfAWrite(cluster));
  }

  @Test
  void theGatewayDeliversWhatTheLeaderCannot() {
    SimulatedCluster cluster = busy(Rule.NONE, Route.FROM_LEADER);
    cluster.simulator.lose =
        message ->
            message.from().equals(SimulatedCluster.LEDGER)
                && message.body() instanceof ReplicaRequest
                && SimulatedCluster.shardOf(message.to()) == 1;
    CompletableFuture<Long> knowing =
        cluster.write("g0", 0, 1).thenApply(version -> cluster.votersWithOnDisk(1, version));
    cluster.simulator.run(300);
    assertEquals(2, knowing.resultNow());
  }

  private static List<String> violationsOfAWriteThatNoReplicaHeardOf(Rule without) {
    SimulatedCluster cluster = busy(without, Route.FROM_GATEWAY);
    long before = cluster.unstagedCommits;
    cluster.simulator.lose = message -> message.body() instanceof ReplicaRequest;
    cluster.write("g0", 0, 1);
    cluster.simulator.run(100);
    assertEquals(before + 1, cluster.unstagedCommits);
    cluster.kill("g0");
    SimulatedCluster.NODES.forEach(cluster::kill);
    cluster.wipe("a");
    cluster.simulator.run(15_000);
    SimulatedCluster.NODES.forEach(cluster::start);
    return cluster.violations();
  }

  @Test
  void theLedgerKeepsTheDataUntilAMajorityHasAppliedIt() {
    assertEquals(List.of(), violationsOfAWriteThatNoReplicaHeardOf(Rule.NONE));
    assertTrue(
        violationsOfAWriteThatNoReplicaHeardOf(Rule.TRUNCATION_AFTER_APPLY)
            .contains("b never gets all commits"));
  }

  @Test
  void aShardThatDiesLeavesHalfASecondOfWritesUnknownAndGetsThemWhenItIsBack() {
    for (Route route : List.of(Route.FROM_GATEWAY, Route.FROM_LEADER)) {
      SimulatedCluster cluster = busy(Rule.NONE, route);
      SimulatedCluster.VOTERS.get(1).forEach(cluster::kill);
      List<CompletableFuture<Long>> both = new ArrayList<>();
      List<CompletableFuture<Long>> living = new ArrayList<>();
      for (int tenth = 0; tenth < 20; tenth++) {
        both.add(cluster.write("g0", 0, 1));
        living.add(cluster.write("g0", 0));
        cluster.simulator.run(100);
      }
      cluster.simulator.run(5_000);

      assertTrue(living.stream().allMatch(write -> write.resultNow() > 0));
      for (int tenth = 0; tenth < both.size(); tenth++) {
        HindsightException failure = HindsightException.of(both.get(tenth).exceptionNow());
        assertEquals(
            tenth < 5 ? ErrorCode.WRITE_OUTCOME_UNKNOWN : ErrorCode.WRITE_NOT_APPLIED,
            failure.code());
        assertTrue(failure.getMessage().contains("shard 1"), failure.getMessage());
        assertTrue(failure.getMessage().contains("store s0"), failure.getMessage());
      }
      SimulatedCluster.VOTERS.get(1).forEach(cluster::start);
      assertEquals(List.of(), cluster.violations());
    }
  }
}
