package dev.hindsight.operators;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Aggregate.Kind;
import dev.hindsight.algebra.Algebra.SortKey;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The operators that see all of their input: groups, sorts, DISTINCT and slices. */
class ParallelAggregationTest extends OnSmallShard {
  private static final long ALL = Long.MAX_VALUE;
  private static final Aggregate COUNT_ROWS =
      new Aggregate(1, Kind.COUNT, false, true, List.of(), "");

  private static Aggregate ofSlotOne(int into, Kind kind, boolean distinct) {
    return new Aggregate(into, kind, distinct, false, List.of(operand("?1")), "");
  }

  private static SortKey up(String variable) {
    return new SortKey(operand(variable), false);
  }

  private static SortKey down(String variable) {
    return new SortKey(operand(variable), true);
  }

  private static String numbered(int count, IntFunction<String> row) {
    return IntStream.range(0, count).mapToObj(row).collect(Collectors.joining(", "));
  }

  @Test
  void unboundIsAGroupAndIsNotCounted() {
    List<Aggregate> counts =
        List.of(COUNT_ROWS, ofSlotOne(2, Kind.COUNT, false), ofSlotOne(3, Kind.COUNT, true));
    assertGives(
        "a 4 3 2, - 2 1 1, b 1 0 0",
        new Plan.Group(rows("a 1, - 1, a 1, b, a, -, a 2"), slots(0), counts),
        UNIT);
  }

  @Test
  void aggregatesSpanBatches() {
    List<Aggregate> aggregates =
        List.of(
            ofSlotOne(1, Kind.SUM, false),
            ofSlotOne(2, Kind.SUM, true),
            ofSlotOne(3, Kind.MIN, false),
            ofSlotOne(4, Kind.MAX, false));
    assertGives(
        "a 28 19 9 10, b 9 9 9 9",
        new Plan.Group(rows("a 9, b 9, a 10, a 9"), slots(0), aggregates),
        UNIT);
  }

  @Test
  void noRowsAreOneGroupOnlyWithoutKeys() {
    List<Aggregate> aggregates =
        List.of(COUNT_ROWS, ofSlotOne(2, Kind.MAX, false), ofSlotOne(3, Kind.SUM, false));
    assertGives("- 0 - 0", new Plan.Group(rows(""), slots(), aggregates), UNIT);
    assertGives("", new Plan.Group(rows(""), slots(0), aggregates), UNIT);
  }

  @Test
  void unboundSortsBeforeIrisAndThoseBeforeNumbers() {
    Plan mixed = rows("10, b, -, 9, a, 9");
    assertGivesInOrder("-, a, b, 9, 9, 10", new Plan.Order(mixed, List.of(up("?0")), ALL));
    assertGivesInOrder("10, 9, 9, b, a, -", new Plan.Order(mixed, List.of(down("?0")), ALL));
    assertGivesInOrder("", new Plan.Order(rows(""), List.of(up("?0")), ALL));
  }

  @Test
  void laterKeysBreakTiesEvenAtTheLastRowNeeded() {
    Plan tied = rows("b 1, a 1, b 3, a, b 2, a 2");
    List<SortKey> keys = List.of(up("?0"), down("?1"));
    assertGivesInOrder("a 2, a 1, a, b 3, b 2, b 1", new Plan.Order(tied, keys, ALL));
    assertGivesInOrder("a 2, a 1, a, b 3", new Plan.Order(tied, keys, 4));
    assertGivesInOrder("", new Plan.Order(tied, keys, 0));
  }

  @Test
  void aSortThatCutsAsItGoesKeepsLateRowsThatTie() {
    Plan many = rows(numbered(20_000, i -> i % 7 + " " + i));
    Operator best = Operators.compile(new Plan.Order(many, List.of(up("?0"), down("?1")), 2));
    assertEquals(split("0 19999, 0 19992"), output(new TestRun(1024, ALL), best, UNIT));
  }

  @Test
  void distinctKeepsTheFirstOfEachAndTellsUnboundFromBound() {
    assertGivesInOrder(
        "b 1, a, -, a 1, - 1",
        new Plan.Distinct(rows("b 1, a, -, a 1, a, b 1, -, - 1, a"), slots(0, 1)));
    assertGivesInOrder("-", new Plan.Distinct(rows("-, -, -"), slots()));
    assertGivesInOrder("", new Plan.Distinct(rows(""), slots(0)));
  }

  @Test
  void aSliceMayStartAndEndAnywhereInABatch() {
    for (int offset = 0; offset <= 7; offset++) {
      for (long limit : new long[] {0, 1, 2, 3, 4, 7, ALL}) {
        int first = offset;
        assertGivesInOrder(
            numbered(Math.clamp(6 - offset, 0, (int) Math.min(limit, 6)), i -> "" + (first + i)),
            new Plan.Window(rows(numbered(6, Integer::toString)), offset, limit));
      }
    }
  }

  @Test
  void aFullSliceStopsItsSource() {
    int[] pushed = {0};
    Plan endless =
        new Plan.External(
            (_, unit, sink) -> {
              do {
                pushed[0]++;
              } while (sink.accept(unit));
              return false;
            });
    Operator slice = Operators.compile(new Plan.Window(endless, 2, 3));
    assertEquals(split("-, -, -"), output(new TestRun(1, ALL), slice, UNIT));
    assertEquals(5, pushed[0]);
  }

  /** Each of 101 keys, of which one is unbound, comes with 1, 2 and 1 again, far apart. */
  private static Plan scattered() {
    return rows(
        numbered(
            303, i -> (i % 101 == 0 ? "-" : "" + i * 37 % 101) + (i / 101 == 1 ? " 2" : " 1")));
  }

  private static String perKey(String... rests) {
    return numbered(
        101 * rests.length,
        i -> (i < rests.length ? "-" : "" + i / rests.length) + " " + rests[i % rests.length]);
  }

  private List<String> spilled(Plan plan) {
    TestRun run = new TestRun(16, 1024);
    List<String> rows = output(run, Operators.spilling(plan), UNIT);
    assertTrue(run.spills > 0);
    assertStops(new TestRun(16, 1024), Operators.spilling(plan), UNIT);
    return rows;
  }

  private static List<String> sorted(List<String> rows) {
    return rows.stream().sorted().toList();
  }

  @Test
  void aSortThatSpillsKeepsItsOrderAndRepeats() {
    List<SortKey> keys = List.of(up("?0"), down("?1"));
    List<String> expected = split(perKey("2", "1", "1"));
    assertEquals(expected, spilled(new Plan.Order(scattered(), keys, ALL)));
    assertEquals(expected.subList(0, 50), spilled(new Plan.Order(scattered(), keys, 50)));
  }

  @Test
  void groupsThatSpillInPartsAreMerged() {
    List<Aggregate> aggregates =
        List.of(COUNT_ROWS, ofSlotOne(2, Kind.SUM, false), ofSlotOne(3, Kind.COUNT, true));
    assertEquals(
        sorted(split(perKey("3 4 2"))),
        sorted(spilled(new Plan.Group(scattered(), slots(0), aggregates))));
  }

  @Test
  void aDistinctThatSpillsRepeatsNoRowThatHasPassed() {
    assertEquals(
        sorted(split(perKey("1", "2"))),
        sorted(spilled(new Plan.Distinct(scattered(), slots(0, 1)))));
  }

  @Test
  void aDistinctThatSpillsKeepsASortsOrder() {
    Plan ordered = new Plan.Order(scattered(), List.of(up("?0"), down("?1")), ALL);
    assertEquals(split(perKey("2", "1")), spilled(new Plan.Distinct(ordered, slots(0, 1))));
  }
}
