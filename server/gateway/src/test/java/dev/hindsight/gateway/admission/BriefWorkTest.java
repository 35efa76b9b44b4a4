package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Refusal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Drives permits and their gate in front of a server that does 5,000 requests a second. */
class BriefWorkTest extends Simulation {
  private static final int CAPACITY = 5000;

  private record Served(String client, long arrivalNanos, long latencyNanos) {}

  private final Random random = new Random(1);
  private final List<Served> served = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();
  private Permits permits = new Permits("queries", Thresholds.STORE_QUERIES, this);
  private long timeoutNanos = 300 * SECOND;
  private long costNanos = SECOND / CAPACITY;
  private long delayNanos;
  private long serverFreeNanos;
  private long startNanos;
  private int mostInHand;

  /** Seconds count from after this. */
  private void warmUp() {
    for (long at = 0; at < Thresholds.WARMING_NANOS + SECOND; at += 100 * MILLI) {
      after(at, () -> arrive("a"));
    }
    run();
    now += Thresholds.WARMING_NANOS;
    startNanos = now;
    served.clear();
  }

  private void offer(String client, double load, int fromSecond, int toSecond) {
    for (long at = fromSecond * SECOND;
        at < toSecond * SECOND;
        at += (long) (random.nextExponential() * SECOND / CAPACITY / load)) {
      after(at, () -> arrive(client));
    }
  }

  private void arrive(String client) {
    arrive(client, true, () -> {});
  }

  private void arrive(String client, boolean young, Runnable next) {
    long arrival = now;
    try {
      permits
          .ask(client, timeoutNanos, young)
          .granted()
          .thenAccept(
              permit -> {
                serverFreeNanos = Math.max(now, serverFreeNanos) + costNanos;
                after(
                    serverFreeNanos - now + delayNanos,
                    () -> {
                      served.add(new Served(client, arrival - startNanos, now - arrival));
                      permit.release();
                      next.run();
                    });
              });
      mostInHand = Math.max(mostInHand, permits.held() + permits.waiting());
    } catch (Refusal _) {
      refused.add(client);
    }
  }

  private LongSummaryStatistics latencies(String client, int fromSecond, int toSecond) {
    return served.stream()
        .filter(each -> each.client().equals(client))
        .filter(each -> each.arrivalNanos() >= fromSecond * SECOND)
        .filter(each -> each.arrivalNanos() < toSecond * SECOND)
        .mapToLong(Served::latencyNanos)
        .summaryStatistics();
  }

  private void assertQuickerThan(long nanos, LongSummaryStatistics latencies) {
    assertTrue(latencies.getCount() > 0 && latencies.getMax() < nanos, latencies.toString());
  }

  @Test
  void aPauseBelowCapacityRefusesNobody() {
    warmUp();
    offer("a", 0.7, 0, 4);
    after(2 * SECOND, () -> serverFreeNanos = now + 140 * MILLI);
    run();
    assertEquals(List.of(), refused);
  }

  @ParameterizedTest
  @CsvSource({"0.9, 20, 400", "0.9, 60, 1400", "0.8, 150, 1500"})
  void pausesNearCapacityRefuseNobody(double load, int millis, int everyMillis) {
    warmUp();
    offer("a", load, 0, 30);
    for (long at = 3 * SECOND; at < 30 * SECOND; at += everyMillis * MILLI) {
      after(at, () -> serverFreeNanos = Math.max(now, serverFreeNanos) + millis * MILLI);
    }
    run();
    assertEquals(0, refused.size());
  }

