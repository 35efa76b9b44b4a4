package dev.hindsight.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ScaledTimeTest {
  @Test
  void aHurriedWaitIsShortAndCountsInFull() throws InterruptedException {
    Duration minute = Duration.ofMinutes(1);
    long before = ScaledTime.nanos();
    try (var _ = ScaledTime.hurry(60_000)) {
      assertEquals(1_000_000, ScaledTime.realNanos(minute));
      Thread.sleep(1);
    }

    assertTrue(ScaledTime.nanos() - before >= minute.toNanos());
    assertEquals(minute.toNanos(), ScaledTime.realNanos(minute));
  }
}
