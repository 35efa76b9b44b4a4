package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Refusal;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.LongSummaryStatistics;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A client sends at its own pace over a fixed number of connections, to a loop that does 8,000
 * requests a second and reads its sockets between turns. What finds no connection waits in the
 * client, where the gate cannot see it.
 */
class FullPoolTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1000 * MILLI;
  private static final long COST = SECOND / 8000;
  private static final long START = Thresholds.WARMING_NANOS + SECOND;
  private static final long SETTLED = START + 5 * SECOND;
  private static final long END = SETTLED + 20 * SECOND;

  private final LoadShedder shedder = new LoadShedder("requests", Thresholds.WAIT_SHARE, true);
  private final LongSummaryStatistics answers = new LongSummaryStatistics();
  private final LongSummaryStatistics refusals = new LongSummaryStatistics();

  private long refusalCost;

  /** The client stops for 20 ms twice a second, as for its garbage. */
  private void offer(double load, int connections) {
    Random random = new Random(1);
    ArrayDeque<Long> idleSince = new ArrayDeque<>(Collections.nCopies(connections, 0L));
    ArrayDeque<Long> queue = new ArrayDeque<>();
    long due = 0;
    long refusedAt = -SECOND;
    for (long now = 0; now < END; now += COST / 10) {
      boolean paused = now % (500 * MILLI) < 20 * MILLI;
      for (int free = paused ? 0 : idleSince.size(); free > 0 && due <= now; free--) {
        shedder.overload.connectionWasIdle(now - idleSince.remove());
        int count = queue.size();
        try {
          shedder.judge(
              new QueueEstimate(count, count * COST, count, count * COST), false, 10 * SECOND, now);
          queue.add(due);
        } catch (Refusal _) {
          now += refusalCost;
          refusedAt = now;
          idleSince.add(now);
          record(refusals, due, now);
        }
        due += (long) (random.nextExponential() * COST / (due < START ? 0.7 : load));
      }
      long turnEnd = now + (now - refusedAt < 50 * MILLI ? MILLI : 4 * MILLI);
      while (now < turnEnd && !queue.isEmpty()) {
        now += COST;
        idleSince.add(now);
        record(answers, queue.remove(), now);
      }
    }
  }

  private static void record(LongSummaryStatistics latencies, long due, long now) {
    if (now > SETTLED) {
      latencies.accept(now - due);
    }
  }

  private void assertPrompt() {
    assertTrue(answers.getCount() > 0.9 * (END - SETTLED) / COST, answers.toString());
    assertTrue(answers.getMax() < 60 * MILLI, answers.toString());
    assertTrue(refusals.getMax() < 40 * MILLI, refusals.toString());
  }

  @ParameterizedTest
  @CsvSource({"1.05, 150", "1.2, 150", "2, 150", "5, 150", "1.2, 64", "2, 64"})
  void theExcessIsRefusedAndDoesNotWaitInTheClient(double load, int connections) {
    offer(load, connections);
    assertPrompt();
  }

  @ParameterizedTest
  @CsvSource({"0.9, 1000", "0.9, 150", "0.8, 64", "0.8, 17"})
  void aPoolThatIsFullOnlyAfterPausesIsNotRefused(double load, int connections) {
    offer(load, connections);
    assertEquals(0, refusals.getCount());
  }

  /** At the cost that was measured, refusals alone take over half of the loop. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void fiveTimesThePeakStillHasThePeakServed() {
    refusalCost = COST / 8;
    offer(5, 150);
    assertPrompt();
  }

  /** To a gate it looks like a few clients that each await their answer. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void theExcessOfATinyPoolIsRefusedToo() {
    offer(2, 17);
    assertPrompt();
  }
}
