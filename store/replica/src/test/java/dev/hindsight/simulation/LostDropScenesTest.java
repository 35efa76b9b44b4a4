package dev.hindsight.simulation;

import dev.hindsight.catalog.LayoutChange.AddStore;
import dev.hindsight.catalog.LayoutChange.DropStore;
import dev.hindsight.core.Release;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only a keeps the drop of store B. Then the ledger is lost, and A is waived. */
class LostDropScenesTest extends Scene {
  private void loseTheDrop() {
    begin("a b");
    kill("b");
    amend(new DropStore("B"));
    kill("a");
    loseLedger();
    start("b");
    waive("A");
  }

  /** A leader of release 0.5.0 expects a fence only from a store's own keepers. */
  @ParameterizedTest
  @CsvSource({
    Release.THIRD_LEVEL + ", false, B",
    Release.THIRD_LEVEL + ", true, B",
    Release.SECOND_LEVEL + ", false, ''"
  })
  void theWitnessFencesTheStoreFromTheThirdLevel(int level, boolean written, String fenced) {
    simulator.level = level;
    loseTheDrop();
    if (written) {
      write("B");
    }
    start("a");

    assertFenced(fenced);
  }

  /** Two witnesses keep the drop of C, which is silent in the forced start too. */
  private void loseTheDropAndWaiveItsStore() {
    begin("a b c d");
    kill("cd");
    amend(new DropStore("C"));
    kill("ab");
    loseLedger();
    start("d");
    waive("ABC");
  }

  @Test
  void aStoreThatIsStillWaivedIsFencedWhenItReturns() {
    loseTheDropAndWaiveItsStore();
    start("ab");
    simulator.run(5_000);
    start("c");

    assertFenced("C");
  }

  @Test
  void aStoreThatWasDroppedAgainAndAddedAnewIsLeftAlone() {
    loseTheDropAndWaiveItsStore();
    amend(new DropStore("C"), new AddStore("C", List.of(List.of("d"))));
    write("C");
    start("abc");

    assertFenced("");
  }
}
