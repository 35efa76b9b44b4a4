package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.ledger.keeper.LogState;
import dev.hindsight.ledger.keeper.StatusReport;
import dev.hindsight.ledger.keeper.StatusRequest;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.start.ColdStart;
import dev.hindsight.replica.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Losses of the ledger that need no operator. Most are traces of a model with one rule taken out.
 */
class ColdStartScenesTest extends Scene {
  @Test
  void afterAPowerCutOneDeadStoreOfThreeIsNotWaitedFor() {
    begin("abc def ghi");
    write("ABC");
    kill("ghi");
    cutPower();

    assertServes();
    write("AB");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tokensAndRevocationsOutliveEveryDiskOfTheLedger(boolean root) {
    begin("a b c");
    Clients.Token good = issueToken(root);
    starve("c");
    revoke(issueToken(root));
    kill("a");
    loseLedger();
    starve("");

    assertServes();
    assertTrue(good.worksIn(cluster.await(cluster.clients.snapshot(GATEWAY)).orElseThrow()));
  }

  @Test
  void anEntryThatOneStoreOfThreeHoldsIsNotExecutedAndQueriesGoOn() {
    begin("a b c");
    starve("bc");

    assertFalse(isExecuted(attempt(GATEWAY, "A")));
    assertTrue(answers(GATEWAY, 0, "a"));
    kill("a");
    loseLedger();
    starve("");
    assertServes();
    write("BC");
  }

  @Test
  void aStoreNeitherAppliesNorAcknowledgesAWriteThatItDoesNotHold() {
    begin("a b,c");
    starve("b");
    Request request = answered(send(GATEWAY, "AB"));

    assertTrue(isExecuted(request));
    assertFalse(request.isAcknowledged() || answers(GATEWAY, 1, "b") || answers(GATEWAY, 2, "c"));
  }

  @Test
  void aMirrorAppliesIt() {
    begin("a b");
    amend(new LayoutChange.AddMirror("B", "A"));
    await(() -> cluster.node("a").serves(1));
    starve("b");
    attempt(GATEWAY, "B");

    assertTrue(answers(GATEWAY, 1, "a"));
    assertFalse(answers(GATEWAY, 1, "b"));
  }

  @Test
  void halfOfTheStoresAreNotEnoughToStart() {
    begin("a b");
    starve("b");
    write("A");
    kill("a");
    loseLedger();
    starve("");

    assertWaitsFor("store A to be heard");
  }

  @Test
  void sealedKeepersRefuseALedgerThatRunsOn() {
    begin("a b c");
    simulator.lose = message -> message.body() == LedgerRequest.KEEP;
    cluster.replaceMembers(cluster.emptyLedger(), List.of(GATEWAY));
    awaitFounding();
    simulator.lose =
        message -> message.body() == LedgerRequest.KEEP && !message.touches(cluster.members);
    simulator.run(4_000);

    assertFalse(attempt(GATEWAY, "A").isAcknowledged());
  }

  @Test
  void andTheEntriesThatWereOnTheirWayAtTheSeal() {
    begin("a");
    simulator.holdMillis = message -> shipsTo("a", message) ? 3_000 : 0;
    attempt(GATEWAY, "A");
    List<LogOutline> reported = cluster.chronicle.inspect("a");
    starve("a");
    loseLedger();
    simulator.run(5_000);

    assertEquals(reported, cluster.chronicle.inspect("a"));
  }

  @Test
  void aKeeperThatHasLostItsPromiseRefusesThatLedgerToo() {
    begin("abc");
    SimulatedNode.Disk unsealed = cluster.copyOf("b");
    List<String> old = Plan.letters("123aG");
    simulator.lose = message -> message.crosses(old) || shipsTo("bc", message);
    cluster.replaceMembers(cluster.emptyLedger(), List.of("a", GATEWAY));
    awaitFounding();
    cluster.putBack("b", unsealed);
    simulator.lose =
        message ->
            message.touches(old) ? message.touches(Plan.letters("cpqr")) : shipsTo("bc", message);
    simulator.holdMillis = message -> isTo("a", message) && message.crosses(old) ? 60_000 : 0;
    simulator.run(5_000);
    CompletableFuture<Catalog> change = ask(new Change.Setting("key", "value"));
    cluster.clients.issue(GATEWAY, false);
    simulator.run(1_000);

    assertFalse(change.isDone());
    assertEquals(List.of(), cluster.clients.issued);
  }

  @Test
  void twoLedgersThatRestartEachOtherKeepOneHistory() {
    begin("a b c");
    cluster.replaceMembers(cluster.emptyLedger(), List.of(GATEWAY));
    for (int second = 0; second < 60; second++) {
      send(GATEWAY, "AB");
      send(OPERATOR, "BC");
      simulator.run(1_000);
    }

    assertTrue(cluster.chronicle.branches.size() > 5);
    assertTrue(cluster.clients.requests.stream().filter(Request::isAcknowledged).count() > 20);
  }

  /** Gives the disks of a ledger whose last entries no keeper has. */
  private Map<String, SimulatedRaft.Disk> commitALongTail() {
    starve("abc");
    for (int left = 40; left > 0; left--) {
      start(GATEWAY);
      send(GATEWAY, "A");
      simulator.run(20);
    }
    return cluster.copyOfLedger();
  }

  @Test
  void aLaterEraBeatsALongerLog() {
    begin("a b c");
    Map<String, SimulatedRaft.Disk> longer = commitALongTail();
    starve("bc");
    simulator.run(5_000);
    kill("a");
    loseLedger();
    starve("");
    assertServes();
    write("B");
    start("a");
    putBack(longer);
  }

  @Test
  void aKeeperCountsOnlyOnceItHasTheErasFirstEntry() {
    begin("a b c");
    commitALongTail();
    starve("bc");
    simulator.run(5_000);
    cutOff("a");
    loseLedger();
    assertServes();
    simulator.lose = message -> message.body() == LedgerRequest.READ_LOG;
    simulator.run(15_000);
    simulator.lose = message -> message.body() == LedgerRequest.READ_LOG || shipsTo("c", message);

    assertFalse(isExecuted(answered(send(GATEWAY, "B"))));
  }

  @Test
  void aDeposedLeadersTailDoesNotBeatWhatKeepersHold() {
    begin("a");
    String deposed = cluster.leader().orElseThrow();
    simulator.lose =
        message -> message.crosses(List.of(deposed)) && !message.crosses(cluster.members);
    attempt(GATEWAY, "A");
    kill(deposed + GATEWAY);
    await(this::serves);
    write(OPERATOR, "A");
    Map<String, SimulatedRaft.Disk> disks = cluster.emptyLedger();
    disks.put(deposed, cluster.raft(deposed).disk());
    simulator.mendNetwork();
    putBack(disks);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aKeeperThatWasPutBackDoesNotVouchUntilItHasCaughtUp(int callsOfTheLeader) {
    begin("abc");
    SimulatedNode.Disk old = cluster.copyOf("a");
    starve("c");
    write("A");
    kill("a");
    simulator.run(5_000);
    cluster.putBack("a", old);
    AtomicInteger calls = new AtomicInteger();
    simulator.lose =
        message ->
            shipsTo("c", message)
                || (shipsTo("a", message) && calls.incrementAndGet() > callsOfTheLeader);
    simulator.run(1_000);
    kill("b");
    loseLedger();
    starve("");

    assertWaitsFor("start b");
  }

  @Test
  void aWipedKeeperCountsAsEmptyUntilItHoldsAnEntryFromAfterItsStart() {
    begin("abc");
    wipe("a");
    simulator.holdMillis = message -> message.body() == LedgerRequest.RAFT_APPEND ? 150 : 0;
    await(() -> !cluster.node("a").metadata().keeps().isEmpty());
    starve("a");
    start("a");
    await(() -> !cluster.node("a").metadata().keeps().isEmpty());

    assertEquals(LogState.EMPTY, cluster.node("a").metadata().logState());
  }

  @Test
  void keepersThatHaveRunWithoutABreakNeedNotWaitForTheThird() {
    begin("abc");
    kill("b");
    loseLedger();

    assertServes();
  }

  @Test
  void aLeaderThatMeetsAHigherPromiseStartsColdAgain() {
    begin("a b c");
    long later = ColdStart.eraAbove(catalog().timeline().era(), 5, simulator.random);
    LogOwner.keeper("a")
        .call(
            cluster.host(OPERATOR),
            new StatusRequest(later, null).encode(),
            1_000,
            StatusReport::decode);

    await(() -> catalog().timeline().era() > later);
  }

  @Test
  void anEmptyLedgerDoesNotStartAnewBesideNodesThatHaveGivenUpKeeping() {
    begin(new Plan(Plan.of("a").layout(), 3, false, false));
    amend(
        new LayoutChange.AddFollower(0, "p"),
        new LayoutChange.AddVoter(0, "p"),
        new LayoutChange.DropNode(0, "a"));
    write("A");
    simulator.run(10_000);
    loseLedger();

    assertWaitsFor("cluster.json");
  }

  @Test
  void aNodeOutsideTheFirstLayoutStopsAnEmptyLedger() {
    begin("a");
    amend(
        new LayoutChange.AddFollower(0, "p"),
        new LayoutChange.AddVoter(0, "p"),
        new LayoutChange.DropNode(0, "a"));
    write("A");
    kill("p");
    wipe("a");
    loseLedger();

    assertWaitsFor("start p");
  }

  @Test
  void emptyKeepersBesideASilentOneAreNoNewCluster() {
    begin("abc");
    kill("c");
    wipe("ab");
    loseLedger();

    assertWaitsFor("start c");
    start("c");
    cluster.costs.storeLostData();
    assertWaitsFor("bring back the disks");
    assertEquals("", force("", "ab"));
  }
}
