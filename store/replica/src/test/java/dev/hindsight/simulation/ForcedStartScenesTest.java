package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.keeper.AppendRequest;
import dev.hindsight.ledger.keeper.AppendResponse;
import dev.hindsight.ledger.keeper.Fence;
import dev.hindsight.ledger.keeper.KeptOutlines;
import dev.hindsight.ledger.keeper.LogState;
import dev.hindsight.ledger.keeper.StatusReport;
import dev.hindsight.ledger.keeper.StatusRequest;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.start.ColdStart;
import dev.hindsight.replica.SimulatedNode;
import dev.hindsight.simulation.Branch.Written;
import dev.hindsight.writer.Write;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Starts below the quorum, and the meeting of their branches. */
class ForcedStartScenesTest extends Scene {
  /** Of two stores, only A holds what happens. Then the ledger is lost, and goes on from B. */
  private void leaveBehind(Runnable lost) {
    starve("b");
    lost.run();
    kill("a");
    loseLedger();
    waive("A");
  }

  private void salvage(String store, boolean replace) {
    assertEquals(Optional.of(true), cluster.await(cluster.operator.salvage(store(store), replace)));
  }

  @Test
  void onlyTheSilentAreWaivedAndAllOfThemButNeverAllStores() {
    begin("a b c d");
    kill("ab");

    assertContains("not every store", force("ABCD", ""));
    assertContains("store C answers", force("ABC", ""));
    assertContains("store A to be heard", force("B", ""));
  }

  @Test
  void oneStoreOfThreeGoesOnAloneAndTheOthersRejoinUnfenced() {
    begin("a b c");
    starve("a");
    write("BC");
    kill("bc");
    waive("BC");

    write("A");
    assertEquals(ErrorCode.WRITE_NOT_APPLIED, answered(send(GATEWAY, "AB")).failure().code());
    start("bc");
    assertFenced("");
  }

  @Test
  void whileAStoreIsWaivedNoGraphGetsAHome() {
    begin("a b");
    kill("b");
    waive("B");
    Term graph = Term.iri("urn:new");
    Request request =
        cluster.clients.write(
            GATEWAY,
            cluster.layout().shardsOf(0),
            write ->
                Write.of(
                    List.of(),
                    List.of(),
                    write.inserts().stream()
                        .map(
                            quad ->
                                new Quad(quad.subject(), quad.predicate(), quad.object(), graph))
                        .toList()));

    assertContains("no graph can be given a home", answered(request).failure().getMessage());
  }

  @Test
  void aMinorityOfKeepersIsNotHeardWhoeverIsExcused() {
    begin("abc d");
    starve("cd");
    write("A");
    kill("ab");
    loseLedger();

    assertContains("store A to be heard", force("", "ab"));
  }

