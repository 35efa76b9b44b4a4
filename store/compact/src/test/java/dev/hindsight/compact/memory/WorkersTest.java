package dev.hindsight.compact.memory;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WorkersTest {
  @Test
  @Timeout(60)
  void spareThreadsJoinWorkThatOnlyWaits() {
    Phaser together = new Phaser(4);
    new Workers(1, 3, () -> {}).forEach(4, _ -> together.arriveAndAwaitAdvance());
    assertEquals(1, together.getPhase());
  }

  @Test
  void whatStopsAnotherThreadReachesTheCallerAsItIs() {
    Thread caller = Thread.currentThread();
    RuntimeException stop = new IllegalStateException();
    CompletableFuture<Void> begun = new CompletableFuture<>();
    IntConsumer task =
        _ -> {
          if (!Thread.currentThread().equals(caller)) {
            begun.complete(null);
            throw stop;
          }
          begun.join();
        };
    assertSame(
        stop,
        assertThrows(RuntimeException.class, () -> new Workers(2, () -> {}).forEach(2, task)));
  }
}
