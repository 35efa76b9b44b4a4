package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadWatchTest {
  /**
   * A letter for each second: a load commits (c), is running here (r), or nothing happens. Each
   * commit adds a triple, and two make a large cluster. The gateway is idle (.), waits for the
   * loads (w) or builds (B).
   */
  @ParameterizedTest
  @CsvSource({
    "..rc...rrcrrc............rr, ..ww...wwwwwwwBBBBBBBBBB.ww",
    "..cc.rrrrrrrrrrrrrrrr..., ...wwwwwwwwwwwwwwwwwwwBB",
  })
  void aCopyIsBuiltOnlyOnceLoadsHaveEndedAndTheClusterIsLarge(String events, String expected) {
    LoadWatch watch = new LoadWatch();
    StringBuilder phases = new StringBuilder();
    long triples = 0;
    for (int second = 0; second < events.length(); second++) {
      char event = events.charAt(second);
      triples += event == 'c' ? 1 : 0;
      boolean builds =
          watch.haveJustEnded(second * 1_000_000_000L, triples, triples >= 2, event == 'r');
      phases.append(builds ? 'B' : watch.isAmidLoads() ? 'w' : '.');
    }
    assertEquals(expected, phases.toString());
  }
}