  @ParameterizedTest
  @CsvSource({"G, A", "G, AB", "S, A", "S, AB"})
  void aStoreWithAWriteThatWasLeftBehindIsFencedThoughItNeverHeardThatItSettled(
      String gateway, String stores) {
    begin("a b");
    leaveBehind(
        () -> {
          Request request = send(gateway, stores);
          simulator.lose = message -> shipsTo(isExecuted(request) ? "ab" : "b", message);
          simulator.run(200);
        });
    start("a");

    assertFenced("A");
    assertFalse(answers(GATEWAY, 0, "a"));
    assertTrue(answered(send(GATEWAY, "A")).isRefused());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevocationThatWasLeftBehindHoldsAndIsSetAsideButFencesNobody(boolean root) {
    begin("a b");
    Clients.Token token = issueToken(root);
    simulator.run(100);
    leaveBehind(() -> revoke(token));
    start("a");

    assertFenced("");
    assertEquals(2, cluster.chronicle.inspect("a").size());
  }

  @Test
  void aStoreIsNotFencedForItsMirrorOnAnother() {
    begin("a b");
    amend(new LayoutChange.AddMirror("B", "A"));
    simulator.run(3_000);
    leaveBehind(() -> answered(send(GATEWAY, "B")));
    write("B");
    start("a");

    assertFenced("");
  }

  @Test
  void aNodeWithSeveralStoresKeepsTheFencedLogAndServesTheOthers() {
    begin("a b a");
    starve("b");
    write("A");
    kill("a");
    loseLedger();
    waive("AC");
    start("a");

    assertFenced("A");
    write("BC");
    cutPower();
    assertServes();
    assertTrue(answers(GATEWAY, 2, "a"));
    assertFalse(answers(GATEWAY, 0, "a"));
  }

  @Test
  void aWriteToAnotherShardThanTheFirstFencesTheWholeStore() {
    begin("a,c b");
    starve("b");
    assertTrue(
        answered(cluster.clients.write(GATEWAY, List.of(cluster.layout().shard(1)), write -> write))
            .isAcknowledged());
    kill("ac");
    loseLedger();
    waive("A");
    start("c");
    simulator.run(5_000);

    assertFalse(answers(GATEWAY, 1, "c"));
    start("a");
    assertFenced("A");
    assertFalse(answers(GATEWAY, 1, "c"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"X", "Y"})
  void aStoreThatWasAddedInALostBranchIsNotTakenForTheNextWithItsId(String next) {
    begin("a b");
    leaveBehind(
        () -> {
          amend(new LayoutChange.AddStore("X", List.of(List.of("a"))));
          write("X");
        });
    start("a");
    assertFenced("");
    amend(new LayoutChange.AddStore(next, List.of(List.of("a"))));

    assertFenced(next.equals("X") ? "X" : "");
  }

  @Test
  void norDoesALostSplitsFolderHoldUpAColdStartOnceItsIdIsTaken() {
    begin("a b");
    leaveBehind(
        () -> {
          amend(new LayoutChange.SplitShard(0));
          simulator.run(3_000);
        });
    start("a");
    assertFenced("A");
    amend(new LayoutChange.AddStore("X", List.of(List.of("p"))));
    simulator.run(1_000);
    cutPower();

    assertServes();
  }

  @Test
  void aStoreThatWasDroppedInALostBranchStillHasItsData() {
    begin("a b");
    starve("b");
    amend(new LayoutChange.DropStore("B"));
    simulator.run(10_000);
    kill("a");
    loseLedger();
    waive("A");

    assertTrue(answers(GATEWAY, 1, "b"));
  }

  @Test
  void soDoesItsShardOnANodeThatKeepsNoLog() {
    begin("a b,c");
    starve("b");
    amend(new LayoutChange.DropStore("B"));
    simulator.run(10_000);
    kill("a");
    loseLedger();
    waive("A");
    boolean answered = answers(GATEWAY, 2, "c");
    start("a");
    amend(new LayoutChange.DropStore("B"));

    assertTrue(answered);
  }

  @Test
  void soItDoesThoughAStoreOfItsNameWasAddedElsewhere() {
    begin("a b,c");
    starve("b");
    amend(new LayoutChange.DropStore("B"), new LayoutChange.AddStore("B", List.of(List.of("a"))));
    simulator.run(10_000);
    kill("a");
    loseLedger();
    waive("A");

    assertTrue(answers(GATEWAY, 2, "c"));
  }

  @Test
  void aDroppedStoresDisksAreFreedOnceItsKeepersAreBack() {
    begin("a b,c");
    kill("b");
    amend(new LayoutChange.DropStore("B"));
    simulator.run(10_000);
    assertTrue(cluster.node("c").disk().lastCommit(2) > 0);
    start("b");

    awaitStanding("b", LogState.RETIRED);
    await(
        () -> cluster.node("b").disk().lastCommit(1) + cluster.node("c").disk().lastCommit(2) == 0);
  }

  @Test
  void aStoreThatIsGoneForGoodIsDroppedAndAddedAgain() {
    begin("a b,c");
    kill("b");
    amend(new LayoutChange.DropStore("B"));
    assertEquals(List.of(), cluster.chronicle.newest().membership().leaving(cluster.layout()));
    amend(new LayoutChange.AddStore("B", List.of(List.of("c"))));
    simulator.run(3_000);

    write("B");
    assertTrue(cluster.chronicle.newest().membership().handovers().isEmpty());
  }

  @Test
  void aStoreThatMovedInALostBranchIsFenced() {
    begin("a b");
    amend(new LayoutChange.AddFollower(0, "p"));
    write("B");
    leaveBehind(
        () -> {
          amend(new LayoutChange.AddVoter(0, "p"), new LayoutChange.DropNode(0, "a"));
          awaitStanding("a", LogState.RETIRED);
          write("A");
          kill("p");
        });
    start("a");

    assertFenced("A");
  }

  @Test
  void soIsOneWhoseFormerKeeperWentOnKeepingForAnother() {
    begin("a b a");
    amend(new LayoutChange.AddFollower(0, "p"));
    write("B");
    starve("b");
    amend(new LayoutChange.AddVoter(0, "p"), new LayoutChange.DropNode(0, "a"));
    simulator.run(1_000);
    write("A");
    kill("ap");
    loseLedger();
    waive("AC");
    start("a");

    assertFenced("A");
    assertTrue(cluster.node("a").metadata().isFenced("A"));
  }

  /** Only member 1 takes a forced start on store A. The others go on without it. */
  private void interruptAForcedStart(String sealedAndDead) {
    begin("a b c");
    kill("bc");
    simulator.lose = message -> message.body() == LedgerRequest.FOUND && !isTo("1", message);
    assertContains("most ledger members", force("BC", ""));
    kill("1" + sealedAndDead);
    wipe("pqr");
    start("23bc");
    simulator.mendNetwork();
    cluster.operator.override();
    assertServes();
    write("B");
    start("123a");
  }

  @Test
  void aForcedStartThatOnlyOneMemberTookIsForgottenOnceALaterEraHasPassedIt() {
    interruptAForcedStart("");

    assertServes();
    assertEquals(0, catalog().timeline().name());
  }

  @Test
  void otherwiseItDoesNotUndoWhatTheOtherMembersHaveExecutedSince() {
    interruptAForcedStart("a");

    assertWaitsFor("an operator");
  }

  @Test
  void aStagedBatchIsKeptWhileAStoreIsOutOfService() {
    begin("a b");
    leaveBehind(() -> attempt(STAGING, "AB"));
    write("B");
    simulator.run(100_000);

    assertEquals(1, cluster.node("b").stagedBatches(1));
  }

  @Test
  void aWaivedStoreRejoinsOnlyOnceItIsHeard() {
    begin("acd b");
    SimulatedNode.Disk old = cluster.copyOf("a");
    starve("bd");
    write("A");
    kill("acd");
    loseLedger();
    waive("A");
    cluster.putBack("a", old);
    start("d");
    simulator.run(10_000);

    assertTrue(catalog().outages().covers(0));
    assertEquals(Ancestry.FIRST, cluster.node("d").metadata().ancestry(), "it is sent nothing");
    start("c");
    assertFenced("A");
  }

  @Test
  void keepersThatCameOverForAnotherStoreDoNotVouchAfterTheNextForcedStartEither() {
    begin("acd b cde");
    starve("bd");
    write("A");
    kill("acde");
    loseLedger();
    waive("AC");
    wipe("c");
    start("de");
    simulator.run(5_000);
    write("C");
    cutOff("cde");
    assertEquals("", force("C", ""));
    assertServes();
    starve("cde");
    simulator.run(10_000);

    assertEquals(store("A").mask(), catalog().outages().stores());
  }

  @Test
  void norDoThoseThatCameOverToASiblingHistory() {
    begin("acd b cde f");
    starve("bdf");
    write("A");
    kill("acdef");
    loseLedger();
    waive("ACD");
    wipe("c");
    start("de");
    simulator.run(5_000);
    write("C");
    wipe("pqr");
    loseLedger();
    cutOff("bcde");
    start("f");
    sealAbove(catalog().timeline().name(), "f");
    assertEquals("", force("ABC", ""));
    assertServes();
    long sibling = catalog().timeline().name();
    starve("cde");
    assertEquals("", choose(sibling, ""));
    assertServes();
    simulator.run(10_000);

    assertTrue(catalog().outages().covers(0));
  }

  @Test
  void aStoreThatHasRejoinedRefusesTheOldLedger() {
    begin("a b");
    List<String> old = Plan.letters("123aG");
    simulator.lose = message -> message.crosses(old);
    cluster.replaceMembers(cluster.emptyLedger(), List.of(GATEWAY));
    assertEquals("", force("A", ""));
    assertServes();
    simulator.lose =
        message -> message.touches(cluster.members) ? message.crosses(old) : shipsTo("a", message);
    await(() -> cluster.chronicle.counts.containsKey("Rejoin"));

    assertFalse(attempt(GATEWAY, "A").isAcknowledged());
  }

  @Test
  void aReplicaDoesNotAnswerTheHistoryThatItHasLeft() {
    begin("a b");
    List<String> old = Plan.letters("123b");
    simulator.lose = message -> message.crosses(old) && !message.touches(List.of(GATEWAY));
    cluster.replaceMembers(cluster.emptyLedger(), List.of("b", GATEWAY));
    assertEquals("", force("B", ""));
    assertServes();
    simulator.run(12_000);
    write(OPERATOR, "A");

    assertFalse(answers(GATEWAY, 0, "a"));
  }

  /** A forced start on A alone, of which the ledger and the two other stores then know nothing. */
  private long fork() {
    begin("a b c");
    kill("bc");
    waive("BC");
    long forced = catalog().timeline().name();
    write("A");
    revoke(issueToken(false));
    kill("a");
    wipe("pqr");
    start("bc");
    loseLedger();
    assertServes();
    write("B");
    return forced;
  }

  @Test
  void aLedgerThatHasRunOnInAReplacedHistoryStopsWhenItMeetsTheOther() {
    fork();
    start("a");
    await(() -> !serves());

    assertWaitsFor("an operator");
  }

  @Test
  @ExpectedToFail("No node that runs knows that a forced start has been made")
  void untilThenItDoesNotAnswerWithoutTheOthersWrites() {
    long forced = fork();

    assertEquals(
        forced,
        cluster
            .await(cluster.clients.snapshot(GATEWAY))
            .map(seen -> seen.timeline().name())
            .orElse(forced));
  }

  /** Until they meet, no node that runs knows that a forced start has been made. */
  @Test
  void theWriteOfAForgottenForcedStartIsSalvaged() {
    long forced = fork();
    Position written =
        cluster.chronicle.branches.get(forced).writes.values().stream()
            .map(Written::position)
            .max(Comparator.comparingLong(Position::index))
            .orElseThrow();
    start("a");
    await(() -> !serves());
    assertEquals("", choose(0, "A"));
    assertServes();

    assertEquals(forced, written.era());
    assertSalvageFinds(written, "A");
  }

  @Test
  void aKeeperDoesNotGoBackToAReplacedHistoryEvenInALaterEra() {
    long forced = fork();
    sealAbove(forced, "b");
    await(() -> catalog().timeline().era() > forced);
    assertServes();
    simulator.lose = message -> shipsTo("a", message) && message.touches(cluster.members);
    start("a");
    AppendRequest refill =
        new AppendRequest(
            "1",
            catalog().timeline().era(),
            Ancestry.FIRST,
            0,
            List.of(),
            List.of(),
            0,
            0,
            new AppendRequest.Refill(List.of()),
            0);
    assertTrue(
        cluster
            .await(
                LogOwner.keeper("a")
                    .call(cluster.host(OPERATOR), refill.encode(), 1_000, AppendResponse::decode))
            .isPresent());
    starve("");
    await(() -> !serves());

    assertEquals(forced, cluster.node("a").metadata().ancestry().name());
  }

  private void sealAbove(long era, String node) {
    LogOwner.keeper(node)
        .call(
            cluster.host(OPERATOR),
            new StatusRequest(ColdStart.eraAbove(era, 1, simulator.random), null).encode(),
            1_000,
            StatusReport::decode);
  }

  private String choose(long history, String waived) {
    return cluster
        .await(cluster.operator.force(Plan.letters(waived), List.of(), history))
        .orElseThrow();
  }

  @Test
  void theOperatorMayNameTheForcedHistory() {
    long forced = fork();
    start("a");

    assertEquals("", choose(forced, ""));
    assertServes();
    assertFenced("B");
  }

  @Test
  void orTheReplacedOneAndMustWaiveWhatThatFences() {
    fork();
    start("a");

    assertContains("store A holds writes", choose(0, ""));
    assertEquals("", choose(0, "A"));
    assertServes();
    assertFenced("A");
  }

  @Test
  void twoForcedStartsThatNeverHeardOfEachOtherNeedAnOperator() {
    begin("a b");
    kill("b");
    waive("B");
    write("A");
    wipe("pqr");
    start("b");
    leaveBehind(() -> {});
    write("B");
    start("a");
    loseLedger();

    assertWaitsFor("several histories");
  }

  @Test
  void aForcedStartPassesTheErasOfStoresThatItCannotHear() {
    begin("a b c");
    kill("a");
    for (int start = 0; start < 3; start++) {
      cutPower();
      assertServes();
    }
    long unheard = catalog().timeline().era();
    kill("bc");
    wipe("pqr");
    start("a");
    loseLedger();
    waive("BC");

    assertTrue(catalog().timeline().era() > unheard);
  }

  @Test
  void aStoreThatANewClusterWaivedBeforeItEverRanRejoinsUnfenced() {
    cluster = new SimulatedCluster(simulator, Plan.of("a b"));
    kill("a");
    waive("A");
    start("a");

    assertFenced("");
  }

  @Test
  void aStoreThatHasLostAllItsDisksRejoinsFenced() {
    begin("a b");
    kill("a");
    waive("A");
    cluster.costs.storeLostData();
    wipe("a");

    assertFenced("A");
  }

  @Test
  void aFencedLogIsOnDiskWhereItsFenceSaysAsSoonAsTheNodeHasComeOver() {
    begin("a b");
    leaveBehind(() -> write("A"));
    start("a");
    await(() -> cluster.node("a").metadata().isFenced("A"));
    Fence fence = cluster.node("a").metadata().fences().getFirst();

    for (int cut = 0; cut < 20; cut++) {
      assertTrue(KeptOutlines.behind(fence, cluster.copyOf("a").keeperFolder()).isPresent());
    }
  }

  @Test
  void aFenceOutlivesASalvageThatIsItselfLeftBehind() {
    begin("a b");
    leaveBehind(() -> write("A"));
    start("a");
    assertFenced("A");
    starve("a");
    cluster.operator.salvage(store("A"), true);
    simulator.run(2_000);
    kill("b");
    loseLedger();
    waive("B");

    assertTrue(catalog().outages().covers(0));
  }

  @Test
  void aSalvagedStoreIsNotServedBeforeItsLoad() {
    begin("a b");
    leaveBehind(() -> write("A"));
    start("a");
    assertFenced("A");
    cluster.operator.salvage(store("A"), true);
    await(() -> cluster.layout().shard(0).retired());
    kill(OPERATOR);
    simulator.run(5_000);

    assertTrue(answered(send(GATEWAY, "A")).isRefused());
    assertFenced("A");
  }

  /** The old log's tail takes the very versions that a later era gave to other writes. */
  private Request giveVersionsTwice(String store) {
    starve("abc");
    attempt(GATEWAY, store);
    attempt(GATEWAY, store);
    Map<String, SimulatedRaft.Disk> withTail = cluster.copyOfLedger();
    loseLedger();
    starve("b");
    assertServes();
    Request later = attempt(GATEWAY, store);
    assertTrue(isExecuted(later));
    kill("ac");
    cluster.putBack(withTail);
    waive("AC");
    start("ac");
    return answered(later);
  }

  @Test
  void aWriteIsNotConfirmedByAnotherThatAForcedStartGaveItsVersion() {
    begin("a b c");

    assertFalse(giveVersionsTwice("B").isAcknowledged());
  }

  @Test
  void aWriteWhoseRefusalWasLeftBehindIsNotSentAgain() {
    begin("a b c");
    starve("abc");
    Request request =
        cluster.clients.write(
            STAGING, cluster.layout().shardsOf(1), write -> write.withIdempotencyKey(""));
    simulator.run(200);
    Map<String, SimulatedRaft.Disk> withTail = cluster.copyOfLedger();
    cluster.host(STAGING).pause(3_000);
    cluster.putBack(cluster.emptyLedger());
    starve("b");
    start("b");
    await(() -> !cluster.chronicle.newest().refused.isEmpty());
    cluster.host(STAGING).pause(3_000);
    simulator.run(200);
    kill("ac");
    cluster.putBack(withTail);
    waive("AC");

    assertTrue(isExecuted(request));
    assertFalse(answered(request).isRefused());
  }

  @ParameterizedTest
  @ValueSource(strings = {GATEWAY, STAGING})
  void aWriteThatALostLogMayStillHaveIsNotSaidToHaveFailed(String gateway) {
    begin("a b c");
    starve("abc");
    Request request = attempt(gateway, "B");
    Map<String, SimulatedRaft.Disk> withTail = cluster.copyOfLedger();
    kill("b");
    cluster.putBack(cluster.emptyLedger());
    starve("");
    answered(request);
    kill("ac");
    start("b");
    cluster.putBack(withTail);
    waive("AC");

    assertTrue(isExecuted(request));
    assertEquals(ErrorCode.WRITE_OUTCOME_UNKNOWN, request.failure().code());
  }

  @Test
  void aCommitThatBothBranchesGaveOneVersionProvesNothingOfThoseBefore() {
    begin("a b c");
    amend(new LayoutChange.AddMirror("B", "A"));
    simulator.run(3_000);
    starve("abc");
    attempt(OPERATOR, "C");
    attempt(OPERATOR, "B");
    Request both = attempt(GATEWAY, "B");
    Map<String, SimulatedRaft.Disk> withTail = cluster.copyOfLedger();
    cluster.host(GATEWAY).pause(3_000);
    start(OPERATOR);
    cluster.putBack(cluster.emptyLedger());
    starve("b");
    await(this::serves);
    attempt(OPERATOR, "B");
    await(() -> isExecuted(both));
    simulator.run(3_000);
    kill("ac");
    putBack(withTail);
    waive("AC");
    start("ac");

    assertFenced("");
  }

  @Test
  void aMirrorGivesUpACommitWhoseVersionTheForcedStartGaveToAnother() {
    begin("a b c");
    amend(new LayoutChange.AddMirror("B", "A"));
    simulator.run(3_000);
    giveVersionsTwice("B");

    assertFenced("");
  }

  @Test
  void soDoesAStoreWhoseFenceEndsWithoutALoad() {
    begin("a b c");
    giveVersionsTwice("A");
    assertFenced("A");

    salvage("A", false);
  }
}
