package dev.hindsight.writer;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LaggardsTest {
  @Test
  void patienceFollowsTheUsualTimeAndNotOneStall() {
    Laggards laggards = new Laggards();
    IntStream.range(0, 200).forEach(_ -> laggards.staged(1));
    laggards.staged(60_000);
    assertEquals(7, laggards.patienceMillis());

    IntStream.range(0, 200).forEach(_ -> laggards.staged(10));
    assertEquals(34, laggards.patienceMillis());
  }
}
