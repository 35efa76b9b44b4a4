package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadWatchTest {
  /**
   * A letter for each second: a load commits (c), is running here (r), or nothing happens. Each
   * commit adds a triple, and two make a large cluster. The copy waits (.), follows (w) or is
   * finished (F).
   */
  @ParameterizedTest
  @CsvSource({
    "1, ..rc...rrcrrc............rr, .........wwwwFFFFFFFFFF....",
    "9, ..rc...rrcrrc..c..............., ..................FFFFFFFFFF...",
  })
  void followsLoadsOnlyOnceTheClusterIsLarge(int gateways, String events, String expected) {
    LoadWatch watch = new LoadWatch(gateways);
    StringBuilder phases = new StringBuilder();
    long triples = 0;
    for (int second = 0; second < events.length(); second++) {
      triples += events.charAt(second) == 'c' ? 1 : 0;
      LoadWatch.Phase phase =
          watch.at(second * 1_000_000_000L, triples, triples >= 2, events.charAt(second) == 'r');
      phases.append(".wF".charAt(phase.ordinal()));
    }
    assertEquals(expected, phases.toString());
  }
}
