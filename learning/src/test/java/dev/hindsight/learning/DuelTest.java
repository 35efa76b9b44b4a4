package dev.hindsight.learning;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class DuelTest {
  @Test
  void aPlanThatIsSlightlySlowerKeepsItsPlaceButCannotGainOne() {
    Duel keeping = Duel.forRenewal();
    Duel entering = Duel.forEntry();

    for (int pair = 0; pair < 5; pair++) {
      keeping.add(105, 100, true);
      entering.add(105, 100, true);
    }

    assertEquals(Duel.Verdict.HOLDS, keeping.verdict());
    assertEquals(Duel.Verdict.FAILS, entering.verdict());
  }

  @Test
  void aPlanTwiceAsSlowSeldomHoldsAndOneTwiceAsQuickSeldomFails() {
    assertTrue(share(Duel::forRenewal, 2, Duel.Verdict.HOLDS) < 0.02);
    assertTrue(share(Duel::forRenewal, 0.5, Duel.Verdict.FAILS) < 0.002);
  }

  @Test
  void theDuelThatRevokesErrsLessOftenEitherWay() {
    assertTrue(share(Duel::forRevocation, 0.9, Duel.Verdict.FAILS) < 0.005);
    assertTrue(share(Duel::forRenewal, 0.9, Duel.Verdict.FAILS) > 0.02);
    assertTrue(share(Duel::forRevocation, 1.3, Duel.Verdict.HOLDS) < 0.02);
    assertTrue(share(Duel::forRenewal, 1.3, Duel.Verdict.HOLDS) > 0.2);
  }

  @Test
  void oneThatEndsEarlyGoesByThePairsThatItHas() {
    Duel duel = Duel.forRevocation();
    duel.endEarly();
    assertEquals(Duel.Verdict.UNDECIDED, duel.verdict());
    duel.add(2, 1, true);
    duel.endEarly();
    assertEquals(Duel.Verdict.FAILS, duel.verdict());
  }

  @Test
  void aVerdictThatStalledPairsTippedIsNotBorneOut() {
    Duel tipped = Duel.forRevocation();
    Duel clear = Duel.forRevocation();
    for (int pair = 0; pair < 60; pair++) {
      tipped.add(pair % 2 == 0 && pair >= 4 ? 1 : 2, 1, pair >= 4);
      clear.add(pair % 2 == 0 && pair >= 8 ? 1 : 2, 1, pair >= 4);
    }

    assertEquals(Duel.Verdict.FAILS, tipped.verdict());
    assertFalse(tipped.isBorneOut());
    assertTrue(clear.isBorneOut());
  }

  @Test
  void oneRoutIsEnough() {
    Duel duel = Duel.forRenewal();
    duel.addRout(true);
    assertEquals(Duel.Verdict.HOLDS, duel.verdict());
  }

  @Test
  void oneSlowRunRevokesNothing() {
    Duel duel = Duel.forRenewal();
    duel.add(2_000_000_000L, 1_000_000, true);
    assertEquals(Duel.Verdict.UNDECIDED, duel.verdict());
  }

  private static double share(Supplier<Duel> kind, double slowdown, Duel.Verdict verdict) {
    Random random = new Random(1);
    int count = 0;
    for (int round = 0; round < 5000; round++) {
      Duel duel = kind.get();
      while (duel.verdict() == Duel.Verdict.UNDECIDED) {
        duel.add((long) (1e6 * slowdown * Math.exp(0.4 * random.nextGaussian())), 1_000_000, true);
      }
      count += duel.verdict() == verdict ? 1 : 0;
    }
    return count / 5000.0;
  }
}
