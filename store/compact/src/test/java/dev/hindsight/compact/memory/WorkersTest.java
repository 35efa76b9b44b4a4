package dev.hindsight.compact.memory;

import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

class WorkersTest {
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
