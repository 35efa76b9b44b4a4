package dev.hindsight.rdf;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class StrictLabelsTest {
  private static void assertNamedByItsAnswer(String label) {
    assertEquals(
        label, StrictLabels.undo(StrictLabels.of(new Slice().set(Term.blank(label))).text()));
  }

  @Test
  void theLabelInAnAnswerNamesItsNode() {
    assertNamedByItsAnswer("a:b");
    assertNamedByItsAnswer("hex-6e");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void evenOneThatAnEarlierReleaseStoredUnderTheLabelOfAnother() {
    assertNamedByItsAnswer("hex-613a62");
  }
}
