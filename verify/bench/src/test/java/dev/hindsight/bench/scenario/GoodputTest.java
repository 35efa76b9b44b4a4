package dev.hindsight.bench.scenario;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class GoodputTest {
  @Test
  void endsJustBelowTheLimitFromEitherSide() {
    for (double first : new double[] {100, 100_000}) {
      double found = Goodput.search(first, rate -> rate <= 7000);
      assertTrue(found <= 7000 && found >= 7000 / 1.05, "found " + found);
    }
  }

  @Test
  void isZeroWhenNoRateHolds() {
    assertEquals(0, Goodput.search(1000, _ -> false));
  }
}
