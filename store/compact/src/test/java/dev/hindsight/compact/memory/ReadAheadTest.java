package dev.hindsight.compact.memory;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ReadAheadTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void nothingWaitsForAThreadThatGetsNoCore() {
    List<Runnable> starved = new ArrayList<>();
    List<Integer> reads = new ArrayList<>();
    Predicate<List<Integer>> read = batch -> reads.add(0) && batch.add(reads.size());
    try (var reader = new ReadAhead<>(ArrayList::new, read, starved::add)) {
      assertEquals(List.of(1), reader.next());
      assertEquals(List.of(2), reader.next());
    }

    starved.forEach(Runnable::run);
    assertEquals(2, reads.size());
  }

  /** On a saturated cluster each read is slow, and a build that made them in turn took minutes. */
  @Test
  void theSegmentsOfAMergeAreAllAskedBeforeAnyHasAnswered() {
    int segments = 228;
    CountDownLatch asked = new CountDownLatch(segments);
    Predicate<List<Boolean>> read =
        batch -> {
          asked.countDown();
          batch.add(assertDoesNotThrow(() -> asked.await(30, TimeUnit.SECONDS)));
          return false;
        };
    List<ReadAhead<List<Boolean>>> readers =
        Stream.generate(() -> new ReadAhead<>(ArrayList::new, read)).limit(segments).toList();

    readers.forEach(reader -> assertEquals(List.of(true), reader.next()));
  }
}
