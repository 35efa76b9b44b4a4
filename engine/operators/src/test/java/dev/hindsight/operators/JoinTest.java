package dev.hindsight.operators;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The operators that combine two patterns. */
class JoinTest extends OnSmallShard {
  private static final int ORIGIN = WIDTH - 1;

  private static Plan join(String right) {
    return new Plan.HashJoin(rows(right), slots(0, 1));
  }

  private static Plan minus(String right) {
    return new Plan.Minus(rows(right), slots(0, 1));
  }

  @Test
  void aJoinMultipliesRepeats() {
    assertGives("a 1, a 1, a 1, a 1, b 2", join("a 1, b 2, a 1, c 3"), "a, b, d, a");
  }

  @Test
  void unboundJoinsWithAnythingOnEitherSide() {
    assertGives("a 1, a 2, a 1, b 1, b 2, b 2", join("a 1, - 2, b"), "a, - 1, b 2");
    assertGives("a 1 x, - 2 x", join("a 1, - 2"), "- - x");
  }

  @Test
  void aJoinWithNoRowIsEmptyAndWithAnEmptyRowChangesNothing() {
    assertGives("", join(""), "a, -");
    assertGives("a, -", join(UNIT), "a, -");
  }

  @Test
  void inlineRowsMayLeaveASlotOpen() {
    Plan values =
        new Plan.Values(
            slots(0, 1),
            List.of(List.of(operand("a"), operand("?1")), List.of(operand("b"), operand("2"))));
    assertGives("a 1, a, b 2", values, "- 1, -");
    assertGives("", new Plan.Values(slots(0), List.of()), UNIT);
  }

  @Test
  void optionalKeepsEachRowThatItCannotExtendOnce() {
    Plan optional = new Plan.LeftJoin(match("?0 age ?1"), ORIGIN);
    assertGives("a 1, b 2, b 3, c, c, a 1", optional, "a, b, c, c, a");
    assertGives("b 9, b 3, a 1", optional, "b 9, b 3, - 1");
    assertGives("a, -", new Plan.LeftJoin(join(""), ORIGIN), "a, -");
  }

  @Test
  void nestedOptionalsKeepTheirRowsApart() {
    Plan inner =
        new Plan.Sequence(
            List.of(
                Plan.Stage.uncounted(match("?0 next ?1")),
                Plan.Stage.uncounted(new Plan.LeftJoin(match("?1 age ?2"), ORIGIN - 1))));
    assertGives("a b 2, a b 3, d, c a 1, c d", new Plan.LeftJoin(inner, ORIGIN), "a, d, c");
  }

  @Test
  void existsMarksEachRowOnce() {
    assertGives(
        "b - true, c - false, b - true, - - true",
        new Plan.Exists(match("?0 age ?1"), ORIGIN, 2),
        "b, c, b, -");
  }

  @Test
  void minusRemovesCompatibleRowsAndKeepsRepeatsOfTheOthers() {
    assertGives("a 2, c, c", minus("a 1, b, b"), "a 1, a 2, a, b 5, c, c");
  }

  @Test
  void minusRemovesNothingWithoutASharedBinding() {
    assertGives("- 1, -", minus("a, -"), "- 1, -, a");
    assertGives("a, a", minus(""), "a, a");
  }

  @Test
  void aUnionKeepsRepeatsAndLeavesOtherBranchesSlotsUnbound() {
    Plan age = match("?0 age ?1");
    assertGives(
        "a 1, a - b, a 1, c - a, c - d",
        new Plan.Union(List.of(age, join(""), match("?0 next ?2"), age)),
        "a, c, d");
    assertGives("", new Plan.Union(List.of()), UNIT);
  }
}
