package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.keeper.AppendRequest;
import dev.hindsight.ledger.keeper.AppendResponse;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.log.Proposal;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders of events around one write, each of which breaks a promise without some rule. */
class ProtocolRulesTest extends Scene {
  ProtocolRulesTest() {
    begin(new Plan(Plan.of("abc xyz").layout(), 3, true, true));
  }

  private long votersWithOnDisk(String voters, int shard) {
    return Plan.letters(voters).stream()
        .filter(node -> cluster.node(node).disk().lastCommit(shard) == catalog().lastCommit(shard))
        .count();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWipedOrRepairedHolderDoesNotCountTowardsACommit(boolean wiped) {
    simulator.lose =
        message -> message.body() instanceof ReplicaRequest.Stage && isTo("c", message);
    simulator.holdMillis =
        message ->
            message.from().equals(STAGING) && message.body() == LedgerRequest.SUBMIT ? 1_500 : 0;
    Request request = attempt(STAGING, "A");
    if (wiped) {
      wipe("b");
    } else {
      cluster.node("b").repair(0);
    }
    await(() -> cluster.operator.isCaughtUp("b"));
    assertFalse(isExecuted(request));
    wipe("a");
  }

  @Test
  void aReplicaThatMissedADeliveryDoesNotAnswerWithoutThatCommit() {
    deafen("abc");
    write("A");
    simulator.mendNetwork();
    write("A");

    assertTrue(answers(GATEWAY, 0, "a"));
  }

  @Test
  void aCommitThatNobodyAppliedOutlivesTheFloorAndAWipe() {
    simulator.lose =
        message ->
            isTo("abc", message)
                && (tellsOfACommit(message)
                    || (isTo("c", message) && message.body() instanceof ReplicaRequest.Stage));
    assertTrue(isExecuted(attempt(STAGING, "A")));
    simulator.run(100_000);
    wipe("a");
  }

  @Test
  void theLedgerKeepsAnUnstagedWriteUntilAMajorityHasAppliedIt() {
    deafen("abcxyz");
    write("AB");
    kill("abcxyz");
    simulator.run(100_000);
    wipe("a");
  }

  @Test
  void recoveringReplicasHandEachOtherWhatTheyHave() {
    cutOff("c");
    write(STAGING, "A");
    simulator.lose = message -> isTo("b", message) || tellsOfACommit(message);
    Request second = send(STAGING, "A");
    await(() -> isExecuted(second));
    wipe("a");
    cutPower();
  }

  /** Gives the leader first, and last the member that has missed a write. */
  private List<String> writeWithoutOneMember() {
    String leader = cluster.leader().orElseThrow();
    List<String> members =
        cluster.members.stream()
            .sorted(Comparator.comparing(name -> !name.equals(leader)))
            .toList();
    cutOff(members.getLast());
    write("A");
    start(GATEWAY);
    return members;
  }

  @Test
  void aMemberThatWasPutBackMakesNoMajorityWithOneThatLags() {
    Map<String, SimulatedRaft.Disk> old = cluster.copyOfLedger();
    List<String> members = writeWithoutOneMember();
    cluster.putBack(Map.of(members.getFirst(), old.get(members.getFirst())));
    cutOff(members.get(1));
    simulator.run(20_000);

    assertFalse(answers(GATEWAY, 0, "a"));
  }

  @Test
  void aMemberThatHasJustStartedAnswersNoReader() {
    List<String> members = writeWithoutOneMember();
    start(members.get(1));
    simulator.lose =
        message ->
            message.body() == LedgerRequest.RAFT_APPEND
                || message.body() == LedgerRequest.RAFT_VOTE
                || message.body() == LedgerRequest.LEARN
                || (message.body() == LedgerRequest.READ && isTo(members.getFirst(), message));
    simulator.run(200);

    assertFalse(answers(GATEWAY, 0, "a"));
  }

  @Test
  void aWriteIsAcknowledgedOnlyOnceMostMembersKnowItsVersion() {
    Request request = send(GATEWAY, "A");
    String leader = cluster.leader().orElseThrow();
    simulator.lose =
        message ->
            isExecuted(request)
                && (message.body() == LedgerRequest.RAFT_APPEND
                    || message.body() == LedgerRequest.LEARN
                    || (message.body() == LedgerRequest.READ && isTo(leader, message)));
    simulator.run(100);

    assertTrue(answers(OPERATOR, 0, "a"));
  }

  @ParameterizedTest
  @ValueSource(strings = {GATEWAY, STAGING})
  void aWriteToADeadStoreIsNotAppliedAndNamesTheStore(String gateway) {
    kill("xy");
    simulator.run(500);
    Request both = send(gateway, "AB");
    write(gateway, "A");

    assertEquals(ErrorCode.WRITE_NOT_APPLIED, answered(both).failure().code());
    assertContains("store B", both.failure().getMessage());
  }

  @Test
  void aDeadStoreIsRefusedAtOnceWhenTooManyWritesWaitAndOthersGoOn() {
    write(STAGING, "A");
    cutOff("xy");
    Request last =
        Stream.generate(() -> send(STAGING, "B"))
            .limit(20_000)
            .filter(Request::isRefused)
            .findFirst()
            .orElseThrow();

    assertEquals(ErrorCode.OVERLOADED, last.failure().code());
    write(STAGING, "A");
    start(STAGING);
  }

  @Test
  void anOutcomeIsUnknownOnlyWhileTheLedgerIsSilent() {
    Predicate<Message> answer =
        message ->
            message.isReply() && isTo(GATEWAY, message) && message.body() != LedgerRequest.READ;
    simulator.lose = answer;
    Request settled = attempt(GATEWAY, "A");
    simulator.mendNetwork();
    assertTrue(answered(settled).isAcknowledged());

    simulator.lose = answer;
    assertEquals(ErrorCode.WRITE_OUTCOME_UNKNOWN, answered(send(GATEWAY, "A")).failure().code());
  }

  @Test
  void aRefusalOfItsSecondCopySaysNothingOfAWrite() {
    simulator.lose =
        message ->
            message.isReply() && isTo(GATEWAY, message) && message.body() == LedgerRequest.SUBMIT;
    Request request =
        cluster.clients.write(
            GATEWAY, cluster.layout().shardsOf(1), write -> write.withIdempotencyKey(""));
    await(() -> isExecuted(request));
    simulator.run(100);
    kill("xyz");
    simulator.mendNetwork();

    assertFalse(answered(request).isRefused());
  }

  @Test
  void theBatchOfADeadGatewayIsDroppedOnceItsStoreHoldsAFloorAboveIt() {
    simulator.lose =
        message -> message.from().equals(STAGING) && message.body() == LedgerRequest.SUBMIT;
    attempt(STAGING, "A");
    kill(STAGING);
    simulator.run(100_000);
    assertEquals(1, cluster.node("a").stagedBatches(0), "it could still commit");

    starve("abc");
    write("B");
    simulator.run(100_000);
    assertEquals(
        1, cluster.node("a").stagedBatches(0), "a forced start could still lower the floor");

    simulator.mendNetwork();
    simulator.run(20_000);
    assertEquals(0, cluster.node("a").stagedBatches(0));
  }

  @Test
  void aVoterThatALateStartHasOustedFindsOutFromTheFirstRefusedWrite() {
    Plan.letters("abc")
        .forEach(
            voter ->
                cluster.await(
                    cluster.gateway(OPERATOR).ledger().submit(new Command.Incarnate(0, voter, 7))));

    write(STAGING, "A");
  }

  @Test
  void aStagedWriteIsAcknowledgedOnlyOnceAMajorityOfEachShardHasSyncedItsCommit() {
    write(STAGING, "AB");

    assertTrue(votersWithOnDisk("abc", 0) >= 2 && votersWithOnDisk("xyz", 1) >= 2);
  }

  @Test
  void soIsTheRepeatOfAWriteWhoseGatewayDiedAtItsCommit() {
    deafen("abc");
    Request request = attempt(STAGING, "A");
    kill(STAGING);
    simulator.mendNetwork();
    assertEquals(0, votersWithOnDisk("abc", 0));

    assertEquals(catalog().version(), repeat(request));
    assertTrue(votersWithOnDisk("abc", 0) >= 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {GATEWAY, STAGING})
  void aStoreThatDiesAtTheCommitLeavesTheOutcomeUnknownAndGetsTheWriteWhenItIsBack(String gateway) {
    starve("xyz");
    Request request = attempt(gateway, "AB");
    kill("xyz");

    assertTrue(isExecuted(request));
    assertEquals(ErrorCode.WRITE_OUTCOME_UNKNOWN, answered(request).failure().code());
    assertContains("store B", request.failure().getMessage());
  }

  @Test
  void aSmallWriteCostsItsGatewayNoCallToAReplicaAndASilentVoterNoTime() {
    List<Message> calls = new ArrayList<>();
    simulator.lose =
        message ->
            (message.body() instanceof ReplicaRequest && calls.add(message)) || isTo("a", message);
    long began = simulator.nowMillis();
    write("AB");

    assertEquals(List.of(), calls);
    assertTrue(simulator.nowMillis() - began < 50);
  }

  @Test
  void theGatewayConfirmsWhatTheLeaderCannotDeliver() {
    simulator.lose = message -> message.body() == LedgerRequest.DELIVER;
    write(STAGING, "AB");
    simulator.holdMillis = message -> shipsTo("xyz", message) ? 300 : 0;
    write("AB");

    assertTrue(votersWithOnDisk("xyz", 1) >= 2);
  }

  @Test
  void writesThatOverlapShareTheirEntries() {
    long before = cluster.chronicle.newest().outline().last().index();
    for (int tick = 0; tick < 100; tick++) {
      IntStream.range(0, 4).forEach(_ -> send(GATEWAY, "A"));
      simulator.run(1);
    }
    simulator.run(200);

    assertTrue(cluster.clients.requests.stream().allMatch(Request::isAcknowledged));
    assertTrue(cluster.chronicle.newest().outline().last().index() - before < 40);
  }

  /** The leader goes by the keeper's last answer, and its disk may have been put back since. */
  @Test
  void aKeeperTakesNoEntryThatFollowsAnotherTermsAtItsLastIndex() {
    simulator.lose = message -> shipsTo("a", message) && message.touches(cluster.members);
    write("A");
    Position last = lastAfter(AppendRequest.Append.NOTHING);
    Position other = new Position(last.era(), last.index(), last.term() + 1);
    Entry next =
        new Entry(
            new Position(other.era(), other.index() + 1, other.term()),
            new Proposal(1, 0, 0, 0, false, new byte[0]));

    assertEquals(last, lastAfter(new AppendRequest.Append(other, List.of(next))));
  }

  private Position lastAfter(AppendRequest.Step step) {
    AppendRequest append =
        new AppendRequest(
            "1",
            catalog().timeline().era(),
            Ancestry.FIRST,
            cluster.statuses().getFirst().index(),
            List.of(store("A")),
            List.of(),
            0,
            0,
            step,
            0);
    return cluster
        .await(
            LogOwner.keeper("a")
                .call(cluster.host(OPERATOR), append.encode(), 1_000, AppendResponse::decode))
        .orElseThrow()
        .last();
  }
}
