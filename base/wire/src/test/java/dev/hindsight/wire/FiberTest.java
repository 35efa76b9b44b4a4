package dev.hindsight.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class FiberTest {
  @Test
  void aThreadSleepsItsTimeThoughItWasWokenBefore() {
    Fiber.sleepNanos(1);
    LockSupport.unpark(Thread.currentThread());
    long began = System.nanoTime();
    Fiber.sleepNanos(500_000_000);
    assertTrue(System.nanoTime() - began >= 500_000_000);
  }

  @Test
  @Timeout(60)
  void fibersGiveBackWhatTheyHoldWhenTheirLoopsStop() {
    List<Runnable> waits =
        List.of(
            () -> Fiber.await(new CompletableFuture<>()),
            () -> Fiber.sleepNanos(TimeUnit.HOURS.toNanos(1)),
            Fiber::maybeYield,
            () -> Fiber.afresh(() -> Fiber.await(new CompletableFuture<>())));
    Semaphore held = new Semaphore(waits.size());
    List<CompletableFuture<?>> fibers = new ArrayList<>();
    try (LocalNetworks networks = new LocalNetworks()) {
      NettyNetwork network = networks.start("node", 2);
      for (Runnable wait : waits) {
        fibers.add(Fiber.start(network.loops().next(), () -> holdForEver(held, wait)));
      }
      while (held.availablePermits() > 0) {
        Fiber.sleepNanos(1_000_000);
      }
    }

    for (CompletableFuture<?> fiber : fibers) {
      assertThrows(ExecutionException.class, fiber::get);
    }
    assertEquals(waits.size(), held.availablePermits());
  }

  private static Object holdForEver(Semaphore held, Runnable wait) {
    held.acquireUninterruptibly();
    try {
      while (true) {
        wait.run();
      }
    } finally {
      held.release();
    }
  }
}
