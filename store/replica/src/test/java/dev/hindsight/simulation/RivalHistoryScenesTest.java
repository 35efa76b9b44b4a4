package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.LayoutChange.AddStore;
import dev.hindsight.catalog.LayoutChange.DropStore;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.log.Position;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two forced starts never hear of each other. Both waive store A. Each also waives one of B and C,
 * drops it, and adds it again on its own nodes. So whichever goes on, every store that counts has
 * writes that it lacks.
 */
class RivalHistoryScenesTest extends Scene {
  /** A history, and where it has a write to both stores. */
  private record History(long name, Position write) {}

  private History runAlone(String nodes, String waived) {
    start(nodes);
    loseLedger();
    waive("A" + waived);
    amend(new DropStore(waived), new AddStore(waived, List.of(Plan.letters(nodes))));
    History history = new History(catalog().timeline().name(), placeOf(write(OPERATOR, "BC")));
    kill(nodes);
    wipe("pqr");
    return history;
  }

  private List<History> meet(String first, String second) {
    begin("a " + first + " " + second);
    kill("a" + second);
    History one = runAlone(first, "C");
    History other = runAlone(second, "B");
    start("a" + first + second);
    loseLedger();
    assertWaitsFor("several histories");
    return List.of(one, other);
  }

  private String choose(History history, String waived) {
    return cluster
        .await(cluster.operator.force(Plan.letters(waived), List.of(), history.name))
        .orElseThrow();
  }

  @ParameterizedTest
  @CsvSource({
    "b, c, 0, " + Release.THIRD_LEVEL,
    "b, c, 1, " + Release.SECOND_LEVEL,
    "bcd, efg, 0, " + Release.SECOND_LEVEL,
    "bcd, efg, 1, " + Release.THIRD_LEVEL
  })
  void eitherGoesOnWithAllStoresFencedAndASalvageFindsTheOthersWrite(
      String first, String second, int chosen, int level) {
    simulator.level = level;
    List<History> both = meet(first, second);

    assertContains("store B holds writes", choose(both.get(chosen), ""));
    assertContains("store C holds writes", choose(both.get(chosen), "B"));
    assertEquals("", choose(both.get(chosen), "BC"));
    assertServes();
    assertFenced("BC");
    for (String store : List.of("B", "C")) {
      assertFalse(answered(send(OPERATOR, store)).isAcknowledged());
      assertEquals(Optional.of(true), cluster.await(cluster.operator.salvage(store(store), true)));
      assertTrue(
          cluster.clients.salvaged.get(store).stream()
              .anyMatch(log -> log.contains(both.get(1 - chosen).write)));
    }
    assertFenced("");
    write(OPERATOR, "ABC");
  }

  @Test
  void theyAreFencedBeforeAnyKeeperSaysSo() {
    History chosen = meet("b", "c").getFirst();
    assertEquals("", choose(chosen, "BC"));
    await(() -> catalog().timeline().ancestry().replaced().contains(chosen.name));
    assertEquals(2, cluster.operator.fenced().size());
  }
}
