package dev.hindsight.ledger.raft;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.wire.Fiber;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DiskProbeTest {
  @Test
  void aDiskWhoseSyncsAreAllSlowStillCountsAsSlowWhenTheNextBegins() throws InterruptedException {
    Semaphore begun = new Semaphore(0);
    Runnable slowSync =
        () -> {
          begun.release();
          Fiber.sleepNanos(TimeUnit.SECONDS.toNanos(6));
        };
    try (DiskProbe pulse = new DiskProbe(slowSync, () -> 0)) {
      begun.acquire(2);

      assertTrue(pulse.waitMillis() > 4_000);
    }
  }

  @Test
  @Timeout(60)
  void oneStallIsForgottenEvenIfTheLogNeverRestsAgain() throws InterruptedException {
    Semaphore ended = new Semaphore(0);
    AtomicBoolean stalled = new AtomicBoolean();
    AtomicLong progress = new AtomicLong();
    Runnable sync =
        () -> {
          if (!stalled.getAndSet(true)) {
            Fiber.sleepNanos(TimeUnit.SECONDS.toNanos(5));
          }
          ended.release();
        };
    try (DiskProbe pulse = new DiskProbe(sync, () -> progress.addAndGet(stalled.get() ? 1 : 0))) {
      ended.acquire(2);
      while (pulse.waitMillis() > 4_000) {
        Thread.sleep(10);
      }
    }
  }
}
