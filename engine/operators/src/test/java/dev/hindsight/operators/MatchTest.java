package dev.hindsight.operators;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Patterns and paths. */
class MatchTest extends OnSmallShard {
  @Test
  void aTripleInTwoGraphsIsOnceInTheDefaultGraph() {
    assertGives("a b, b c, c a, c d, e e", match("?0 next ?1"), UNIT);
    assertGives("b g, b h", match("a next ?0 ?1"), UNIT);
    assertGives("next b", match("a ?0 ?1 h"), UNIT);
  }

  @Test
  void eachInputRowIsExtendedAsOftenAsItComes() {
    assertGives("c a, c d, c a, c d, a b", match("?0 next ?1"), "c, d, c, a");
  }

  @Test
  void rowsOfOneBatchMayBindDifferentPlaces() {
    assertGives(
        "a b, c d, b c, a b, b c, c a, c d, e e", match("?0 next ?1"), "a, - d, b c, b a, -");
  }

  @Test
  void aTermThatTheShardLacksMatchesNothing() {
    assertGives("", match("?0 unknown ?1"), UNIT);
    assertGives("", match("?0 next ?1 unknown"), UNIT);
    assertGives("a b unknown", match("?0 next ?1"), "unknown, a - unknown");
  }

  @Test
  void aRepeatedVariableMustAgree() {
    assertGives("e", match("?0 next ?0"), UNIT);
    assertGives("e, e", match("?0 next ?0"), "a, e, -");
  }

  @Test
  void oneMatchMayBeEnough() {
    Plan first =
        new Plan.Sequence(
            List.of(Plan.Stage.uncounted(Plan.Match.of(match("?0 next ?1").places(), true), 1)));
    assertGives("c, a, c", first, "c, d, a, c");
  }

  @Test
  void aCountAgreesWithTheMatchesAndIsNoRowForNone() {
    assertGives("5", new Plan.Count(match("?1 next ?2"), 0), UNIT);
    assertGives("6", new Plan.Count(match("?1 next ?2 ?3"), 0), UNIT);
    assertGives("", new Plan.Count(match("d next ?1"), 0), UNIT);
  }

  private static Plan path(boolean reflexive, boolean transitive) {
    return new Plan.Closure(
        0,
        1,
        match("?2 next ?3"),
        2,
        3,
        reflexive,
        transitive,
        slots(),
        match("?2 next ?3"),
        false);
  }

  @Test
  void aPathReachesEachNodeOfACycleOnce() {
    assertGives("a a, a b, a c, a d, e e", path(false, true), "a, d, e");
    assertGives("a a, a b, a c, a d, d d, e e", path(true, true), "a, d, e");
    assertGives("a a, a b, d d, e e", path(true, false), "a, d, e");
  }

  @Test
  void aPathKeepsItsInputsRepeatsAndBoundEnds() {
    assertGives("b d, b d, e e", path(false, true), "b d, d b, b d, d d, e");
  }

  @Test
  void aPathOfNoStepsNeedsNoData() {
    assertGives("unknown unknown", path(true, true), "unknown");
    assertGives("", path(false, true), "unknown");
  }

  @Test
  void aPathStaysInOneGraph() {
    Plan path =
        new Plan.Closure(0, 1, match("?3 next ?4 ?2"), 3, 4, false, true, slots(2), null, false);
    assertGives("a b h", path, "a - h, b - h");
    assertGives("a a g, a b g, a c g, a d g, a b h", path, "a");
  }
}
