package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Release;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.replica.SimulatedNode;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every disk is put back but that of keeper c, which has seen more eras than then follow. */
class LateKeeperScenesTest extends ForkedScene {
  private Position leaveAWriteOnC() {
    begin("abc d e");
    Map<String, SimulatedRaft.Disk> ledger = cluster.copyOfLedger();
    Map<String, SimulatedNode.Disk> old =
        Plan.letters("abdepqr").stream().collect(Collectors.toMap(node -> node, cluster::copyOf));
    for (int restart = 0; restart < 4; restart++) {
      start("123");
      assertServes();
    }
    String name = write("A").name();
    Position written = cluster.chronicle.newest().writes.get(name).position();
    simulator.run(1_000);
    kill("c");
    putBack(ledger);
    old.forEach(cluster::putBack);
    assertServes();
    assertTrue(catalog().timeline().era() < written.era(), catalog().timeline()::toString);
    return written;
  }

  @ParameterizedTest
  @CsvSource({"0, false", "8, false", "0, true", "8, true"})
  void itFencesItsOwnStoreAndTheOthersGoOn(int laterWrites, boolean inAPowerCut) {
    Position lost = leaveAWriteOnC();
    for (int i = 0; i < laterWrites; i++) {
      write("A");
    }
    Request later = write("B");
    if (inAPowerCut) {
      cutPower();
    }
    start("c");
    simulator.run(3_000);
    assertServes();
    assertFenced("A");
    assertTrue(isExecuted(later));
    assertEquals(0, catalog().timeline().name());
    assertTrue(
        cluster.chronicle.inspect("c").stream().anyMatch(log -> log.lineage().contains(lost)));
    cutPower();
    assertServes();
    write("BC");
  }

  /** A node of an earlier release might delete the log that gives way, or serve its commits. */
  @Test
  void noLogGivesWayBeforeTheUpgradeIsFinished() {
    leaveAWriteOnC();
    simulator.level = Release.SECOND_LEVEL;
    start("c");
    simulator.run(3_000);
    assertWaitsFor("an operator");
    simulator.level = Release.THIRD_LEVEL;
    assertServes();
    assertFenced("A");
  }
}
