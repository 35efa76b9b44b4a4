package dev.hindsight.learning;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import org.junit.jupiter.api.Test;

class DuelTest {
  @Test
  void aPlanThatIsSlightlySlowerKeepsItsPlaceButCannotGainOne() {
    Duel keeping = new Duel();
    Duel entering = Duel.forEntry();

    for (int pair = 0; pair < 5; pair++) {
      keeping.add(105, 100);
      entering.add(105, 100);
    }

    assertEquals(Duel.Verdict.HOLDS, keeping.verdict());
    assertEquals(Duel.Verdict.FAILS, entering.verdict());
  }

  @Test
  void aPlanTwiceAsSlowSeldomHoldsAndOneTwiceAsQuickSeldomFails() {
    assertTrue(share(2, Duel.Verdict.HOLDS) < 0.02);
    assertTrue(share(0.5, Duel.Verdict.FAILS) < 0.002);
  }

  @Test
  void oneRoutIsEnough() {
    Duel duel = new Duel();
    duel.addRout();
    assertEquals(Duel.Verdict.HOLDS, duel.verdict());
  }

  @Test
  void oneSlowRunRevokesNothing() {
    Duel duel = new Duel();
    duel.add(2_000_000_000L, 1_000_000);
    assertEquals(Duel.Verdict.UNDECIDED, duel.verdict());
  }

  private static double share(double slowdown, Duel.Verdict verdict) {
    Random random = new Random(1);
    int count = 0;
    for (int round = 0; round < 5000; round++) {
      Duel duel = new Duel();
      while (duel.verdict() == Duel.Verdict.UNDECIDED) {
        duel.add((long) (1e6 * slowdown * Math.exp(0.4 * random.nextGaussian())), 1_000_000);
      }
      count += duel.verdict() == verdict ? 1 : 0;
    }
    return count / 5000.0;
  }
}
