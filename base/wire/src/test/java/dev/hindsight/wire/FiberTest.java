package dev.hindsight.wire;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class FiberTest {
  @Test
  void aThreadSleepsItsTimeThoughItWasWokenBefore() {
    Fiber.sleepNanos(1);
    LockSupport.unpark(Thread.currentThread());
    long began = System.nanoTime();
    Fiber.sleepNanos(500_000_000);
    assertTrue(System.nanoTime() - began >= 500_000_000);
  }
}
