package dev.hindsight.ledger.member;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.wire.Fiber;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DiskPulseTest {
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aDiskWhoseSyncsAreAllSlowStillCountsAsSlowWhenTheNextBegins() throws InterruptedException {
    Semaphore begun = new Semaphore(0);
    Runnable slowSync =
        () -> {
          begun.release();
          Fiber.sleepNanos(TimeUnit.SECONDS.toNanos(6));
        };
    try (DiskPulse pulse = new DiskPulse(slowSync, () -> 0)) {
      begun.acquire(2);

      assertTrue(pulse.waitMillis() > 4_000);
    }
  }
}
