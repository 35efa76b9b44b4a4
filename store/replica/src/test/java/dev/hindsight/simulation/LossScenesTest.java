package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.replica.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Losses of the ledger that once lost or tore a write, when it was rebuilt from the shards. */
class LossScenesTest extends Scene {
  LossScenesTest() {
    begin("abc def ghi");
  }

  /** Only one node gets the entry of a write, and dies. */
  private Request writeWithOneWitness(String gateway, String stores) {
    starve("abcdefhi");
    Request request = attempt(gateway, stores);
    kill("g");
    starve("");
    return request;
  }

  private void restartEmpty() {
    loseLedger();
    simulator.mendNetwork();
    assertServes();
  }

  private void assertRepeatApplies(Request request) {
    assertEquals(List.of(), cluster.violations());
    repeat(request);
    assertTrue(isExecuted(request));
  }

  @ParameterizedTest
  @ValueSource(strings = {GATEWAY, STAGING})
  void anOldLedgerTakesBackCommitsThatNoReplicaHasApplied(String gateway) {
    Map<String, SimulatedRaft.Disk> old = cluster.copyOfLedger();
    deafen("ghi");
    List<Request> requests =
        List.of(attempt(gateway, "C"), attempt(gateway, "BC"), attempt(gateway, "C"));
    kill("g");
    putBack(old);
    assertServes();

    assertTrue(requests.stream().allMatch(this::isExecuted));
  }

  @Test
  void whatAGatewayHasSeenOutlivesTheLedgerThoughItsStoreNeverHadIt() {
    Map<String, SimulatedRaft.Disk> old = cluster.copyOfLedger();
    starve("ghi");
    attempt(GATEWAY, "C");
    assertTrue(answers(OPERATOR, 0, "a"));
    kill("g" + GATEWAY);
    cluster.putBack(old);
    starve("");
    assertServes();

    assertTrue(answers(OPERATOR, 2, "h"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSameCopyPutBackTwiceGivesNoVersionTwice(boolean overridden) {
    Map<String, SimulatedRaft.Disk> old = cluster.copyOfLedger();
    kill("a");
    for (String dead : List.of("", "g")) {
      kill(dead);
      putBack(old);
      if (overridden) {
        kill("3");
        cluster.operator.override();
      }
      assertServes();
      deafen("hi");
      write("C");
      simulator.mendNetwork();
    }
  }

  @Test
  void lateMessagesOfTheOldLedgerChangeNothing() {
    Map<String, SimulatedRaft.Disk> old = cluster.copyOfLedger();
    simulator.holdMillis =
        message -> message.body() == LedgerRequest.KEEP || tellsOfACommit(message) ? 3_000 : 0;
    Request request = attempt(GATEWAY, "C");
    putBack(old);
    simulator.mendNetwork();
    assertServes();
    write("C");

    assertFalse(isExecuted(request));
  }

  @Test
  void aGatewayThatWasPausedAtItsCommitTellsTheTruth() {
    Request request = send(STAGING, "C");
    await(() -> isExecuted(request));
    cluster.host(STAGING).pause(2_000);
    cluster.putBack(cluster.emptyLedger());

    assertTrue(answered(request).isAcknowledged());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theHalvesOfASplitInheritCommitsThatTheirParentHadOnlyStaged(int losses) {
    deafen("ghi");
    IntStream.range(0, 12).forEach(_ -> attempt(STAGING, "BC"));
    amend(new LayoutChange.SplitShard(2));
    kill("a");
    for (int loss = 0; loss < losses; loss++) {
      loseLedger();
      assertServes();
    }

    assertEquals(2, cluster.layout().shardsOf(2).size());
  }

  @ParameterizedTest
  @CsvSource({"G, C", "S, C", "G, BC", "S, BC"})
  void aWriteThatAColdStartDroppedDoesNotComeBackAndNorDoesItsKey(String gateway, String stores) {
    Request request = writeWithOneWitness(gateway, stores);
    restartEmpty();
    write("B");
    start("g");
    restartEmpty();

    assertFalse(isExecuted(request));
    assertRepeatApplies(request);
  }

  @Test
  void norDoesALedgerThatMissedThatStartBringItBack() {
    Map<String, SimulatedRaft.Disk> before = cluster.copyOfLedger();
    Request request = writeWithOneWitness(STAGING, "BC");
    Map<String, SimulatedRaft.Disk> after = cluster.copyOfLedger();
    putBack(before);
    assertServes();
    write("B");
    putBack(after);
    assertServes();

    assertFalse(isExecuted(request));
    assertRepeatApplies(request);
  }

  @ParameterizedTest
  @ValueSource(strings = {GATEWAY, STAGING})
  void aShardOutlivesTheOnlyNodeThatShowedAColdStartItsLastCommit(String gateway) {
    Request request = writeWithOneWitness(gateway, "BC");
    start("g");
    loseLedger();
    deafen("hi");
    assertServes();
    cluster.node("g").compact();
    loseLedger();
    wipe("g");

    assertTrue(isExecuted(request));
  }

  @ParameterizedTest
  @ValueSource(strings = {GATEWAY, STAGING})
  void aWriteThatOnlyOtherStoresHoldIsFinishedInAWaivedOneWithItsKey(String gateway) {
    starve("abc");
    Request request = attempt(gateway, "AC");
    long version = catalog().version();
    kill("abc");
    loseLedger();
    waive("A");
    start("abc");
    assertFenced("");
    kill("def");
    loseLedger();
    waive("B");

    assertEquals(version, repeat(request));
  }

  @Test
  void suchAWriteOutlivesTheReplacementOfTheOtherStoresDisksOneByOne() {
    deafen("ghi");
    Request request = attempt(STAGING, "AC");
    kill("abc");
    loseLedger();
    waive("A");
    for (String node : Plan.letters("ghi")) {
      wipe(node);
      await(() -> cluster.operator.isCaughtUp(node));
    }

    assertTrue(isExecuted(request));
  }

  @Test
  void aKeyGoesWithItsWriteThoughTwoForcedStartsShareNoStore() {
    starve("ghi");
    Request request = attempt(STAGING, "C");
    kill("abcdef");
    loseLedger();
    waive("AB");
    write("C");
    kill("ghi");
    wipe("pqr");
    start("abcdef");
    loseLedger();
    waive("C");
    loseLedger();

    assertRepeatApplies(request);
  }

  @Test
  void aKeyOutlivesTheLogsOfItsShardAndAWaiverOfItsStore() {
    Request request = write("C");
    simulator.run(10_000);
    cluster.nodes.values().forEach(SimulatedNode::compact);
    kill("ghi");
    loseLedger();
    waive("C");
    start("ghi");
    assertFenced("");

    assertEquals(request.tries().getFirst().resultNow(), repeat(request));
  }

  @Test
  void aHalfAppliedWriteToAnAddedStoreOutlivesTheFolderThatHeldItsOtherHalf() {
    amend(new LayoutChange.AddStore("X", List.of(List.of("p"))));
    write("X");
    deafen("ghi");
    Request request = attempt(STAGING, "CX");
    amend(new LayoutChange.SplitShard(3));
    for (int half : List.of(4, 5)) {
      amend(
          new LayoutChange.AddFollower(half, "q"),
          new LayoutChange.AddVoter(half, "q"),
          new LayoutChange.DropNode(half, "p"));
    }
    wipe("p");
    restartEmpty();

    assertTrue(isExecuted(request));
  }
}
