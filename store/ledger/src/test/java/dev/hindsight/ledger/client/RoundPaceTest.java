package dev.hindsight.ledger.client;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import java.util.function.LongToDoubleFunction;
import org.junit.jupiter.api.Test;

class RoundPaceTest {
  private static final long PERIOD_NANOS = 101_000_000;

  private final RoundPace pace = new RoundPace(0);
  private final Random random = new Random(1);
  private long nowNanos;

  /** The share of the time in which it is patient, if the rate of callers follows from the pace. */
  private double patience(int seconds, int loops, LongToDoubleFunction rateAtPace) {
    int patient = 0;
    for (int period = 0; period < 10 * seconds; period++) {
      double callers = rateAtPace.applyAsDouble(pace.nanos()) * PERIOD_NANOS / 1e9;
      nowNanos += PERIOD_NANOS;
      assertTrue(pace.isPeriodOver(nowNanos));
      pace.endPeriod(
          Math.max(0, Math.round(callers + random.nextGaussian() * Math.sqrt(callers))),
          loops,
          nowNanos);
      patient += pace.isPatient() ? 1 : 0;
    }
    return patient / (10.0 * seconds);
  }

  private static double rateOfWaitingClients(long paceNanos) {
    return 128 * 1e9 / (paceNanos + 1_000_000);
  }

  @Test
  void gathersCallersThatComeWhateverItDoes() {
    patience(5, 1, _ -> 3_000);
    assertTrue(patience(60, 1, _ -> 3_000) > 0.85);
  }

  @Test
  void staysQuickForClientsThatWaitForEachAnswer() {
    assertTrue(patience(60, 11, RoundPaceTest::rateOfWaitingClients) < 0.07);
  }

  @Test
  void noticesWhenClientsBeginToWait() {
    patience(30, 11, _ -> 40_000);
    patience(5, 11, RoundPaceTest::rateOfWaitingClients);
    assertTrue(patience(30, 11, RoundPaceTest::rateOfWaitingClients) < 0.07);
  }

  @Test
  void hardlyDelaysTheCallersOfAQuietNode() {
    patience(
        60,
        2,
        paceNanos -> {
          assertTrue(paceNanos < 200_000);
          return 100;
        });
  }
}
