package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.LayoutChange.AddFollower;
import dev.hindsight.catalog.LayoutChange.AddStore;
import dev.hindsight.catalog.LayoutChange.AddVoter;
import dev.hindsight.catalog.LayoutChange.DropNode;
import dev.hindsight.catalog.LayoutChange.DropStore;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.keeper.LogState;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.state.KeeperMembership;
import dev.hindsight.replica.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes of the keepers and of the stores, with a loss of the ledger at the worst moment. */
class HandoverScenesTest extends Scene {
  private static final AddStore ADD_STORE = new AddStore("X", List.of(List.of("p")));

  private void follow(int shard, String node) {
    amend(new AddFollower(shard, node));
    simulator.run(3_000);
    write("A");
  }

  /** Of the keepers a, b and c, only b and its heir p have the write. */
  private void moveAndWriteWhileOneLags() {
    starve("c");
    amend(new AddVoter(0, "p"), new DropNode(0, "a"));
    awaitStanding("a", LogState.RETIRED);
    write("A");
    kill("p");
  }

  @ParameterizedTest
  @CsvSource({"b, ''", "ab, ''", "'', b"})
  void neitherAFormerKeeperNorAnEmptyMajorityVouchesForAnOldLog(String wiped, String dead) {
    begin("abc");
    follow(0, "p");
    moveAndWriteWhileOneLags();
    wipe(wiped);
    kill(dead);
    loseLedger();
    starve("");

    assertWaitsFor("store A to be heard");
  }

  @Test
  @ExpectedToFail("Every node that runs is just as it was before the move")
  void aColdStartWaitsForAnHeirThatTheBestLogKnowsForAnotherShard() {
    begin("a,p");
    Map<String, SimulatedRaft.Disk> ledger = cluster.copyOfLedger();
    SimulatedNode.Disk old = cluster.copyOf("a");
    follow(0, "p");
    amend(new AddVoter(0, "p"), new DropNode(0, "a"));
    awaitStanding("a", LogState.RETIRED);
    write("A");
    Map<String, SimulatedRaft.Disk> latest = cluster.copyOfLedger();
    kill("p");
    cluster.putBack("a", old);
    putBack(ledger);
    // The era is not let begin, or the checks after the scene would fail too.
    AtomicBoolean founds = new AtomicBoolean();
    simulator.lose =
        message -> {
          founds.compareAndSet(false, message.body() == LedgerRequest.FOUND);
          return message.body() == LedgerRequest.FOUND;
        };
    simulator.runUntil(founds::get, 30_000);
    start("p");
    putBack(latest);

    assertFalse(founds.get());
  }

