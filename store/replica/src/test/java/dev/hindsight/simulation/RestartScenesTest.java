package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange.AddFollower;
import dev.hindsight.catalog.LayoutChange.AddStore;
import dev.hindsight.catalog.LayoutChange.AddVoter;
import dev.hindsight.catalog.LayoutChange.DropNode;
import dev.hindsight.catalog.LayoutChange.SetAddress;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.replica.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whom a restart must wait for, and whom it must not. */
class RestartScenesTest extends Scene {
  private static final AddStore ADD_STORE = new AddStore("X", List.of(List.of("p")));

  @Test
  void oneOtherMemberOfThreeIsNotEnoughEvenIfItLeads() {
    begin("a");
    String leader = cluster.leader().orElseThrow();
    List<String> followers = Plan.letters("123".replace(leader, ""));
    kill(followers.getFirst());
    start(followers.getLast());

    assertFalse(
        simulator.runUntil(
            () ->
                cluster.statuses().stream()
                    .anyMatch(member -> !member.name().equals(leader) && member.serves()),
            30_000));
    assertFalse(answers(GATEWAY, 0, "a"));
  }

  @Test
  void aMemberThatLagsIsNoSignOfALoss() {
    begin("a,b");
    kill("3");
    await(() -> cluster.leader().isPresent());
    write("A");
    kill("2bS");
    cutPower();
    start("3");
    cluster.operator.override();

    assertServes();
  }

  private void beginToAddAStore() {
    cluster.clients.amend(OPERATOR, ADD_STORE);
    await(() -> cluster.chronicle.newest().membership().candidates().containsKey("p"));
    start(OPERATOR);
    write("A");
    assertNull(store("X"));
  }

  @Test
  void anAdditionThatWasBrokenOffDoesNotNeedItsNode() {
    begin("abc d,p");
    beginToAddAStore();
    kill("p");
    cutPower();

    assertServes();
    write("A");
  }

  @Test
  void aLedgerThatIsPutBackToAnAdditionKnowsOfTheSilentStore() {
    begin("a");
    beginToAddAStore();
    Map<String, SimulatedRaft.Disk> old = cluster.copyOfLedger();
    amend(ADD_STORE);
    simulator.run(3_000);
    starve("a");
    Request request = write("X");
    kill("p");
    putBack(old);
    starve("");

    assertWaitsFor("store X");
    start("p");
    assertServes();
    assertTrue(isExecuted(request));
  }

  @Test
  void aShardThatKeepsNoLogIsNotWaitedForAndNoneOfItsVersionsIsGivenAgain() {
    begin("a,b");
    Map<String, SimulatedRaft.Disk> old = cluster.copyOfLedger();
    Request request =
        answered(cluster.clients.write(STAGING, List.of(cluster.layout().shard(1)), each -> each));
    long version = repeat(request);
    kill("b");
    putBack(old);

    assertServes();
    assertEquals(version, catalog().lastCommit(1));
  }

  @Test
  void aNodeThatWasNeverStartedIsNotWaitedForWhileTheStoresRunOn() {
    begin("abc");
    kill("p");
    amend(new SetAddress("p", "somewhere:1"));
    start("123");

    assertServes();
  }

  @Test
  void norAfterAPowerCut() {
    begin("abc");
    kill("p");
    amend(new SetAddress("p", "somewhere:1"));
    cutPower();

    assertServes();
  }

  @Test
  void butOneThatTookAStoreIsIfOnlyTheGatewayThatKnowsItIsDown() {
    begin("a");
    amend(new SetAddress("p", "somewhere:1"));
    Map<String, SimulatedRaft.Disk> ledger = cluster.copyOfLedger();
    SimulatedNode.Disk old = cluster.copyOf("a");
    amend(new AddFollower(0, "p"));
    simulator.run(3_000);
    amend(new AddVoter(0, "p"), new DropNode(0, "a"));
    write("A");
    kill("p");
    cluster.putBack("a", old);
    putBack(ledger);
    kill("G");

    assertWaitsFor("p, where store A may have moved");
  }

  @Test
  @ExpectedToFail(
      "The dead one may have a write that the ledger and another have been put back from")
  void oneDeadKeeperOfThreeIsNotWaitedFor() {
    begin("abc");
    kill("c");
    cutPower();

    assertServes();
  }

  @Test
  @ExpectedToFail("A ledger that lost its disks could start from the other stores, without it")
  void aTokenCanBeRevokedWhileMostStoresAreDown() {
    begin("a b c");
    Clients.Token token = issueToken(false);
    kill("bc");

    revoke(token);
  }

  /** Three have each write, and only one of those may be on an old disk. */
  @Test
  void oneDeadKeeperOfFourIsNotWaitedFor() {
    begin("abcd");
    SimulatedNode.Disk old = cluster.copyOf("a");
    starve("c");
    Request request = write("A");
    kill("d");
    cluster.putBack("a", old);
    loseLedger();
    cutPower();
    starve("");

    assertServes();
    assertTrue(isExecuted(request));
  }

  @Test
  void aRemovedNodeThatNeverHeldAShardIsNotWaitedFor() {
    begin("abc");
    amend(
        new SetAddress("p", "somewhere:1"),
        ShardingSettings.drained("p", true),
        new SetAddress("p", ""));
    kill("p");
    cutPower();
    assertServes();
  }

  /**
   * Nobody can tell whether another disk has been put back, unless the dead one is known as lost.
   */
  @Test
  void aDeadKeeperThatIsStartedEmptyNeedsNoForcedStart() {
    begin("abc");
    Clients.Token token = issueToken(false);
    kill("c");
    Request request = write("A");
    cutPower();
    assertWaitsFor("start c (on an empty folder");
    wipe("c");
    assertServes();
    assertTrue(isExecuted(request) && token.worksIn(catalog()));
  }
}
