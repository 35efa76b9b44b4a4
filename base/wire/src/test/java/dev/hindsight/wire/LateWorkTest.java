package dev.hindsight.wire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Time;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a loop rations while two fibers with 10 s each are late. */
class LateWorkTest {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1000 * MILLI;
  private static final int STARVED = 12;

  private final VirtualLoop loop = new VirtualLoop(true);
  private final CpuAccount client = new CpuAccount();
  private final ClientShare share = new ClientShare(client);
  private long stepNanos = 4 * MILLI;
  private long lookUpNanos;

  @AfterEach
  void stop() {
    loop.close();
  }

  /** Asks after some time, and checks that the answer is no once the fibers have ended. */
  private boolean holdsAfter(
      long nanos,
      int slowdown,
      Function<RunQueue, ClientShare> owner,
      BiPredicate<RunQueue, Long> question) {
    AtomicBoolean done = new AtomicBoolean();
    Supplier<Boolean> slow =
        () -> {
          Fiber.join(owner.apply(RunQueue.of(loop)));
          Fiber.endWithin(10 * SECOND);
          while (!done.get()) {
            loop.compute(stepNanos);
            loop.stall(stepNanos * (slowdown - 1));
            Fiber.maybeYield();
          }
          return true;
        };
    Supplier<Boolean> scene =
        () -> {
          var fibers = List.of(Fiber.start(loop, slow), Fiber.start(loop, slow));
          for (long end = Time.nanos() + nanos; Time.nanos() - end < 0; ) {
            Fiber.sleepNanos(MILLI);
            var _ = Fiber.promptly(() -> Fiber.await(Fiber.start(loop, this::lookUp)));
          }
          boolean holds = question.test(RunQueue.of(loop), Time.nanos());
          done.set(true);
          fibers.forEach(Fiber::await);
          assertFalse(question.test(RunQueue.of(loop), Time.nanos()));
          return holds;
        };
    return Fiber.start(loop, scene).join();
  }

  private boolean lookUp() {
    loop.stall(lookUpNanos);
    return true;
  }

  private boolean isStarved(RunQueue queue, long now) {
    return queue.isStarvedFor(client, now);
  }

  @Test
  void aClientsLateWorkCountsInItsOtherShares() {
    assertTrue(holdsAfter(2 * SECOND, STARVED, _ -> new ClientShare(client), this::isStarved));
  }

  @Test
  void lateWorkForOtherNodesCounts() {
    assertTrue(holdsAfter(2 * SECOND, STARVED, queue -> queue.shareOf(7), this::isStarved));
  }

  /** The fiber never queues here, and has a page from a starved replica every 0.4 s. */
  @Test
  void workThatIsLateOnAReplicaCounts() {
    Supplier<Boolean> reader =
        () -> {
          Fiber.join(share);
          Fiber.endWithin(10 * SECOND);
          for (int page = 0; page < 4; page++) {
            loop.stall(20 * MILLI);
            Fiber.charge(10 * MILLI);
            Fiber.sleepNanos(400 * MILLI);
          }
          return isStarved(RunQueue.of(loop), Time.nanos());
        };
    assertTrue(Fiber.start(loop, reader).join());
  }

  @Test
  void aLoopIsStillTakenForStarvedWhenTheNextSlowFiberComes() {
    holdsAfter(2 * SECOND, STARVED, _ -> share, this::isStarved);
    assertTrue(isShortOfCoreAfter(2 * SECOND));
    assertFalse(isShortOfCoreAfter(2 * SECOND));
  }

  private boolean isShortOfCoreAfter(long nanos) {
    Callable<Boolean> look =
        () -> {
          loop.stall(nanos);
          return RunQueue.of(loop).isShortOfCore(Time.nanos());
        };
    return loop.submit(look).syncUninterruptibly().getNow();
  }

  @Test
  void anotherClientsLateWorkDoesNotCount() {
    ClientShare other = new ClientShare(new CpuAccount());
    assertFalse(holdsAfter(2 * SECOND, STARVED, _ -> other, this::isStarved));
  }

  @Test
  void lateWorkDoesNotCountOnALoopThatHasItsCore() {
    assertFalse(holdsAfter(SECOND / 10 * 8, 1, _ -> share, this::isStarved));
  }

  @Test
  void lightWorkIsShutOutOnlyIfItTakesMuchOfTheLoopFromAFiberAtRisk() {
    BiPredicate<RunQueue, Long> shutOut = (queue, now) -> queue.isBehindWithAll(share, now);
    assertFalse(holdsAfter(7 * SECOND, STARVED, _ -> share, shutOut));
    lookUpNanos = 300 * MILLI;
    assertFalse(holdsAfter(4 * SECOND, STARVED, _ -> share, shutOut));
    assertTrue(holdsAfter(7 * SECOND, STARVED, _ -> share, shutOut));
  }

  @Test
  void lightWorkIsShutOutWhileLightFibersAreLate() {
    stepNanos = MILLI / 50;
    assertTrue(
        holdsAfter(2 * SECOND, 500, _ -> share, (queue, now) -> queue.isBehindWithAll(share, now)));
  }

  @Test
  void admissionCountsOnAQuarterOfAStarvedLoop() {
    double[] safe = new double[1];
    holdsAfter(
        2 * SECOND,
        STARVED,
        _ -> share,
        (queue, now) -> {
          safe[0] = queue.safeLongShare(now);
          return false;
        });
    assertEquals(0.25 / STARVED, safe[0], 0.005);
  }
}
