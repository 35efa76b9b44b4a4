package dev.hindsight.bench.report;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TallyTest {
  @Test
  void unansweredRequestsFillThePercentilesFromTheTop() {
    Tally tally = new Tally();
    IntStream.rangeClosed(1, 99).forEach(tally::answered);
    tally.count(Tally.Count.FAILED, 1);

    assertEquals(0.050, tally.millis(50));
    assertEquals(0.099, tally.millis(99));
    assertEquals(Double.POSITIVE_INFINITY, tally.millis(99.9));
  }
}
