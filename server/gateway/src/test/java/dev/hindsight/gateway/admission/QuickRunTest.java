package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Refusal;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.Admission.Kind;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.VirtualLoop;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A shape that was predicted to be quick has had heavy runs, and the heavy queue is full. */
class QuickRunTest {
  private static final long MILLI = 1_000_000;
  private static final long TIMEOUT = 300_000 * MILLI;

  /**
   * How a run of so many milliseconds was treated: as "light" or "heavy", or why it was refused.
   */
  private static String run(Admission admission, VirtualLoop loop, int millis) {
    return Fiber.await(
        Fiber.start(
            loop,
            () -> {
              try (StubJob job = new StubJob(admission, loop, Time.nanos(), TIMEOUT)) {
                job.enter(Kind.LIGHT, () -> {});
                job.runs().weigh("shape", 0);
                for (int step = 0; step < millis; step++) {
                  loop.compute(MILLI);
                  Fiber.maybeYield();
                  job.worked(0);
                }
                String treated = Fiber.isLong() ? "heavy" : "light";
                job.runs().ran(true);
                return treated;
              } catch (Refusal refusal) {
                return refusal.toString();
              }
            }));
  }

  private static String nextRun(int millis, double coreShare) {
    try (VirtualLoop loop = new VirtualLoop(true)) {
      return Fiber.start(loop, () -> nextRunOn(loop, millis, coreShare)).join();
    }
  }

  private static String nextRunOn(VirtualLoop loop, int millis, double coreShare) {
    Admission admission = new Admission(loop, _ -> CompletableFuture.completedFuture(false));
    for (int run = 0; run < 3; run++) {
      assertEquals("heavy", run(admission, loop, 400));
    }
    for (int step = 0; step < 200; step++) {
      loop.compute(MILLI);
      loop.stall((long) (MILLI / coreShare - MILLI));
      Fiber.pass();
    }
    for (int client = 0; client < 2000; client++) {
      admission.heavy(loop).ask(client, TIMEOUT, false);
    }
    return run(admission, loop, millis);
  }

  private static void assertRefused(String treated) {
    assertTrue(treated.contains("too many heavy queries"), treated);
  }

  @Test
  void aQuickRunDoesNotWaitForHeavyQueries() {
    assertEquals("light", nextRun(1, 1));
  }

  @Test
  void aRunThatProvesHeavyIsRefused() {
    assertRefused(nextRun(400, 1));
  }

  /** It would be too old to refuse by the time that it proved heavy. */
  @Test
  void soIsAQuickRunOnAStarvedLoop() {
    assertRefused(nextRun(1, 0.2));
  }
}
