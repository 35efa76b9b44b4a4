package dev.hindsight.learning;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import org.junit.jupiter.api.Test;

class PairedComparisonTest {
  @Test
  void noPlanWinsWhereNoneHasAnyWork() {
    PairedComparison comparison = new PairedComparison(0, QuerySample.SIZE, false);

    comparison.add(0, 0);

    assertFalse(comparison.isWon());
  }

  @Test
  void aHeavyPlanWinsOnTwoQueriesButOnlyByAWideMargin() {
    assertTrue(onTwoHeavyQueries(0.6, false).isWon());
    assertFalse(onTwoHeavyQueries(0.8, false).isWon());
    assertFalse(onTwoHeavyQueries(0.6, true).isWon());
  }

  private static PairedComparison onTwoHeavyQueries(double ratio, boolean onCopy) {
    PairedComparison comparison = new PairedComparison(1e6, 2, onCopy);
    comparison.add(ratio * 1e6, 1e6);
    comparison.add(ratio * 1e6, 1e6);
    return comparison;
  }

  @Test
  void aMuchCheaperPlanWinsOnceItHasBeatenAMeanRunsWorth() {
    PairedComparison comparison = new PairedComparison(1000, QuerySample.SIZE, false);
    comparison.add(100, 900);
    assertFalse(comparison.isWon());

    comparison.add(120, 1200);

    assertTrue(comparison.isWon());
  }

  @Test
  void winningOnManyLightQueriesDoesNotMakeUpForAHeavyOne() {
    PairedComparison comparison = new PairedComparison(3000, QuerySample.SIZE, false);
    comparison.add(50, 100);
    comparison.add(50, 100);
    comparison.add(11_000, 10_000);

    assertFalse(comparison.isWon());
    assertTrue(comparison.isHopeless());
  }

  @Test
  void theCutOffCarriesOverWhatTheChallengerSaved() {
    PairedComparison comparison = new PairedComparison(1000, QuerySample.SIZE, false);
    assertEquals(1500, comparison.cutOff(1000));

    comparison.add(400, 1000);

    assertEquals(2100, comparison.cutOff(1000));
  }

  @Test
  void anEqualPlanRarelyWinsOnNoise() {
    Random random = new Random(1);
    int wins = 0;
    for (int round = 0; round < 2000; round++) {
      PairedComparison comparison = new PairedComparison(1000, QuerySample.SIZE, false);
      while (comparison.pairs() < 12 && !comparison.isWon() && !comparison.isHopeless()) {
        double weight = 1000 * Math.exp(random.nextGaussian() - 0.5);
        comparison.add(
            weight * Math.exp(0.2 * random.nextGaussian()),
            weight * Math.exp(0.2 * random.nextGaussian()));
      }
      wins += comparison.isWon() ? 1 : 0;
    }
    assertTrue(wins < 100, wins + " of 2000");
  }
}
