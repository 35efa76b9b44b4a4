package dev.hindsight.learning;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ContestTest {
  @Test
  void noPlanWinsWhereNoneHasAnyWork() {
    Contest contest = new Contest(0);

    contest.add(0, 0);

    assertFalse(contest.isWon());
  }

  @Test
  void aMuchCheaperPlanWinsOnceItHasBeatenAMeanRunsWorth() {
    Contest contest = new Contest(1000);
    contest.add(100, 900);
    assertFalse(contest.isWon());

    contest.add(120, 1200);

    assertTrue(contest.isWon());
  }

  @Test
  void winningOnManyLightQueriesDoesNotMakeUpForAHeavyOne() {
    Contest contest = new Contest(3000);
    contest.add(50, 100);
    contest.add(50, 100);
    contest.add(11_000, 10_000);

    assertFalse(contest.isWon());
    assertTrue(contest.isHopeless());
  }

  @Test
  void theCutOffCarriesOverWhatTheChallengerSaved() {
    Contest contest = new Contest(1000);
    assertEquals(1500, contest.cutOff(1000));

    contest.add(400, 1000);

    assertEquals(2100, contest.cutOff(1000));
  }

  @Test
  void anEqualPlanRarelyWinsOnNoise() {
    Random random = new Random(1);
    int wins = 0;
    for (int round = 0; round < 2000; round++) {
      Contest contest = new Contest(1000);
      while (contest.pairs() < 12 && !contest.isWon() && !contest.isHopeless()) {
        double weight = 1000 * Math.exp(random.nextGaussian() - 0.5);
        contest.add(
            weight * Math.exp(0.2 * random.nextGaussian()),
            weight * Math.exp(0.2 * random.nextGaussian()));
      }
      wins += contest.isWon() ? 1 : 0;
    }
    assertTrue(wins < 100, wins + " of 2000");
  }
}
