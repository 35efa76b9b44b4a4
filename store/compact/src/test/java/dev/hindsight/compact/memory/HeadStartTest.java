package dev.hindsight.compact.memory;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HeadStartTest {
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void nothingWaitsForAThreadThatGetsNoCore() {
    List<Runnable> starved = new ArrayList<>();
    List<Integer> opened = new ArrayList<>();

    assertEquals(List.of(true, true), HeadStart.openAll(List.of(1, 2), opened::add, starved::add));
    starved.forEach(Runnable::run);

    assertEquals(List.of(1, 2), opened);
  }

  /** On a saturated cluster each read is slow, and a build that made them in turn took minutes. */
  @Test
  void theSegmentsOfAMergeAreAllAskedBeforeAnyHasAnswered() {
    int segments = 228;
    CountDownLatch asked = new CountDownLatch(segments);

    List<Boolean> answers =
        HeadStart.openAll(
            Collections.nCopies(segments, asked),
            latch -> {
              latch.countDown();
              return assertDoesNotThrow(() -> latch.await(30, TimeUnit.SECONDS));
            });

    assertEquals(Collections.nCopies(segments, true), answers);
  }
}
