package dev.hindsight.query.plan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class PlanComparisonTest {
  @Test
  void aPlanThatIsSlightlySlowerKeepsItsPlaceButCannotGainOne() {
    PlanComparison keeping = PlanComparison.forRenewal();
    PlanComparison entering = PlanComparison.forEntry();

    for (int pair = 0; pair < 5; pair++) {
      keeping.add(105, 100, true);
      entering.add(105, 100, true);
    }

    assertEquals(PlanComparison.Verdict.HOLDS, keeping.verdict());
    assertEquals(PlanComparison.Verdict.FAILS, entering.verdict());
  }

  @Test
  void aPlanTwiceAsSlowSeldomHoldsAndOneTwiceAsQuickSeldomFails() {
    assertTrue(share(PlanComparison::forRenewal, 2, PlanComparison.Verdict.HOLDS) < 0.02);
    assertTrue(share(PlanComparison::forRenewal, 0.5, PlanComparison.Verdict.FAILS) < 0.002);
  }

  @Test
  void theDuelThatRevokesErrsLessOftenEitherWay() {
    assertTrue(share(PlanComparison::forRevocation, 0.9, PlanComparison.Verdict.FAILS) < 0.005);
    assertTrue(share(PlanComparison::forRenewal, 0.9, PlanComparison.Verdict.FAILS) > 0.02);
    assertTrue(share(PlanComparison::forRevocation, 1.3, PlanComparison.Verdict.HOLDS) < 0.02);
    assertTrue(share(PlanComparison::forRenewal, 1.3, PlanComparison.Verdict.HOLDS) > 0.2);
  }

  @Test
  void oneThatEndsEarlyGoesByThePairsThatItHas() {
    PlanComparison duel = PlanComparison.forRevocation();
    duel.endEarly();
    assertEquals(PlanComparison.Verdict.UNDECIDED, duel.verdict());
    duel.add(2, 1, true);
    duel.endEarly();
    assertEquals(PlanComparison.Verdict.FAILS, duel.verdict());
  }

  @Test
  void aVerdictThatStalledPairsTippedIsNotBorneOut() {
    PlanComparison tipped = PlanComparison.forRevocation();
    PlanComparison clear = PlanComparison.forRevocation();
    for (int pair = 0; pair < 60; pair++) {
      tipped.add(pair % 2 == 0 && pair >= 4 ? 1 : 2, 1, pair >= 4);
      clear.add(pair % 2 == 0 && pair >= 8 ? 1 : 2, 1, pair >= 4);
    }

    assertEquals(PlanComparison.Verdict.FAILS, tipped.verdict());
    assertFalse(tipped.isBorneOut());
    assertTrue(clear.isBorneOut());
  }

  @Test
  void oneRoutIsEnough() {
    PlanComparison duel = PlanComparison.forRenewal();
    duel.addRout(true);
    assertEquals(PlanComparison.Verdict.HOLDS, duel.verdict());
  }

  @Test
  void oneSlowRunRevokesNothing() {
    PlanComparison duel = PlanComparison.forRenewal();
    duel.add(2_000_000_000L, 1_000_000, true);
    assertEquals(PlanComparison.Verdict.UNDECIDED, duel.verdict());
  }

  private static double share(
      Supplier<PlanComparison> kind, double slowdown, PlanComparison.Verdict verdict) {
    Random random = new Random(1);
    int count = 0;
    for (int round = 0; round < 5000; round++) {
      PlanComparison duel = kind.get();
      while (duel.verdict() == PlanComparison.Verdict.UNDECIDED) {
        duel.add((long) (1e6 * slowdown * Math.exp(0.4 * random.nextGaussian())), 1_000_000, true);
      }
      count += duel.verdict() == verdict ? 1 : 0;
    }
    return count / 5000.0;
  }
}
