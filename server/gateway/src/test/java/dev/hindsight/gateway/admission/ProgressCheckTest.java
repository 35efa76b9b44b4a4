package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.Admission.Kind;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.VirtualLoop;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A query waits for slow replicas, which shows in none of its gateway's queues. */
class ProgressCheckTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1000 * MILLI;
  private static final long NOT_REFUSED = StubJob.NOT_STOPPED;
  private static final int PAGES = 9;
  private static final long PAGE_WORK_NANOS = 10 * MILLI;

  private double coreShare = 0.2;
  private long timeoutNanos = 10 * SECOND;
  private boolean isQuery = true;
  private boolean shapeHasBeenSlow = true;
  private long snapshotNanos = 5 * MILLI;
  private long pageNanos = SECOND;
  private boolean hasCompany = true;
  private boolean wasRefusedBefore = true;

  private final class Request extends StubJob {
    Request(Admission admission, VirtualLoop loop) {
      super(admission, loop, Time.nanos(), ProgressCheckTest.this.timeoutNanos);
      enter(Kind.LIGHT, () -> {});
    }

    long run() {
      if (!isQuery) {
        Fiber.sleepNanos(5 * SECOND);
        return stoppedAtNanos;
      }
      foresee("search");
      Fiber.sleepNanos(snapshotNanos);
      runs().weigh("search", 0);
      for (int page = 0; page < PAGES && !isStopped(); page++) {
        Fiber.sleepNanos(pageNanos);
        worked(PAGE_WORK_NANOS);
      }
      return stoppedAtNanos;
    }
  }

  private long refusalAge() {
    try (VirtualLoop loop = new VirtualLoop(true)) {
      return Fiber.start(loop, () -> refusalAgeOn(loop)).join();
    }
  }

  private long refusalAgeOn(VirtualLoop loop) {
    Admission admission = new Admission(loop, _ -> CompletableFuture.completedFuture(false));
    if (shapeHasBeenSlow) {
      for (int run = 0; run < 2; run++) {
        admission.costs.weigh("search", 0, new Client("b")).end(90 * MILLI, true, false);
      }
    }
    for (int step = 0; step < 200; step++) {
      loop.compute(MILLI);
      loop.stall((long) (MILLI / coreShare - MILLI));
      Fiber.pass();
    }
    try (Request other = new Request(admission, loop)) {
      if (wasRefusedBefore) {
        other.client().wasRefused("too many requests are waiting");
      }
      if (!hasCompany) {
        other.close();
      }
      return Fiber.await(
          Fiber.start(
              loop,
              () -> {
                try (Request query = new Request(admission, loop)) {
                  return query.run();
                }
              }));
    }
  }

  private void assertRefusedQuickly() {
    long nanos = refusalAge();
    assertTrue(nanos != NOT_REFUSED && nanos < SECOND / 2, nanos + " ns");
  }

  @Test
  void aQueryThatWouldTakeNineOfItsTenSecondsIsRefusedQuickly() {
    assertRefusedQuickly();
  }

  @Test
  void aQueryThatWouldBeTooOldToRefuseAfterItsSnapshotIsRefusedQuickly() {
    snapshotNanos = 900 * MILLI;
    assertRefusedQuickly();
  }

  @Test
  void aRequestThatWaitsForChangesIsAnswered() {
    isQuery = false;
    assertEquals(NOT_REFUSED, refusalAge());
  }

  @Test
  void aShapesFirstRunIsAnswered() {
    shapeHasBeenSlow = false;
    assertEquals(NOT_REFUSED, refusalAge());
  }

  @Test
  void aQueryThatGetsOnWellIsAnswered() {
    pageNanos = 60 * MILLI;
    assertEquals(NOT_REFUSED, refusalAge());
  }

  @Test
  void aQueryWithTheDefaultTimeoutIsAnswered() {
    timeoutNanos = 300 * SECOND;
    assertEquals(NOT_REFUSED, refusalAge());
  }

  @Test
  void aLoopThatHasItsCoreOutwaitsASlowStore() {
    coreShare = 1;
    assertEquals(NOT_REFUSED, refusalAge());
  }

  @Test
  void aLoneQueryIsAnswered() {
    hasCompany = false;
    assertEquals(NOT_REFUSED, refusalAge());
  }

  @Test
  void aClientThatHasMetNoOverloadIsAnswered() {
    wasRefusedBefore = false;
    assertEquals(NOT_REFUSED, refusalAge());
  }
}
