package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Refusal;
import dev.hindsight.wire.ClientShare;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Loops;
import dev.hindsight.wire.RunQueue;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A light query arrives at a loop whose new heavy queries have not yet computed enough to count as
 * that.
 */
class HeavyBurstTest {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long OLD_NANOS = Thresholds.REFUSABLE_NANOS + 1;
  private static final long HOUR = TimeUnit.HOURS.toNanos(1);

  private final EventLoopGroup loops = Loops.create("burst", 1);
  private final LoopResources resources = new LoopResources(loops.next(), new Clients());
  private final ClientShare share = new ClientShare(new Client("a"));

  @AfterEach
  void stop() {
    loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void aLightQueryIsLetInBesideAFewHeavyOnes() {
    assertTrue(isLetInBeside(3));
  }

  /** It goes before them all, so they are no part of its wait. */
  @Test
  void andBesideABurstOfThem() {
    assertTrue(isLetInBeside(60));
  }

  /** As on a new gateway under full load. None has ended, so they seem to cost nothing. */
  @Test
  void aFloodOfUnknownCostIsNotLetInWithoutBound() {
    assertFalse(isLetInBehindAFlood(unknown -> judge(unknown, 0, HOUR, System.nanoTime())));
  }

  @Test
  void norAreThoseOfItThatAreReadLate() {
    assertFalse(isLetInBehindAFlood(unknown -> judge(unknown, OLD_NANOS, HOUR, System.nanoTime())));
  }

  /** The requests that stood in the queue during a stall of 3 s seem to have grown fourfold. */
  @Test
  void oneThatWasReadLateIsLetInBehindTheFewOfAStall() {
    QueueEstimate stalled = new QueueEstimate(30, 30_000_000, 30, TimeUnit.SECONDS.toNanos(12));
    assertNull(
        resources.cpu.objection(
            stalled, false, OLD_NANOS, TimeUnit.SECONDS.toNanos(10), System.nanoTime()));
  }

  /** A new loop has timed too few requests to trust the wait that it foresees. */
  @Test
  void notEvenIfTheFirstFewWereQuick() {
    ClientShare quick = new ClientShare(new Client("b"));
    for (int query = 0; query < 3; query++) {
      Fiber.start(
              loops.next(),
              () -> {
                Fiber.join(quick);
                return true;
              })
          .join();
    }
    assertFalse(isLetInBehindAFlood(quick, _ -> judge(quick, OLD_NANOS, HOUR, System.nanoTime())));
  }

  private boolean isLetInBehindAFlood(Consumer<ClientShare> judge) {
    return isLetInBehindAFlood(new ClientShare(new Client("b")), judge);
  }

  private boolean isLetInBehindAFlood(ClientShare unknown, Consumer<ClientShare> judge) {
    Callable<Boolean> flood =
        () -> {
          for (int query = 0; query < 390; query++) {
            var _ =
                Fiber.start(
                    loops.next(),
                    () -> {
                      Fiber.join(unknown);
                      return Fiber.await(Fiber.soon(new CompletableFuture<Boolean>()));
                    });
          }
          return passes(() -> judge.accept(unknown));
        };
    return loops.submit(flood).syncUninterruptibly().getNow();
  }

  /** Two modest queries share a loop that has next to no core. Slow ones would hold them up. */
  @Test
  void aStarvedLoopTakesOnlyLightQueriesOfAClientUntilItsLateOnesHaveEnded() throws Exception {
    AtomicBoolean done = new AtomicBoolean();
    Supplier<Boolean> starved =
        () -> {
          Fiber.join(share);
          Fiber.endWithin(2 * TIMEOUT_NANOS);
          Fiber.charge(RunQueue.LONG_NANOS / 2);
          while (!done.get()) {
            LockSupport.parkNanos(10_000_000);
            Fiber.maybeYield();
          }
          return true;
        };
    var queries = List.of(Fiber.start(loops.next(), starved), Fiber.start(loops.next(), starved));
    try {
      awaitVerdict(false);
      assertTrue(isSlowLetIn(new ClientShare(new Client("b"))));
      assertTrue(loops.submit(() -> isLetIn(share, HOUR, System.nanoTime())).get());
    } finally {
      done.set(true);
    }
    queries.forEach(CompletableFuture::join);
    awaitVerdict(true);
  }

  private void awaitVerdict(boolean letIn) throws Exception {
    for (int look = 0; isSlowLetIn(share) != letIn; look++) {
      assertTrue(look < 300, letIn ? "it is still refused" : "it is never refused");
      Thread.sleep(50);
    }
  }

  private boolean isSlowLetIn(ClientShare of) throws Exception {
    return loops.submit(() -> passes(() -> resources.judgeSlow(of, HOUR, System.nanoTime()))).get();
  }

  private boolean isLetIn(ClientShare of, long timeoutNanos, long now) {
    return passes(() -> judge(of, 0, timeoutNanos, now));
  }

  private void judge(ClientShare of, long ageNanos, long timeoutNanos, long now) {
    Refusal refusal = resources.objection(of, 0, ageNanos, timeoutNanos, now);
    if (refusal != null) {
      throw refusal;
    }
  }

  private static boolean passes(Runnable judge) {
    try {
      judge.run();
      return true;
    } catch (Refusal _) {
      return false;
    }
  }

  @BeforeEach
  void runOneHeavyQuery() {
    Fiber.start(
            loops.next(),
            () -> {
              Fiber.join(share);
              long end = System.nanoTime() + RunQueue.LONG_NANOS;
              while (System.nanoTime() - end < 0) {
                LockSupport.parkNanos(RunQueue.LONG_NANOS);
              }
              return true;
            })
        .join();
  }

  private boolean isLetInBeside(int heavy) {
    AtomicInteger begun = new AtomicInteger();
    AtomicBoolean judged = new AtomicBoolean();
    for (int query = 0; query < heavy; query++) {
      var _ =
          Fiber.start(
              loops.next(),
              () -> {
                Fiber.join(share);
                Fiber.charge(RunQueue.LONG_NANOS / 2);
                begun.incrementAndGet();
                while (!judged.get()) {
                  Fiber.queueUp();
                }
                return true;
              });
    }
    return Fiber.start(
            loops.next(),
            () -> {
              while (begun.get() < heavy) {
                Fiber.pass();
              }
              try {
                return isLetIn(share, TIMEOUT_NANOS, System.nanoTime());
              } finally {
                judged.set(true);
              }
            })
        .join();
  }
}