  /** A loop, unlike a store, knows what its queue costs. If paused, it reads what came at once. */
  @ParameterizedTest
  @CsvSource({"0.9, 90, 1400", "0.9, 300, 10000", "0.7, 700, 5000"})
  void longPausesOfALoopRefuseNobody(double load, int millis, int everyMillis) {
    LoadShedder shedder = new LoadShedder("requests", Thresholds.WAIT_SHARE, true);
    for (long sent = 0;
        sent < 3 * Thresholds.WARMING_NANOS;
        sent += (long) (random.nextExponential() * (double) costNanos / load)) {
      long read = sent + Math.max(0, millis * MILLI - sent % (everyMillis * MILLI));
      long nanos = Math.max(0, serverFreeNanos - read);
      int count = (int) (nanos / costNanos);
      QueueEstimate estimate = new QueueEstimate(count, nanos, count, nanos);
      assertDoesNotThrow(() -> shedder.judge(estimate, false, 10 * SECOND, read));
      serverFreeNanos = read + nanos + costNanos;
    }
  }

  @Test
  void aCoreThatIsHalfStolenForAWhileRefusesNobody() {
    warmUp();
    offer("a", 0.85, 0, 8);
    after(3 * SECOND, () -> costNanos *= 2);
    after(3 * SECOND + 500 * MILLI, () -> costNanos /= 2);
    run();
    assertEquals(0, refused.size());
  }

