package dev.hindsight.compact.memory;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class WorkersTest {
  @Test
  @Timeout(60)
  void spareThreadsJoinWorkThatOnlyWaits() {
    Phaser together = new Phaser(4);
    new Workers(1, 3, () -> {}).forEach(4, _ -> together.arriveAndAwaitAdvance());
    assertEquals(1, together.getPhase());
  }

  /** Background threads are lowered only on one or two cores, so only there could it fail. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void noThreadGivesWayToTheEventLoops() {
    Phaser together = new Phaser(2);
    Set<String> seen = ConcurrentHashMap.newKeySet();
    new Workers(2, () -> {})
        .forEach(
            2,
            _ -> {
              together.arriveAndAwaitAdvance();
              seen.add(niceness());
            });
    assertEquals(Set.of(niceness()), seen);
  }

  private static String niceness() {
    String stat = assertDoesNotThrow(() -> Files.readString(Path.of("/proc/thread-self/stat")));
    return stat.replaceAll(".*\\) (\\S+ ){16}(\\S+) .*", "$2");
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
