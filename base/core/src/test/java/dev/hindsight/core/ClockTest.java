package dev.hindsight.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClockTest {
  @Test
  void aHurriedWaitIsShortAndCountsInFull() throws InterruptedException {
    Duration minute = Duration.ofMinutes(1);
    long before = Clock.nanos();
    try (var _ = Clock.hurry(60_000)) {
      assertEquals(1_000_000, Clock.realNanos(minute));
      Thread.sleep(1);
    }

    assertTrue(Clock.nanos() - before >= minute.toNanos());
    assertEquals(minute.toNanos(), Clock.realNanos(minute));
  }
}