  @Test
  void aColdStartWaitsForANodeThatTheBestLogDoesNotKnow() {
    begin("abc");
    SimulatedNode.Disk old = cluster.copyOf("a");
    starve("c");
    follow(0, "p");
    moveAndWriteWhileOneLags();
    cluster.putBack("a", old);
    wipe("b");
    loseLedger();
    starve("");

    assertWaitsFor("p, where store A may have moved");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "p"})
  void theNextChangeWaitsForTheOldAndTheNewMajority(String lagging) {
    begin("a b");
    follow(0, "p");
    simulator.lose = message -> shipsTo(lagging, message) && isProposed();
    amend(new AddVoter(0, "p"));
    starve(lagging);
    CompletableFuture<Catalog> next = ask(new DropNode(0, "a"));
    simulator.run(10_000);

    assertFalse(next.isDone());
  }

  /** Whether node p has caught up, so that the next try makes it a keeper. */
  private boolean isProposed() {
    KeeperMembership membership = cluster.chronicle.newest().membership();
    return !membership.handovers().isEmpty()
        || membership.candidates().values().stream().anyMatch(KeeperMembership.Candidate::caughtUp);
  }

  @Test
  void aKeeperThatLeavesMustHearOfItIfTheOldMajorityNeedsIt() {
    begin("ab c");
    starve("a");
    amend(new DropNode(0, "a"));
    simulator.run(10_000);

    assertEquals(Set.of(0), cluster.chronicle.newest().membership().handovers().keySet());
  }

  @Test
  void aNodeIsMadeAKeeperOnlyOnceItHasTheLog() {
    begin("a");
    starve("p");
    CompletableFuture<Catalog> added = ask(ADD_STORE);
    simulator.run(5_000);
    cutPower();

    assertFalse(added.isDone());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 6, 8, 10, 12, 14, 16, 20})
  void aPowerCutJustAfterAMoveNeedsNoNodeThatHasGivenUpKeeping(int millis) {
    begin("abc");
    follow(0, "p");
    amend(new AddVoter(0, "p"), new DropNode(0, "a"));
    simulator.runUntil(() -> cluster.node("a").metadata().logState() == LogState.RETIRED, millis);
    cutPower();

    assertServes();
  }

  @Test
  void norDoesALossOfTheLedger() {
    begin("abc");
    follow(0, "p");
    amend(new AddVoter(0, "p"), new DropNode(0, "a"));
    awaitStanding("a", LogState.RETIRED);
    kill("a");
    cutPower();
    loseLedger();

    assertServes();
  }

  @Test
  void aLateWordToGiveUpKeepingIsIgnoredByANodeThatKeepsAgain() {
    begin("a b");
    follow(0, "p");
    amend(new AddVoter(0, "p"), new DropNode(0, "a"));
    AtomicInteger words = new AtomicInteger();
    simulator.holdMillis =
        message ->
            shipsTo("a", message) && !isProposed() && words.getAndIncrement() == 0 ? 25_000 : 0;
    awaitStanding("a", LogState.RETIRED);
    follow(0, "a");
    amend(new AddVoter(0, "a"));

    assertFalse(
        simulator.runUntil(
            () -> cluster.node("a").metadata().logState() != LogState.CURRENT, 30_000));
  }

  @Test
  void aChangeSettlesByTheLayoutBeforeIt() {
    begin("a b c");
    starve("ac");
    CompletableFuture<Catalog> dropped = ask(new DropStore("C"));
    simulator.run(5_000);

    assertFalse(dropped.isDone());
    start(OPERATOR);
  }

  @Test
  void whatFollowsItSettlesByTheLayoutAfterIt() {
    begin("a b");
    cluster.clients.amend(OPERATOR, ADD_STORE);
    await(this::isProposed);
    write("A");
    starve("bp");
    cluster
        .gateway(GATEWAY)
        .ledger()
        .submit(new Command.Amend(new WriteId(catalog().version(), 1, 1), ADD_STORE));
    Request request = send(GATEWAY, "A");
    await(() -> store("X") != null);
    simulator.run(1_000);

    assertFalse(isExecuted(request));
  }

  @Test
  void aColdStartHearsTheLayoutAtTheEndOfItsLog() {
    begin("a b c");
    simulator.lose = message -> shipsTo("ab", message) && store("X") != null;
    amend(ADD_STORE);
    write("C");
    kill("cp");
    loseLedger();
    starve("");

    assertWaitsFor("store C and store X");
  }

  /** Puts back a ledger that ends with a change which the next era went on without. */
  private void goOnWithout(LayoutChange change, String starved, Runnable nextEra) {
    simulator.lose =
        message ->
            message.body() == LedgerRequest.KEEP && (isProposed() || change instanceof DropNode);
    ask(change);
    simulator.run(500);
    Map<String, SimulatedRaft.Disk> withChange = cluster.copyOfLedger();
    loseLedger();
    starve(starved);
    assertServes();
    nextEra.run();
    putBack(withChange);
    starve("");
  }

  @Test
  void andTheLayoutAtItsLastSettledEntry() {
    begin("a b");
    goOnWithout(
        ADD_STORE,
        "ap",
        () -> {
          write("B");
          kill("b");
        });

    assertWaitsFor("store B");
  }

  private void keepTheOtherNodeAndWrite() {
    amend(new DropNode(0, "b"));
    write("A");
  }

  @Test
  void aForcedStartHearsAStoreInEachOfThoseLayouts() {
    begin("ab c");
    goOnWithout(
        new DropNode(0, "a"),
        "b",
        () -> {
          keepTheOtherNodeAndWrite();
          kill("ac");
        });

    assertContains("store A to be heard", force("B", ""));
  }

  @Test
  void soDoesAWaivedStoresReturn() {
    begin("ab c d e");
    goOnWithout(
        new DropNode(0, "a"),
        "be",
        () -> {
          keepTheOtherNodeAndWrite();
          kill("abcd");
        });
    waive("ABC");
    start("b");
    simulator.run(10_000);

    assertTrue(catalog().outages().covers(0));
    start("acd");
    assertFenced("A");
  }
}
