package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Drives a lane in simulated time, in front of a server that does 5,000 requests a second. */
class LaneTest implements Lane.Clock {
  private static final long MILLI = 1_000_000;
  private static final long SECOND = 1000 * MILLI;
  private static final int CAPACITY = 5000;

  private record Event(long nanos, Runnable task) {}

  private record Served(String client, long arrivalNanos, long latencyNanos) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos));
  private final Random random = new Random(1);
  private final Lane lane = new Lane("queries", new Lane.Size(96, 192, 4096, 0.125), this);
  private final List<Served> served = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();
  private long timeoutNanos = 300 * SECOND;
  private long now;
  private long lateNanos;
  private int slowdown = 1;
  private long heavyWorkNanos = SECOND;
  private long mostWaitNanos;
  private long serverFreeNanos;
  private long costNanos = SECOND / CAPACITY;

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public void after(long nanos, Runnable task) {
    promptlyAfter(nanos + lateNanos, task);
  }

  @Override
  public void promptlyAfter(long nanos, Runnable task) {
    events.add(new Event(now + nanos, task));
  }

  private void offer(String client, double load, int fromSecond, int toSecond) {
    for (long at = fromSecond * SECOND;
        at < toSecond * SECOND;
        at += (long) (random.nextExponential() * SECOND / CAPACITY / load)) {
      after(at, () -> arrive(client));
    }
  }

  private void arrive(String client) {
    arrive(lane, client, 0);
  }

  private void arrive(Lane lane, String client, long delayNanos) {
    long arrival = now;
    try {
      lane.enter(client, 0, timeoutNanos)
          .admitted()
          .thenAccept(
              ticket -> {
                mostWaitNanos = Math.max(mostWaitNanos, now - arrival);
                serverFreeNanos = Math.max(now, serverFreeNanos) + costNanos;
                promptlyAfter(
                    serverFreeNanos - now + delayNanos,
                    () -> {
                      served.add(new Served(client, arrival, now - arrival));
                      ticket.leave();
                    });
              })
          .exceptionally(
              _ -> {
                refused.add(client);
                return null;
              });
    } catch (HindsightException _) {
      refused.add(client);
    }
  }

  private void run() {
    for (Event next = events.poll(); next != null; next = events.poll()) {
      now = next.nanos();
      next.task().run();
    }
  }

  private java.util.LongSummaryStatistics latencies(String client, int fromSecond, int toSecond) {
    return served.stream()
        .filter(each -> each.client().equals(client))
        .filter(
            each ->
                each.arrivalNanos() >= fromSecond * SECOND
                    && each.arrivalNanos() < toSecond * SECOND)
        .mapToLong(Served::latencyNanos)
        .summaryStatistics();
  }

  @Test
  void aLoopThatIsFarBehindEndsAWaitSooner() {
    IntStream.range(0, 100).forEach(_ -> lane.enter("a", 0, timeoutNanos).leave());
    lateNanos = 2 * SECOND;

    assertEquals(400.0 * MILLI, nanosUntilAWaiterIsRefused(96), 100.0 * MILLI);
  }

  @Test
  void aMomentOfSpeedOnAColdLoopPromisesNobodyALongWait() {
    timeoutNanos = 10 * SECOND;
    lateNanos = 200 * MILLI;
    costNanos = SECOND / 100;
    offer("a", 150.0 / CAPACITY, 0, 8);
    promptlyAfter(SECOND, () -> costNanos = SECOND / 10);
    run();

    assertTrue(mostWaitNanos < 3 * SECOND / 2, mostWaitNanos / MILLI + " ms");
  }

  private double nanosUntilAWaiterIsRefused(int running) {
    timeoutNanos = 10 * SECOND;
    IntStream.range(0, running).forEach(_ -> lane.enter("a", 0, timeoutNanos));
    CompletableFuture<Long> refusedNanos =
        lane.enter("a", 0, timeoutNanos)
            .admitted()
            .handle((ticket, _) -> ticket == null ? now : -1);
    run();
    return (double) refusedNanos.join();
  }

  @Test
  void theEndOfABurstOfPatientRequestsIsNotRefused() {
    timeoutNanos = 40 * SECOND;
    costNanos = 50 * MILLI;
    IntStream.range(0, 32).forEach(_ -> arrive("a"));
    run();

    assertEquals(List.of(), refused);
  }

  @Test
  void aPauseBelowCapacityRefusesNobody() {
    offer("a", 0.7, 0, 4);
    after(2 * SECOND, () -> serverFreeNanos = now + 140 * MILLI);
    run();
    assertEquals(List.of(), refused);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void aSurgeKeepsTheServerBusyAndTheQueueShort(int load) {
    offer("a", load, 0, 10);
    offer("a", 0.5, 10, 13);
    run();
    assertTrue(latencies("a", 3, 10).getCount() > 0.98 * 7 * CAPACITY);
    assertTrue(latencies("a", 3, 10).getMax() < 50 * MILLI);
    assertTrue(latencies("a", 11, 13).getMax() < 5 * MILLI);
    assertEquals(0, lane.waiting() + lane.running());
  }

  /** Offers 20,000 a second, each of which waits for others for 25 ms and then for the server. */
  private void offerWrites() {
    Lane writes = new Lane("writes", new Lane.Size(96, 192, 4096, 0.125).stretching(), this);
    for (long at = 0; at < 6 * SECOND; at += SECOND / 20_000) {
      after(at, () -> arrive(writes, "a", 25 * MILLI));
    }
    run();
  }

  @Test
  void writesInFlightAreAsManyAsTheLedgerTakes() {
    costNanos = SECOND / 50_000;
    offerWrites();
    assertEquals(3 * 20_000, latencies("a", 3, 6).getCount());
    assertTrue(latencies("a", 3, 6).getMax() < 30 * MILLI);
  }

  @Test
  void writesBeyondWhatTheLedgerTakesAreRefusedAndNotQueued() {
    costNanos = SECOND / 10_000;
    offerWrites();
    assertEquals(3 * 10_000.0, (double) latencies("a", 3, 6).getCount(), 1500);
    assertTrue(latencies("a", 3, 6).getMax() < 500 * MILLI);
  }

  @Test
  void aRiseInDemandIsShedBeforeItsQueueIsLong() {
    offer("a", 0.4, 0, 3);
    offer("a", 2, 3, 5);
    run();

    assertTrue(latencies("a", 3, 5).getMax() < 200 * MILLI);
  }

  @Test
  void aFloodDoesNotCrowdOutItsNeighbour() {
    offer("dashboard", 5, 0, 5);
    offer("scientist", 0.2, 0, 5);
    run();
    assertEquals(Set.of("dashboard"), Set.copyOf(refused));
    assertTrue(latencies("scientist", 0, 5).getMax() < 30 * MILLI);
  }

  @Test
  void aLoopThatIsAlwaysBehindShedsThoughItsConnectionsAreFew() {
    Lane slow =
        new Lane(
            "queries",
            new Lane.Size(96, 192, 4096, 0.125),
            new Lane.Clock() {
              @Override
              public long nanos() {
                return now;
              }

              @Override
              public void after(long nanos, Runnable task) {
                LaneTest.this.after(nanos + 40 * MILLI, task);
              }

              @Override
              public void promptlyAfter(long nanos, Runnable task) {
                LaneTest.this.after(nanos, task);
              }
            });
    int[] open = {0};
    for (long at = 0; at < 25 * SECOND; at += SECOND / 375) {
      after(
          at,
          () -> {
            try {
              if (open[0] < 60) {
                slow.enter("a", 0, timeoutNanos)
                    .admitted()
                    .thenAccept(
                        ticket -> {
                          serverFreeNanos = Math.max(now, serverFreeNanos) + SECOND / 250;
                          after(
                              serverFreeNanos - now,
                              () -> {
                                open[0]--;
                                ticket.leave();
                              });
                        });
                open[0]++;
              }
            } catch (HindsightException _) {
              refused.add("a");
            }
          });
    }
    run();
    // Of the 125 a second that are too many, in the five seconds after it has warmed up.
    assertTrue(refused.size() > 3 * 125, refused.size() + " refused");
  }

  @Test
  void requestsThatAreAllSlowMakeWayForNoMore() {
    costNanos = SECOND / 75;
    offer("a", 0.1, 0, 15);
    run();

    // A full lane is 1.3 s of work, and one with every slow place taken 3.8 s.
    assertTrue(latencies("a", 5, 15).getMax() < 2 * SECOND);
  }

  @Test
  void aLaneThatHasJustStartedServesAFullWidthOfPatientRequestsHoweverSlowly() {
    lateNanos = 300 * MILLI;
    costNanos = SECOND / 10;
    IntStream.range(0, 1000).forEach(_ -> arrive("a"));
    assertEquals(Width.LEAST, lane.running());
    run();

    assertEquals(96, served.size());
    assertEquals(1000 - 96, refused.size());
  }

  @Test
  void aColdLoopTakesNoMoreThanItCanFinishInTime() {
    timeoutNanos = 10 * SECOND;
    lateNanos = 200 * MILLI;
    costNanos = SECOND / 8;
    offer("a", 40.0 / CAPACITY, 0, 30);
    run();

    assertTrue(latencies("a", 0, 30).getMax() < 3 * SECOND, latencies("a", 0, 30).toString());
    assertTrue(served.size() > 0.95 * 8 * 30, served.size() + " served");
  }

  @ParameterizedTest
  @ValueSource(ints = {46, 500})
  void slowReplicasBehindAnIdleLoopAreGivenNoMoreThanTheyFinishInTime(int perSecond) {
    timeoutNanos = 5 * SECOND;
    costNanos = SECOND / 15;
    offer("a", (double) perSecond / CAPACITY, 0, 30);
    run();
    assertTrue(latencies("a", 0, 30).getMax() < 3 * SECOND, latencies("a", 0, 30).toString());
    assertTrue(served.size() > 0.9 * 15 * 30, served.size() + " served");
  }

  @Test
  void lateRequestsShutOutNoQuickOnes() {
    timeoutNanos = 5 * SECOND;
    IntStream.range(0, 100).forEach(_ -> lane.enter("a", 0, timeoutNanos).leave());
    IntStream.range(0, 40).forEach(_ -> lane.enter("stuck", 0, timeoutNanos));
    offer("a", 0.02, 2, 10);
    run();
    assertEquals(List.of(), refused);
  }

  @Test
  void requestsThatOnlyWaitForOtherNodesRunAtFullWidth() {
    IntStream.range(0, 90).forEach(_ -> askRemotely());
    int[] running = {0};
    after(3 * SECOND, () -> running[0] = lane.running());
    run();

    assertEquals(90, running[0]);
  }

  private void askRemotely() {
    lane.enter("a", 0, timeoutNanos)
        .admitted()
        .thenAccept(
            ticket ->
                after(
                    300 * MILLI,
                    () -> {
                      ticket.leave();
                      if (now < 4 * SECOND) {
                        askRemotely();
                      }
                    }));
  }

  @Test
  void aSurgeIsShedBeforeItHasTakenManyConnections() {
    costNanos = SECOND / 1500;
    offer("a", 600.0 / CAPACITY, 0, 3);
    offer("a", 7500.0 / CAPACITY, 3, 4);
    int[] most = {0};
    for (long at = 3 * SECOND; at < 4 * SECOND; at += MILLI) {
      after(at, () -> most[0] = Math.max(most[0], lane.running() + lane.waiting()));
    }
    run();

    assertTrue(most[0] < 160, most[0] + " at once");
  }

  @Test
  void screeningRefusesOnlyAClientThatHasNoRoom() {
    IntStream.range(0, 95).forEach(_ -> arrive("a"));
    lane.screen("a");
    arrive("a");

    assertThrows(HindsightException.class, () -> lane.screen("a"));
    lane.screen("b");
  }

  @Test
  void aFloodedLoopHoldsFewConnections() {
    costNanos = SECOND / 1200;
    lateNanos = 10 * MILLI;
    offer("a", 1000.0 / CAPACITY, 0, 6);
    offer("a", 7000.0 / CAPACITY, 6, 9);
    int[] held = {0};
    after(8 * SECOND, () -> held[0] = lane.running() + lane.waiting());
    run();

    assertTrue(held[0] < 80, held[0] + " at once");
    long finished =
        served.stream()
            .filter(each -> (each.arrivalNanos() + each.latencyNanos()) / SECOND == 7)
            .count();
    assertTrue(finished > 0.99 * 1200, finished + " finished");
  }

  @Test
  void aBurstOutOfSilenceIsServed() {
    offer("a", 0.2, 0, 2);
    after(4 * SECOND, () -> IntStream.range(0, 1000).forEach(_ -> arrive("a")));
    run();

    assertEquals(List.of(), refused);
  }

  @Test
  void aQueueTooSlowForADeadlineRefusesOnlyRequestsThatAreStillYoung() {
    Lane rivals = new Lane("updates", new Lane.Size(1, 0, 1024, 0.125), this);
    IntStream.range(0, 10).forEach(_ -> rivals.enter("a", 0, 10 * SECOND));
    now += 2 * SECOND;

    assertThrows(HindsightException.class, () -> rivals.enter("a", 0, 10 * SECOND));
    rivals.enter("a", 0, 300 * SECOND);
    rivals.enter("a", 2 * SECOND, 8 * SECOND);
    assertEquals(11, rivals.waiting());
  }

  @Test
  void runsThatHaveLastedLongRefuseAWaiterEvenIfNoneHasEnded() {
    Lane heavy = new Lane("heavy queries", new Lane.Size(2, 0, 32, 0.5), this);
    IntStream.range(0, 2).forEach(_ -> heavy.enter("a", 0, timeoutNanos));
    now += 20 * SECOND;

    assertThrows(HindsightException.class, () -> heavy.enter("b", 0, 3 * SECOND));
    heavy.enter("b", 0, timeoutNanos);
  }

  @Test
  void waitersThatStartedTooLateDoNotMakeTheLaneLookQuick() {
    Lane heavy = new Lane("heavy queries", new Lane.Size(1, 0, 32, 0.5), this);
    List<Lane.Ticket> all =
        IntStream.range(0, 6).mapToObj(_ -> heavy.enter("a", 0, 10 * SECOND)).toList();
    now += 10 * SECOND;
    all.forEach(Lane.Ticket::leave);

    heavy.enter("a", 0, 10 * SECOND);
    assertThrows(HindsightException.class, () -> heavy.enter("a", 0, 10 * SECOND));
  }

  @Test
  void aNarrowLaneLetsInOnlyWhatItCanFinishInTime() {
    Lane heavy = new Lane("heavy queries", new Lane.Size(2, 0, 32, 0.5), this);
    long runNanos = 3 * SECOND / 2;
    Lane.Ticket known = heavy.enter("a", 0, timeoutNanos);
    now += runNanos;
    known.leave();
    timeoutNanos = 8 * runNanos;
    for (long at = 0; at < 60 * SECOND; at += runNanos / 8) {
      after(at, () -> runFor(runNanos, heavy));
    }
    run();

    assertTrue(latencies("a", 0, 70).getMax() <= timeoutNanos, latencies("a", 0, 70).toString());
    assertTrue(served.size() >= 80, served.size() + " served");
  }

  /** Has a lane of two learn from a query that takes one second when it has a core to itself. */
  private Lane heavyLaneThatRanInQuiet() {
    Lane heavy = new Lane("heavy queries", new Lane.Size(2, 0, 32, 0.5), this);
    burst(heavy, 1);
    served.clear();
    return heavy;
  }

  /** Sends heavy queries, which run at the present slowdown. */
  private void burst(Lane heavy, int count) {
    for (int i = 0; i < count; i++) {
      String client = "client " + i;
      long arrival = now;
      try {
        heavy
            .enter(client, 0, timeoutNanos)
            .admitted()
            .whenComplete(
                (ticket, _) -> {
                  if (ticket == null) {
                    mostWaitNanos = Math.max(mostWaitNanos, now - arrival);
                    refused.add(client);
                  } else {
                    compute(ticket, heavyWorkNanos, arrival);
                  }
                });
      } catch (HindsightException _) {
        refused.add(client);
      }
    }
    run();
  }

  private void compute(Lane.Ticket ticket, long workNanos, long arrival) {
    if (workNanos == 0) {
      served.add(new Served("a", arrival, now - arrival));
      ticket.leave();
      return;
    }
    after(
        5 * MILLI * slowdown,
        () -> {
          ticket.worked(5 * MILLI);
          compute(ticket, workNanos - 5 * MILLI, arrival);
        });
  }

  @ParameterizedTest
  @CsvSource({"1, 22", "4, 10", "10, 4"})
  void aBurstThatRunsSlowerThanTheLastQueriesIsCutToWhatEndsInTime(int times, int answered) {
    timeoutNanos = 21 * SECOND;
    Lane heavy = heavyLaneThatRanInQuiet();
    slowdown = times;
    burst(heavy, 22);

    assertTrue(latencies("a", 0, 9).getMax() <= timeoutNanos, latencies("a", 0, 9).toString());
    assertEquals(answered, served.size());
    assertEquals(22 - answered, refused.size());
    assertTrue(mostWaitNanos <= Lane.MOST_WAIT_NANOS, "refused after " + mostWaitNanos + " ns");
  }

  @Test
  void aSlowedBurstThatHasTimeIsServed() {
    Lane heavy = heavyLaneThatRanInQuiet();
    slowdown = 10;
    burst(heavy, 34);

    assertEquals(List.of(), refused);
  }

  @ParameterizedTest
  @CsvSource({"200, 120", "90, 15"})
  void aStallAtTheStartOfASmallBurstRefusesNobody(int times, int timeoutSeconds) {
    timeoutNanos = timeoutSeconds * SECOND;
    Lane heavy = heavyLaneThatRanInQuiet();
    slowdown = times;
    after(1, () -> slowdown = 1);
    burst(heavy, 10);

    assertEquals(List.of(), refused);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aSlowedBurstThatHasTimeIsServedThoughLongerQueriesCameBefore() {
    timeoutNanos = 30 * SECOND;
    heavyWorkNanos = 3 * SECOND;
    Lane heavy = heavyLaneThatRanInQuiet();
    heavyWorkNanos = SECOND;
    slowdown = 5;
    burst(heavy, 7);

    assertEquals(List.of(), refused);
  }

  /** Nothing says how much work they need until it is too late to refuse them. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void theFirstHeavyQueriesOfAGatewayAreRefusedOrEndInTime() {
    timeoutNanos = 21 * SECOND;
    slowdown = 10;
    burst(new Lane("heavy queries", new Lane.Size(2, 0, 32, 0.5), this), 22);

    assertTrue(latencies("a", 0, 9).getMax() <= timeoutNanos, latencies("a", 0, 9).toString());
  }

  private void runFor(long nanos, Lane narrow) {
    long arrival = now;
    try {
      Lane.Ticket ticket = narrow.enter("a", 0, timeoutNanos);
      Runnable finish =
          () -> {
            served.add(new Served("a", arrival, now - arrival));
            ticket.leave();
          };
      ticket.admitted().thenRun(() -> after(nanos, finish));
    } catch (HindsightException _) {
      refused.add("a");
    }
  }

  @Test
  void refusalsAreSpacedOnlyWhenTheyFlood() {
    for (int i = 0; i < 4000; i++) {
      now += SECOND / 4000;
      assertEquals(0, lane.spaceRefusal());
    }
    long last = 0;
    for (int i = 0; i < 20_000; i++) {
      last = lane.spaceRefusal();
    }
    assertEquals(750, last / MILLI);
  }

  @Test
  void stuckRequestsMakeWayForOthers() {
    IntStream.range(0, 96).forEach(_ -> lane.enter("stuck", 0, timeoutNanos));
    arrive("a");
    run();
    assertEquals(1, served.size());
  }

  @Test
  void aRequestTooOldToRefuseIsKeptEvenIfTheRoomIsFull() {
    Lane narrow = new Lane("queries", new Lane.Size(1, 0, 1, 0.5), this);
    IntStream.range(0, 5).forEach(_ -> narrow.enter("a", 2 * SECOND, timeoutNanos));
    assertEquals(4, narrow.waiting());
  }

  /** As on a gateway that has just started, on a fraction of a core. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void requestsThatAStarvedLoopReadsLateAreRefusedOrEndInTime() {
    timeoutNanos = 5 * SECOND;
    int admitted = 0;
    for (int sent = 0; sent < 200; sent++) {
      try {
        lane.enter("a", 2 * SECOND, timeoutNanos);
        admitted++;
      } catch (HindsightException _) {
        refused.add("a");
      }
    }

    int finishedPerSecond = 10;
    assertTrue(admitted <= finishedPerSecond * timeoutNanos / SECOND, admitted + " were let in");
  }

  @Test
  void aWaiterThatAStallHasMadeOldIsKept() {
    timeoutNanos = 10 * SECOND;
    IntStream.range(0, 8).forEach(_ -> lane.enter("a", 0, timeoutNanos));
    Lane.Ticket last = lane.enter("a", 0, timeoutNanos);
    for (now = 2 * SECOND; events.element().nanos() < now; ) {
      events.remove().task().run();
    }
    assertFalse(last.admitted().isCompletedExceptionally());
  }

  @Test
  void aWaiterIsRefusedOnceItHasWaitedTooLong() {
    IntStream.range(0, 100).forEach(_ -> lane.enter("quick", 0, timeoutNanos).leave());
    IntStream.range(0, 400).forEach(_ -> lane.enter("stuck", 0, timeoutNanos));
    Lane.Ticket last = lane.enter("stuck", 0, timeoutNanos);
    run();
    assertEquals(
        ErrorCode.OVERLOADED, HindsightException.of(last.admitted().exceptionNow()).code());
    assertEquals(0, lane.waiting());
  }

  /** Cores that are full may take over half a second to carry a request and its refusal. */
  @Test
  void aLaneThatIsAlreadyRefusingKeepsNoWaiterForLong() {
    IntStream.range(0, 100).forEach(_ -> lane.enter("old", SECOND, timeoutNanos));
    Lane.Ticket waiter = lane.enter("new", 0, timeoutNanos);
    CompletableFuture<Long> refusedNanos = waiter.admitted().handle((_, _) -> now);
    assertThrows(HindsightException.class, () -> lane.enter("old", 0, timeoutNanos));

    run();

    assertTrue(waiter.admitted().isCompletedExceptionally());
    assertTrue(refusedNanos.join() <= SECOND * 2 / 5, "after " + refusedNanos.join() + " ns");
  }

  @Test
  void aWaiterThatLeavesFreesItsRoomAndIsNeverAdmitted() {
    Lane narrow = new Lane("loads", new Lane.Size(1, 0, 1, 0.5), this);
    Lane.Ticket first = narrow.enter("a", 0, timeoutNanos);
    Lane.Ticket second = narrow.enter("a", 0, timeoutNanos);
    assertEquals(
        ErrorCode.OVERLOADED,
        assertThrows(HindsightException.class, () -> narrow.enter("a", 0, timeoutNanos)).code());
    second.leave();
    Lane.Ticket third = narrow.enter("a", 0, timeoutNanos);
    first.leave();
    assertFalse(second.admitted().isDone());
    assertTrue(third.admitted().isDone());
  }
}
