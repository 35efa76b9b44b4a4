package dev.hindsight.rdf;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StrictLabelsTest {
  private static String inTurtle(String label) {
    return StrictLabels.of(new Slice().set(Term.blank(label))).text();
  }

  /** The last two are what 0.5.0 printed for "a:b" and for that label, and let a patch store. */
  @ParameterizedTest
  @ValueSource(strings = {"a:b", "hex-6e", "hex-613a62", "hex-6865782d363133613632"})
  void theLabelInAnyAnswerNamesItsNode(String stored) {
    assertEquals(Term.blank(stored), TermRules.term("s", "_:" + stored));
    assertEquals(Term.blank(stored), TermRules.term("s", "_:" + inTurtle(stored)));
  }

  @Test
  void aLabelThatOnlyLooksGivenStaysApart() {
    String stored = inTurtle("a:b").replace("613a62", "6e");
    assertEquals(stored, StrictLabels.undo(stored));
    assertNotEquals(stored, inTurtle(stored));
    assertEquals(stored, StrictLabels.undo(inTurtle(stored)));
  }
}
