package dev.hindsight.core;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class TermTableGrowthTest {
  /** An array of just over half a region, or just over a whole one, wastes as much as it holds. */
  @Test
  void itsArrayStaysUnderEachPowerOfTwo() {
    TermTable table = new TermTable();
    for (int i = 0; i < 100; i++) {
      table.intern(Term.string(i + "x".repeat(900)));
    }
    table.makeRoom(10_000, 0);
    for (int i = 100; i < 9000; i++) {
      long next = table.bytesToGrow(1, 1000);
      assertTrue(next == 0 || Long.highestOneBit(next + 64) < next * 3 / 4, "it grows to " + next);
      table.intern(Term.string(i + "x".repeat(900)));
    }
  }
}
