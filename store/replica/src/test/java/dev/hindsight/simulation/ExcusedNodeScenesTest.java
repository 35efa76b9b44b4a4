package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.replica.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Starts without some of a store's keepers, and what their return does. */
class ExcusedNodeScenesTest extends Scene {
  /** Only a and b have an acknowledged write. Then b dies, and the ledger is lost. */
  private Position writeWithoutC(String gateway) {
    starve("c");
    Position written = placeOf(write(gateway, "A"));
    kill("ab");
    loseLedger();
    starve("");
    return written;
  }

  private void startWithout(String nodes) {
    starve("");
    assertEquals("", force("", nodes));
    assertServes();
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "ab"})
  void anEmptyKeeperIsNoWitness(String excused) {
    begin("abc");
    writeWithoutC(GATEWAY);
    wipe("a");

    assertContains("a lost the ledger's log", force("", excused));
    start("b");
    assertServes();
    assertEquals(0, catalog().timeline().name());
  }

  @Test
  @ExpectedToFail("Nothing tells a keeper on an old disk from one that had not been sent the write")
  void norIsOneWhoseDiskWasPutBack() {
    startBesideAnOldDisk(GATEWAY);

    assertFalse(answers(GATEWAY, 0, "a"));
  }

  private Position startBesideAnOldDisk(String gateway) {
    begin("abc");
    SimulatedNode.Disk old = cluster.copyOf("a");
    Position written = writeWithoutC(gateway);
    cluster.putBack("a", old);
    startWithout("b");
    return written;
  }

  /** Nothing tells a keeper on an old disk from one that had not been sent the write. */
  @Test
  void aWriteThatAnOldDiskHidFromAForcedStartIsSalvaged() {
    Position written = startBesideAnOldDisk(GATEWAY);
    start("b");

    assertSalvageFinds(written, "A");
  }

  @ParameterizedTest
  @ValueSource(strings = {GATEWAY, STAGING})
  void anExcusedNodeFencesItsStoreWhenItReturnsWithAWriteThatTheOthersLost(String gateway) {
    startBesideAnOldDisk(gateway);
    write("A");
    start("b");

    assertFenced("A");
  }

  @ParameterizedTest
  @ValueSource(strings = {GATEWAY, STAGING})
  void aWriteIsNotAcknowledgedUntilItsKeepersKnowThatItHasSettled(String gateway) {
    begin("abc");
    Request request = send(gateway, "A");
    simulator.lose = message -> isExecuted(request) && shipsTo("abc", message);
    simulator.run(2_000);

    assertTrue(isExecuted(request));
    assertFalse(request.isAcknowledged());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaThatIsAheadOfTheForcedStartFencesItsStoreAtOnce(boolean split) {
    begin("abc,d");
    SimulatedNode.Disk old = cluster.copyOf("a");
    if (split) {
      starve("c");
      amend(new LayoutChange.SplitShard(1));
      simulator.run(3_000);
    }
    writeWithoutC(GATEWAY);
    cluster.putBack("a", old);
    startWithout("b");

    assertFalse(answers(GATEWAY, 1, "d"));
    assertFenced("A");
    start("b");
    simulator.run(3_000);
  }

  /** Only a and c have the write, and a loses it. C is the only other store that c keeps. */
  @ParameterizedTest
  @CsvSource({"A, A", "AC, AC", "B, ''"})
  void itFencesJustItsStoresThatALostWriteNames(String written, String fenced) {
    begin("abc bde acd");
    SimulatedNode.Disk old = cluster.copyOf("a");
    starve("bde");
    answered(send(GATEWAY, written));
    kill("ac");
    loseLedger();
    cluster.putBack("a", old);
    startWithout("c");
    start("c");

    assertFenced(fenced);
  }

  /** The write reaches only c, which keeps A and C, and never settles. */
  @ParameterizedTest
  @CsvSource({"ABC, 1", "ABC, 2", "A, 2", "B, 2", "ABC, 0"})
  void aWriteThatNeverTookEffectFencesNothing(String written, int losses) {
    begin("abc dea cde");
    starve("abde");
    assertFalse(isExecuted(attempt(GATEWAY, written)));
    kill("c");
    for (int start = 0; start < Math.max(1, losses); start++) {
      if (start < losses) {
        loseLedger();
      }
      startWithout("c");
      write("ABC");
    }
    start("c");

    assertNeverFenced();
    write("ABC");
  }

  private void assertNeverFenced() {
    assertFenced("");
    assertFalse(cluster.chronicle.counts.containsKey("Fence"));
  }

  private void leaveAWriteOnA(String stores, String dead) {
    begin(stores);
    starve("bcd");
    attempt(GATEWAY, "A");
    kill(dead);
    loseLedger();
  }

  @Test
  void norDoesItHinderTheNextForcedStart() {
    leaveAWriteOnA("abc", "a");
    startWithout("a");
    write("A");
    kill("123c");
    start("a123b");
    startWithout("c");

    assertNeverFenced();
  }

  @Test
  void norTheReturnOfAWaivedStore() {
    leaveAWriteOnA("abc d", "abc");
    waive("A");
    start("abc");

    assertNeverFenced();
  }

  @Test
  void aFencedMinorityOfKeepersMayBeReplacedInstead() {
    begin("abc d");
    starve("bc");
    attempt(GATEWAY, "A");
    simulator.run(1_000);
    kill("ad");
    loseLedger();
    starve("");
    assertEquals("", force("B", "a"));
    assertServes();
    write("A");
    start("ad");
    assertFenced("A");
    wipe("a");

    assertFenced("");
  }
}
