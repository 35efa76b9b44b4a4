package dev.hindsight.wire;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Time;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunQueueTest {
  private static final long MILLI = 1_000_000;

  private final VirtualLoop own = new VirtualLoop();

  @AfterEach
  void stop() {
    own.close();
  }

  /** Starts long fibers of one share, which count their slices until they are told to stop. */
  private void compute(ClientShare share, int fibers, AtomicInteger slices, BooleanSupplier going) {
    for (int i = 0; i < fibers; i++) {
      Fiber.start(
          own,
          () -> {
            Fiber.join(share);
            while (going.getAsBoolean()) {
              Fiber.becomeLong();
              own.compute(MILLI / 5);
              slices.incrementAndGet();
            }
            return slices;
          });
    }
  }

  private static void awaitCount(AtomicInteger count, int least) {
    while (count.get() < least) {
      LockSupport.parkNanos(MILLI);
    }
  }

  @Test
  void aClientWithOneLongFiberGetsAsManySlicesAsAnotherWithFifty() {
    AtomicInteger many = new AtomicInteger();
    AtomicInteger one = new AtomicInteger();
    own.execute(
        () -> {
          compute(new ClientShare(new CpuAccount()), 50, many, () -> one.get() < 200);
          compute(new ClientShare(new CpuAccount()), 1, one, () -> one.get() < 200);
        });
    awaitCount(one, 200);
    assertTrue(many.get() <= 200 + 2 * 50, many + " slices");
  }

  @Test
  void aClientWithShortStepsGetsAsMuchTimeAsAnotherWithLongOnes() {
    CpuAccount brisk = new CpuAccount();
    CpuAccount slow = new CpuAccount();
    BiFunction<CpuAccount, Long, CompletableFuture<Boolean>> compute =
        (account, stepNanos) ->
            Fiber.start(
                own,
                () -> {
                  Fiber.join(new ClientShare(account));
                  while (brisk.usedNanos() < 100 * MILLI) {
                    Fiber.becomeLong();
                    own.compute(stepNanos);
                  }
                  return true;
                });
    Supplier<Boolean> both =
        () -> {
          CompletableFuture<Boolean> other = compute.apply(slow, 5 * MILLI);
          return Fiber.await(compute.apply(brisk, MILLI / 10)) && Fiber.await(other);
        };
    Fiber.start(own, both).join();
    assertEquals(100 * MILLI, (double) slow.usedNanos(), 15 * MILLI);
  }

  @Test
  void aLongFiberThatIsHastenedGoesBeforeItsClientsOthers() {
    AtomicInteger others = new AtomicInteger();
    AtomicInteger hastened = new AtomicInteger();
    ClientShare share = new ClientShare(new CpuAccount());
    own.execute(
        () -> {
          compute(share, 10, others, () -> hastened.get() < 200);
          var _ =
              Fiber.start(
                  own,
                  () -> {
                    Fiber.join(share);
                    Runnable relax = Fiber.hasten();
                    while (hastened.incrementAndGet() < 200) {
                      Fiber.becomeLong();
                      own.compute(MILLI / 5);
                    }
                    relax.run();
                    return true;
                  });
        });
    awaitCount(hastened, 200);
    // In turns with them it would have seen 2,000.
    assertTrue(others.get() < 1000, others + " slices");
  }

  @ParameterizedTest
  @CsvSource({"0, 0, true", "200, 0, false", "200, 5000, true", "1000, 1000, false"})
  void anOverdueFiberGoesFirstWhileItIsOwedWork(
      int usedMillis, int promisedMillis, boolean goesFirst) {
    AtomicInteger others = new AtomicInteger();
    AtomicInteger overdue = new AtomicInteger();
    ClientShare share = new ClientShare(new CpuAccount());
    int passed =
        Fiber.start(
                own,
                () -> {
                  Fiber.join(share);
                  Fiber.endWithin(2400 * MILLI);
                  Fiber.promise(promisedMillis * MILLI);
                  Fiber.charge(usedMillis * MILLI);
                  Fiber.sleepNanos(601 * MILLI);
                  compute(share, 10, others, () -> overdue.get() < 50);
                  while (overdue.incrementAndGet() < 50) {
                    Fiber.becomeLong();
                    own.compute(MILLI / 5);
                  }
                  return others.get();
                })
            .join();
    // In turns with them it sees 500.
    assertEquals(goesFirst, passed < 250, passed + " slices");
  }

  @Test
  void aClientWithALimitGetsNoMoreThanThat() {
    CpuAccount account = own.submit(CpuAccount::new).syncUninterruptibly().getNow();
    account.limitTo(0.1);
    AtomicInteger slices = new AtomicInteger();
    long start = own.ticker().nanoTime();
    compute(new ClientShare(account), 3, slices, () -> account.usedNanos() < 100 * MILLI);
    while (account.usedNanos() < 100 * MILLI) {
      LockSupport.parkNanos(MILLI);
    }
    // It starts with a quarter of a second's credit, and its last slice is not yet paid for.
    assertTrue(own.ticker().nanoTime() - start > 500 * MILLI);
  }

  @ParameterizedTest
  @CsvSource({"false, 1, 0.99", "true, 1, 0.94", "false, 40, 0.6", "true, 40, 0.1"})
  void longFibersRestOnlyBesideMuchLightWorkWithNoCoreIdle(
      boolean contended, int lightPercent, double expected) {
    Callable<Double> share =
        () -> {
          RunQueue queue = RunQueue.start(own, _ -> contended);
          long now = Time.nanos();
          for (int step = 0; step < 2000; step++, now += MILLI) {
            queue.ran(0, 0, false, now, now + lightPercent * MILLI / 100);
          }
          return queue.longShare(now);
        };
    assertEquals(expected, own.submit(share).syncUninterruptibly().getNow(), 0.01);
  }

  @Test
  void longFibersDoNotRestForTheFirstSlicesOfOtherComputations() {
    Callable<Double> share =
        () -> {
          RunQueue queue = RunQueue.start(own, _ -> true);
          long now = Time.nanos();
          for (int step = 0; step < 2000; step++, now += MILLI) {
            queue.onlyComputed(MILLI / 5);
            queue.ran(1, 1, false, now, now + MILLI / 5);
          }
          return queue.longShare(now);
        };
    assertEquals(0.8, own.submit(share).syncUninterruptibly().getNow(), 0.01);
  }

  /**
   * Each request takes ten steps that end in a wait, and together they take a tenth of the loop.
   */
  @ParameterizedTest
  @CsvSource({"0, false, 0.4", "3, false, 0.9", "0, true, 0.9"})
  void longFibersRestOnlyForRequestsThatComputeLittleOnAnyNode(
      int elsewhereMillis, boolean servesComputation, double expected) throws Exception {
    Supplier<Boolean> request =
        () -> {
          Fiber.charge(elsewhereMillis * MILLI);
          if (servesComputation) {
            Fiber.serveComputation();
          }
          for (int step = 0; step < 10; step++) {
            Fiber.sleepNanos(9 * MILLI / 10);
            own.compute(MILLI / 10);
          }
          return Fiber.hasComputedMuch();
        };
    own.submit(() -> RunQueue.start(own, _ -> true)).sync();
    Supplier<Double> share =
        () -> {
          for (int count = 0; count < 200; count++) {
            assertEquals(expected > 0.5, Fiber.await(Fiber.start(own, request)));
          }
          return RunQueue.of(own).longShare(Time.nanos());
        };
    assertEquals(expected, Fiber.start(own, share).get(20, TimeUnit.SECONDS), 0.05);
  }

  @Test
  void aRestingFiberGoesOnThoughNothingElseWakesItsLoop() throws Exception {
    Runnable crowd =
        () -> {
          RunQueue queue = RunQueue.start(own, _ -> true);
          long now = Time.nanos();
          queue.ran(0, 0, false, now, now + 1000 * MILLI);
        };
    own.submit(crowd).sync();
    Supplier<Long> rests =
        () -> {
          Fiber.becomeLong();
          Fiber.charge(5 * MILLI);
          Fiber.pass();
          return Fiber.queuedNanos();
        };
    assertTrue(Fiber.start(own, rests).get(20, TimeUnit.SECONDS) > 0);
  }

  @Test
  void aNewcomerWaitsForItsOwnBacklogAndNotForAFlood() {
    ClientShare flood = new ClientShare(new CpuAccount());
    ClientShare polite = new ClientShare(new CpuAccount());
    CompletableFuture<Boolean> snapshot = new CompletableFuture<>();
    Callable<List<Integer>> ahead =
        () -> {
          for (int i = 0; i < 101; i++) {
            ClientShare share = i == 0 ? polite : flood;
            Fiber.start(
                own,
                () -> {
                  Fiber.join(share);
                  return Fiber.await(Fiber.soon(snapshot));
                });
          }
          RunQueue queue = RunQueue.of(own);
          return List.of(queue.light().aheadOf(flood), queue.light().aheadOf(polite));
        };
    assertEquals(List.of(101, 2), own.submit(ahead).syncUninterruptibly().getNow());
    snapshot.complete(true);
  }

  @Test
  void workThatIsAwayIsABacklogOnlyIfItOutlastsTheTrip() {
    ClientShare share = new ClientShare(new CpuAccount());
    share.light.learn(MILLI, MILLI);
    CompletableFuture<Boolean> snapshot = new CompletableFuture<>();
    IntFunction<Callable<Long>> backlogAfter =
        fibers ->
            () -> {
              for (int i = 0; i < fibers; i++) {
                Fiber.start(
                    own,
                    () -> {
                      Fiber.join(share);
                      return Fiber.await(Fiber.soon(snapshot));
                    });
              }
              return RunQueue.of(own).light().nanos(Time.nanos() + 1000 * MILLI);
            };
    assertEquals(0, own.submit(backlogAfter.apply(40)).syncUninterruptibly().getNow());
    assertTrue(own.submit(backlogAfter.apply(960)).syncUninterruptibly().getNow() >= 250 * MILLI);
    snapshot.complete(true);
  }

  @Test
  void aPauseHardlyChangesWhatFibersAreExpectedToCost() {
    ClientShare share = new ClientShare(new CpuAccount());
    for (int i = 0; i < 1000; i++) {
      share.light.learn(MILLI / 5, MILLI / 5);
    }
    share.light.learn(100 * MILLI, 5 * MILLI);
    assertEquals(MILLI / 5.0, (double) share.light.usualNanos, MILLI / 50.0);
  }

  /** As in a new process: no fiber has ended, so none has shown what it costs. */
  @Test
  void aNewcomerExpectsToWaitLongerThanThoseThatStillDo() {
    ClientShare flood = new ClientShare(new CpuAccount());
    ClientShare polite = new ClientShare(new CpuAccount());
    Callable<List<Long>> waits =
        () -> {
          for (int i = 0; i < 100; i++) {
            Fiber.start(
                own,
                () -> {
                  Fiber.join(flood);
                  Fiber.charge(2 * MILLI);
                  Fiber.queueUp();
                  return flood;
                });
          }
          RunQueue queue = RunQueue.of(own);
          long later = Time.nanos() + 5000 * MILLI;
          return List.of(
              queue.light().waitNanos(flood, later), queue.light().waitNanos(polite, later));
        };
    List<Long> nanos = own.submit(waits).syncUninterruptibly().getNow();
    assertTrue(nanos.getFirst() > 10_000 * MILLI, nanos.toString());
    assertEquals(0, nanos.getLast());
  }

  /** As when a store that had stalled answers the queries of some seconds at once. */
  @Test
  void aWaitShowsThoughAnOlderFiberHasJustComeBack() {
    ClientShare share = new ClientShare(new CpuAccount());
    Function<CompletableFuture<Boolean>, Supplier<Boolean>> queuesAfter =
        reply ->
            () -> {
              Fiber.join(share);
              Fiber.charge(2 * MILLI);
              Fiber.await(reply);
              Fiber.queueUp();
              return true;
            };
    Callable<Long> wait =
        () -> {
          CompletableFuture<Boolean> stalled = new CompletableFuture<>();
          Fiber.start(own, queuesAfter.apply(stalled));
          Fiber.start(own, queuesAfter.apply(CompletableFuture.completedFuture(true)));
          own.stall(300 * MILLI);
          stalled.complete(true);
          return RunQueue.of(own).light().waitNanos(share, Time.nanos());
        };
    assertTrue(own.submit(wait).syncUninterruptibly().getNow() >= 300 * MILLI);
  }

  @Test
  void fibersThatHaveWaitedForLongGetAsMuchTimeAsTheLoopsOtherWork() {
    ClientShare share = new ClientShare(new CpuAccount());
    long[] gapEnd = {own.ticker().initialNanoTime()};
    List<Long> turns = new ArrayList<>();
    CompletableFuture<Boolean> other = new CompletableFuture<>();
    Runnable otherWork =
        () -> {
          if (turns.size() < 20) {
            turns.add(Time.nanos() - gapEnd[0]);
            own.stall(50 * MILLI);
            gapEnd[0] = Time.nanos();
          } else {
            other.complete(true);
          }
        };
    own.execute(
        () -> {
          for (int i = 0; i < 2000; i++) {
            Fiber.start(
                own,
                () -> {
                  Fiber.join(share);
                  Fiber.charge(2 * MILLI);
                  Fiber.queueUp();
                  own.stall(other.isDone() ? 0 : MILLI);
                  return true;
                });
          }
          var _ = own.scheduleWithFixedDelay(otherWork, 0, 1, TimeUnit.NANOSECONDS);
        });
    other.join();
    assertTrue(turns.stream().filter(nanos -> nanos >= 25 * MILLI).count() >= 4, turns.toString());
  }

  @Test
  void aCrowdOfFibersThatWakeTogetherLetsTheLoopTurn() {
    assertOvertakesACrowd(loop -> mark -> loop.schedule(mark, 0, TimeUnit.NANOSECONDS));
  }

  @Test
  void aPromptFiberWakesAheadOfTheCrowd() {
    assertOvertakesACrowd(
        loop ->
            mark ->
                Fiber.start(
                    loop,
                    () -> {
                      var _ =
                          Fiber.promptly(
                              () -> {
                                Fiber.pass();
                                return true;
                              });
                      mark.run();
                      return mark;
                    }));
  }

  @Test
  void anOlderFiberWakesAheadOfTheCrowd() {
    assertOvertakesACrowd(
        loop -> {
          CompletableFuture<Runnable> given = new CompletableFuture<>();
          Fiber.start(
              loop,
              () -> {
                Fiber.await(given).run();
                return given;
              });
          return given::complete;
        });
  }

  @Test
  void shortFibersSpendATurnTogetherUnlessAGapPartsThem() {
    List<Boolean> spent =
        Fiber.await(
            Fiber.start(
                own,
                () ->
                    LongStream.of(0, 1, 2, 3, 4, 6)
                        .mapToObj(
                            millis -> {
                              RunQueue queue = RunQueue.of(own);
                              queue.ran(0, 0, false, millis * MILLI, (millis + 1) * MILLI);
                              return !queue.mayRunNow(requireNonNull(Fiber.current()));
                            })
                        .toList()));
    assertEquals(List.of(false, false, false, false, true, false), spent);
  }

  @Test
  void timeWithoutACoreDoesNotMakeAFiberLong() {
    assertFalse(isLongAfter(() -> own.stall(MILLI), 700));
  }

  @Test
  void computingMakesAFiberLong() {
    assertTrue(isLongAfter(() -> own.compute(MILLI), 600));
  }

  private boolean isLongAfter(Runnable step, int steps) {
    return Fiber.await(
        Fiber.start(
            own,
            () -> {
              for (int i = 0; i < steps; i++) {
                step.run();
                Fiber.maybeYield();
              }
              return Fiber.isLong();
            }));
  }

  @Test
  void aStreamOfSmallFibersDoesNotStarveALargerOne() {
    AtomicInteger small = new AtomicInteger();
    CompletableFuture<Integer> smallBefore = new CompletableFuture<>();
    own.execute(
        () -> {
          for (int i = 0; i < 1000; i++) {
            Fiber.start(
                own,
                () -> {
                  Fiber.pass();
                  own.compute(MILLI / 5);
                  return small.incrementAndGet();
                });
          }
          Fiber.start(
              own,
              () -> {
                Fiber.charge(50 * MILLI);
                for (int slice = 0; slice < 10; slice++) {
                  Fiber.queueUp();
                  own.compute(MILLI / 5);
                }
                return smallBefore.complete(small.get());
              });
        });
    assertTrue(smallBefore.join() <= 200, smallBefore.join() + " went first");
  }

  private void assertOvertakesACrowd(Function<EventExecutor, Consumer<Runnable>> rival) {
    EventExecutor loop = own;
    Consumer<Runnable> timer = rival.apply(loop);
    CompletableFuture<Boolean> signal = new CompletableFuture<>();
    List<Integer> order = new ArrayList<>();
    List<CompletableFuture<Boolean>> crowd = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      crowd.add(
          Fiber.start(
              loop,
              () -> {
                Fiber.await(signal);
                // Each spends a turn by itself. Shorter ones add up only with no gap between.
                own.stall(5 * MILLI);
                return order.add(1);
              }));
    }
    loop.execute(
        () -> {
          signal.complete(true);
          timer.accept(() -> order.add(0));
        });
    crowd.forEach(CompletableFuture::join);

    int before = Fiber.await(Fiber.start(loop, () -> order.indexOf(0)));
    assertTrue(before >= 0 && before < 5, before + " fibers ran before the timer");
  }
}