  @Test
  void pausesDoNotKeepASurgesSheddingGoing() {
    warmUp();
    offer("a", 0.85, 0, 10);
    offer("a", 2, 2, 4);
    for (long at = 0; at < 10 * SECOND; at += 200 * MILLI) {
      after(at, () -> serverFreeNanos = Math.max(now, serverFreeNanos) + 20 * MILLI);
    }
    after(5 * SECOND, refused::clear);
    run();
    assertEquals(0, refused.size());
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.03, 1.15, 1.4, 2})
  void anOverloadThatComesGentlyIsShedToo(double load) {
    warmUp();
    offer("a", 0.9, 0, 3);
    offer("a", load, 3, 30);
    run();
    assertQuickerThan(400 * MILLI, latencies("a", 0, 30));
    assertTrue(latencies("a", 5, 30).getCount() > 0.98 * 25 * CAPACITY);
  }

  /** The rest of the overload waits in the client, which only refusals can relieve. */
  @Test
  void aSmallPoolOfConnectionsThatIsAlwaysFullIsShed() {
    LoadShedder shedder = new LoadShedder("requests", Thresholds.WAIT_SHARE, true);
    long fullAt = 2 * Thresholds.WARMING_NANOS;
    assertThrows(
        Refusal.class,
        () -> {
          for (; now < fullAt + 3 * SECOND; now += costNanos) {
            int count = now < fullAt ? 5 : 80;
            long nanos = count * costNanos;
            shedder.judge(new QueueEstimate(count, nanos, count, nanos), false, timeoutNanos, now);
          }
        });
    assertTrue(now > fullAt + SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void aSurgeKeepsTheServerBusyAndTheQueueShort(int load) {
    warmUp();
    offer("a", load, 0, 10);
    offer("a", 0.5, 10, 13);
    run();
    assertTrue(latencies("a", 3, 10).getCount() > 0.98 * 7 * CAPACITY);
    assertQuickerThan(50 * MILLI, latencies("a", 3, 10));
    assertQuickerThan(5 * MILLI, latencies("a", 11, 13));
    assertEquals(0, permits.waiting() + permits.held());
  }

  @Test
  void aRiseInDemandIsShedBeforeItsQueueIsLong() {
    warmUp();
    offer("a", 0.4, 0, 3);
    offer("a", 2, 3, 5);
    run();
    assertQuickerThan(200 * MILLI, latencies("a", 3, 5));
  }

  @Test
  void aSurgeIsShedBeforeItHasTakenManyConnections() {
    costNanos = SECOND / 1500;
    warmUp();
    offer("a", 600.0 / CAPACITY, 0, 3);
    offer("a", 7500.0 / CAPACITY, 3, 4);
    run();
    assertTrue(mostInHand < 160, mostInHand + " at once");
  }

  @Test
  void aFloodDoesNotCrowdOutItsNeighbour() {
    warmUp();
    offer("dashboard", 5, 0, 5);
    offer("scientist", 0.2, 0, 5);
    run();
    assertEquals(Set.of("dashboard"), Set.copyOf(refused));
    assertQuickerThan(30 * MILLI, latencies("scientist", 0, 5));
  }

  @Test
  void aBurstOutOfSilenceIsServed() {
    warmUp();
    IntStream.range(0, 1000).forEach(_ -> arrive("a"));
    run();
    assertEquals(List.of(), refused);
  }

  @Test
  void aNewProcessThatIsSlowForSomeSecondsRefusesNobody() {
    assertASlowStartRefusesNobody();
  }

  private void assertASlowStartRefusesNobody() {
    costNanos = SECOND / 400;
    offer("a", 500.0 / CAPACITY, 0, 10);
    after(3 * SECOND, () -> costNanos = SECOND / CAPACITY);
    run();
    assertEquals(List.of(), refused);
  }

  @Test
  void norDoesOneThatHadAFewRequestsLongBefore() {
    IntStream.range(0, 200).forEach(at -> after(at * MILLI * 10, () -> arrive("a")));
    run();
    now += 2 * Thresholds.WARMING_NANOS;
    assertASlowStartRefusesNobody();
  }

  /** It serves 250 a second at first, and 50 more in each second. */
  @Test
  void norDoesOneThatTakesEightSecondsToCatchUp() {
    for (int second = 0; second < 12; second++) {
      long nanos = SECOND / (250 + 50 * second);
      after(second * SECOND, () -> costNanos = nanos);
    }
    offer("a", 450.0 / CAPACITY, 0, 15);
    run();
    assertEquals(0, refused.size());
  }

  @Test
  void aNewProcessThatStaysSlowKeepsItsQueueShort() {
    costNanos = SECOND / 2000;
    offer("a", 0.6, 0, 20);
    run();
    assertQuickerThan(150 * MILLI, latencies("a", 6, 20));
    assertTrue(served.size() > 0.98 * 20 * 2000);
  }

  @Test
  void aFewPatientClientsAreServedHoweverSlowly() {
    warmUp();
    costNanos = 50 * MILLI;
    IntStream.range(0, Thresholds.FEW_REQUESTS).forEach(_ -> askAgainUntil(now + 20 * SECOND));
    run();
    assertEquals(List.of(), refused);
  }

  /** To a gate they look like the small pool that is always full. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void manyClientsThatEachAwaitTheirAnswerAreNotRefused() {
    warmUp();
    IntStream.range(0, 200).forEach(_ -> askAgainUntil(now + 5 * SECOND));
    run();
    assertEquals(0, refused.size());
  }

  private void askAgainUntil(long endNanos) {
    if (now < endNanos) {
      arrive("a", true, () -> askAgainUntil(endNanos));
    }
  }

  @Test
  void requestsToAFarStoreAllRunAtOnce() {
    delayNanos = 300 * MILLI;
    IntStream.range(0, 90).forEach(_ -> askAgainUntil(4 * SECOND));
    int[] running = {0};
    after(3 * SECOND, () -> running[0] = permits.held());
    run();
    assertEquals(90, running[0]);
  }

  @ParameterizedTest
  @ValueSource(ints = {46, 500})
  void aSlowStoreIsGivenNoMoreThanItFinishesInTime(int perSecond) {
    timeoutNanos = 5 * SECOND;
    costNanos = SECOND / 15;
    offer("a", (double) perSecond / CAPACITY, 0, 30);
    run();
    assertQuickerThan(3 * SECOND, latencies("a", 0, 30));
    assertTrue(served.size() > 0.9 * 15 * 30, served.size() + " served");
  }

  /** Offers 20,000 a second, each of which waits for others for 25 ms and then for the server. */
  private void offerWrites(int perSecond) {
    permits = new Permits("writes", Thresholds.COMMITS, this);
    costNanos = SECOND / perSecond;
    delayNanos = 25 * MILLI;
    warmUp();
    for (long at = 0; at < 6 * SECOND; at += SECOND / 20_000) {
      after(at, () -> arrive("a"));
    }
    run();
  }

  @Test
  void writesInFlightAreAsManyAsTheLedgerTakes() {
    offerWrites(50_000);
    assertEquals(3 * 20_000, latencies("a", 3, 6).getCount());
    assertQuickerThan(30 * MILLI, latencies("a", 3, 6));
  }

  @Test
  void writesBeyondWhatTheLedgerTakesAreRefusedAndNotQueued() {
    offerWrites(10_000);
    assertEquals(3 * 10_000.0, (double) latencies("a", 3, 6).getCount(), 1500);
    assertQuickerThan(500 * MILLI, latencies("a", 3, 6));
  }

  @Test
  void stuckRequestsMakeWayForOthers() {
    permits = new Permits("writes", Thresholds.COMMITS, this);
    IntStream.range(0, 96).forEach(_ -> permits.overdraw("stuck", 1));
    arrive("a");
    run();
    assertQuickerThan(2 * SECOND, latencies("a", 0, 1));
  }

  @Test
  void screeningRefusesOnlyAClientThatHasNoRoom() {
    IntStream.range(0, 2000).forEach(_ -> arrive("a"));
    assertFalse(refused.isEmpty());
    assertThrows(Refusal.class, () -> permits.screen("a", timeoutNanos));
    permits.screen("b", timeoutNanos);
  }

  /** As on a gateway that has just started, on a fraction of a core. */
  @Test
  void requestsThatAreReadLateAreRefusedOrEndInTime() {
    timeoutNanos = 5 * SECOND;
    costNanos = SECOND / 10;
    IntStream.range(0, 200).forEach(_ -> arrive("a", false, () -> {}));
    run();
    assertQuickerThan(timeoutNanos, latencies("a", 0, 1));
  }

  @Test
  void requestsThatAreReadLateDoNotQueueWithoutBound() {
    LoadShedder shedder = new LoadShedder("requests", Thresholds.WAIT_SHARE, true);
    Predicate<QueueEstimate> refuses =
        queue -> shedder.objection(queue, false, SECOND, timeoutNanos, now) != null;
    assertFalse(refuses.test(new QueueEstimate(400, MILLI, 400, MILLI)));
    assertFalse(refuses.test(new QueueEstimate(50, 9 * SECOND, 50, 9 * SECOND)));
    assertTrue(refuses.test(new QueueEstimate(400, 9 * SECOND, 400, 9 * SECOND)));
  }

  @Test
  void refusalsAreSpacedOnlyWhenTheyFlood() {
    RefusalSpacing spacing = new RefusalSpacing(now, () -> now);
    for (int i = 0; i < 4000; i++) {
      now += SECOND / 4000;
      assertEquals(0, spacing.holdNanos(true, now));
    }
    long last = 0;
    for (int i = 0; i < 20_000; i++) {
      last = spacing.holdNanos(true, now);
    }
    assertEquals(550, last / MILLI);
  }

  /** A busy loop serves with 45% of its time, and refuses twenty for each that it serves. */
  @Test
  void refusalsThatLeaveTheLoopItsShareAreNotSpacedHoweverManyTheyAre() {
    RefusalSpacing spacing = new RefusalSpacing(now, () -> now);
    while (now < 5 * SECOND) {
      now += 180_000;
      spacing.served(180_000);
      for (int i = 0; i < 20; i++) {
        now += 11_000;
        assertEquals(0, spacing.holdNanos(true, now));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {5, 15, 60})
  void clientsThatAskAgainAtOnceGetOnlyTheirShareOfTheLoop(long refusalMicros) {
    RefusalSpacing spacing = new RefusalSpacing(now, () -> now);
    PriorityQueue<Long> asking = new PriorityQueue<>(Collections.nCopies(3000, 0L));
    long servedNanos = 0;
    while (now < 10 * SECOND) {
      if (asking.element() <= now) {
        asking.remove();
        now += 1000 * refusalMicros;
        asking.add(now + spacing.holdNanos(true, now));
      } else {
        now += costNanos;
        spacing.served(costNanos);
        servedNanos += now > 5 * SECOND ? costNanos : 0;
      }
    }
    assertEquals(1 - Thresholds.REFUSAL_SHARE, (double) servedNanos / (5 * SECOND), 0.05);
  }
}
