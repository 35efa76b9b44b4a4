package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionPolicyTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1000 * MILLI;
  private static final long TIMEOUT = 10 * SECOND;

  private static Forecast behind(int ahead, long waitNanos) {
    return new Forecast.Queueing(
        new QueueEstimate(ahead, waitNanos, ahead, waitNanos), Thresholds.WAIT_SHARE, true);
  }

  @Test
  void aWaitThatRefusesAYoungRequestIsBorneByAnOldOne() {
    Forecast wait = behind(50, 3 * SECOND);
    assertTrue(AdmissionPolicy.refuses(wait, 0, TIMEOUT));
    assertFalse(AdmissionPolicy.refuses(wait, 0, 3 * TIMEOUT));
    assertFalse(AdmissionPolicy.refuses(wait, SECOND, TIMEOUT));
    assertTrue(AdmissionPolicy.refuses(behind(500, 3 * SECOND), SECOND, TIMEOUT));
  }

  @Test
  void anEstimateOfWorkCountsInFullOnlyFromHalfOfTheTimeout() {
    Forecast work = new Forecast.Working(12 * SECOND);
    assertFalse(AdmissionPolicy.refuses(work, SECOND, 9 * SECOND));
    assertTrue(AdmissionPolicy.refuses(work, 5 * SECOND, 5 * SECOND));
    assertFalse(AdmissionPolicy.refuses(new Forecast.Working(4 * SECOND), 5 * SECOND, 5 * SECOND));
  }

  /** The loop serves in order, and each request takes {@code micros} on average. */
  @ParameterizedTest
  @CsvSource({
    "30, 0.8",
    "30, 2",
    "30, 5",
    "125, 0.8",
    "125, 2",
    "125, 5",
    "600, 0.8",
    "600, 2",
    "600, 5",
    "5000, 0.8",
    "5000, 2",
    "5000, 5"
  })
  void onACoreOfAnySpeedOnlyTheExcessIsRefused(long micros, double load) {
    long costNanos = 1000 * micros;
    long settled = Thresholds.WARMING_NANOS + 5 * SECOND;
    long end = settled + 5 * SECOND;
    LoadShedder shedder = new LoadShedder("requests", Thresholds.WAIT_SHARE, true);
    Random random = new Random(1);
    ArrayDeque<Long> ends = new ArrayDeque<>();
    long workedNanos = 0;
    long longestNanos = 0;
    int refused = 0;
    for (long now = 0; now < end; ) {
      while (!ends.isEmpty() && ends.element() <= now) {
        ends.remove();
      }
      long nanos = ends.size() * costNanos;
      QueueEstimate queue = new QueueEstimate(ends.size(), nanos, ends.size(), nanos);
      if (shedder.objection(queue, false, 0, TIMEOUT, now) != null) {
        refused++;
      } else {
        long own = (long) (random.nextExponential() * (double) costNanos);
        ends.add((ends.isEmpty() ? now : ends.getLast()) + own);
        workedNanos += now > settled ? own : 0;
        longestNanos = Math.max(longestNanos, now > settled ? ends.getLast() - now : 0);
      }
      double offered = now < Thresholds.WARMING_NANOS ? 0.5 : load;
      now += (long) (random.nextExponential() * (double) costNanos / offered);
    }

    assertEquals(load > 1, refused > 0, refused + " refused");
    assertEquals(Math.min(1, load), (double) workedNanos / (double) (end - settled), 0.1);
    assertTrue(longestNanos < Math.max(20 * MILLI, 70 * costNanos), longestNanos + " ns");
  }
}
