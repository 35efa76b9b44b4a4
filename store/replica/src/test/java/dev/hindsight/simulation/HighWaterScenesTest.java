package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange.AddFollower;
import dev.hindsight.catalog.LayoutChange.AddVoter;
import dev.hindsight.catalog.LayoutChange.DropNode;
import dev.hindsight.ledger.keeper.LogState;
import dev.hindsight.replica.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * So many disks are lost, old or out of reach that only gateways know how far the ledger had got.
 */
class HighWaterScenesTest extends Scene {
  private Request writeAndRead() {
    Request request = write("A");
    assertTrue(cluster.await(cluster.clients.snapshot(GATEWAY)).isPresent());
    return request;
  }

  /** The first shard moves from a to p. Then p is down, and all else is put back to before that. */
  private Request putBackToBeforeADrain() {
    begin("a,p");
    Map<String, SimulatedRaft.Disk> ledger = cluster.copyOfLedger();
    SimulatedNode.Disk old = cluster.copyOf("a");
    amend(new AddFollower(0, "p"));
    simulator.run(3_000);
    amend(new AddVoter(0, "p"), new DropNode(0, "a"));
    awaitStanding("a", LogState.RETIRED);
    Request request = writeAndRead();
    kill("pG");
    cluster.putBack("a", old);
    cluster.putBack(ledger);
    return request;
  }

  @Test
  void aLedgerFromBeforeADrainWaitsForTheNewKeepers() {
    Request request = putBackToBeforeADrain();
    kill("SO");
    simulator.run(3_000);
    start("G");

    assertWaitsFor("the commits that G has seen");
    start("p");
    assertServes();
    assertTrue(isExecuted(request));
  }

  /** Stops the gateways, or starts them on empty disks. */
  private void silenceGateways(boolean wiped) {
    if (wiped) {
      cluster.putBackGateways(Map.of());
    } else {
      kill("GSO");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItDoesIfNoGatewayRemembers(boolean wiped) {
    Request request = putBackToBeforeADrain();
    silenceGateways(wiped);

    assertWaitsFor("p, which may have a later log");
    start("p");
    assertServes();
    assertTrue(isExecuted(request));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGatewayDoesNotVouchForLessThanItHasJustRead(boolean crashes) {
    begin("a b c");
    kill("bc");
    waive("BC");
    assertTrue(cluster.await(cluster.clients.snapshot(GATEWAY)).isPresent());
    if (crashes) {
      start(GATEWAY);
    }
    kill("a");
    wipe("pqr");
    cluster.putBack(cluster.emptyLedger());
    start("bc");

    assertWaitsFor("the commits that " + GATEWAY + " has seen");
  }

  private Request loseAForcedStart() {
    begin("a b c");
    kill("bc");
    waive("BC");
    Request request = writeAndRead();
    kill("a");
    wipe("pqr");
    cluster.putBack(cluster.emptyLedger());
    start("bcGSO");
    return request;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostLedgerWaitsForASilentStoreIfNoGatewayRemembers(boolean wiped) {
    Request request = loseAForcedStart();
    silenceGateways(wiped);

    assertWaitsFor("a, which may have a later log");
    start("a");
    assertServes();
    assertTrue(isExecuted(request));
  }

  @Test
  void aHistoryThatAForcedStartHasReplacedDoesNotStartAgain() {
    Request request = loseAForcedStart();

    assertWaitsFor("the commits that G has seen");
    start("a");
    assertServes();
    assertTrue(isExecuted(request));
  }

  /** Only a and b have the write. Then b dies, a is put back, and the ledger is lost. */
  private Request loseAWriteToAnOldDisk() {
    begin("abc");
    SimulatedNode.Disk old = cluster.copyOf("a");
    starve("c");
    Request request = write("A");
    kill("b");
    cluster.putBack("a", old);
    cluster.putBack(cluster.emptyLedger());
    starve("");
    return request;
  }

  @Test
  void aStartWithoutANodeDoesNotTrustAnOldDisk() {
    Request request = loseAWriteToAnOldDisk();

    assertContains("--without G", force("", "b"));
    start("b");
    assertServes();
    assertTrue(isExecuted(request));
  }

  @Test
  void norIfTheGatewayWasAddedLater() {
    loseAWriteToAnOldDisk();
    cluster.gatewaysInFile = List.of();
    cluster.putBack(cluster.emptyLedger());

    assertContains("--without G", force("", "b"));
  }

  @Test
  void norIfItLostPowerAsItAcknowledgedTheWrite() {
    loseAWriteToAnOldDisk();
    start("GSO");

    assertContains("the commits that G has seen", force("", "b"));
  }

  @Test
  void norIfItIsDown() {
    loseAWriteToAnOldDisk();
    kill("GS");
    start("O");

    assertContains("G, S, which may know of writes", force("", "b"));
  }

  @Test
  void norIfTheOthersMissedTheWriteAndTheLedgerShowsNoLoss() {
    begin("abc");
    starve("c");
    simulator.run(1_000);
    Map<String, SimulatedRaft.Disk> ledger = cluster.copyOfLedger();
    SimulatedNode.Disk old = cluster.copyOf("a");
    kill("SO");
    write("A");
    kill("bG");
    cluster.putBack("a", old);
    cluster.putBack(ledger);
    start("SO");

    assertContains("G, which may know of writes", force("", "b"));
  }

  @Test
  void anOperatorCanGiveUpWhatAGatewayHasSeen() {
    loseAWriteToAnOldDisk();

    assertEquals("", force("", "bG"));
    assertServes();
    start("b");
    assertFenced("A");
  }

  @Test
  void aDeadGatewayHoldsUpNoStartAndExcusingOneThatIsNotAheadForcesNothing() {
    begin("a b c");
    writeAndRead();
    kill("cS");
    cutPower();
    assertServes();

    assertEquals("", force("", "G"));
    assertServes();
    assertEquals(0, catalog().timeline().name());
  }
}
