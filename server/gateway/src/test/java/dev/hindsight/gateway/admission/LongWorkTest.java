package dev.hindsight.gateway.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Refusal;
import dev.hindsight.gateway.admission.Permits.Capacity;
import dev.hindsight.gateway.admission.Permits.Permit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Permits that are few and held for long, such as those of one loop's heavy queries. */
class LongWorkTest extends Simulation {
  private static final long PATIENT = 300 * SECOND;
  private static final long SLICE = 5 * MILLI;

  private final Permits heavy = new Permits("heavy queries", Thresholds.HEAVY_QUERIES, this);
  private final ShapeCosts costs = new ShapeCosts();
  private final Client client = new Client("a");
  private final List<Long> latencies = new ArrayList<>();
  private long timeoutNanos = PATIENT;
  private int slowdown = 1;
  private int unseenSlowdown = 1;
  private long stalledUntil;
  private int refused;
  private long latestRefusalNanos;

  private Permits narrow(int room, double waitShare) {
    return new Permits("loads", Capacity.fixed(1, 0, room, Permits.NO_LEASE, waitShare), this);
  }

  /** Sends a query that is predicted to be heavy. Those that run share one loop. */
  private void send(String shape, long workNanos, long predictedNanos) {
    ShapeCosts.Meter meter = costs.weigh(shape, predictedNanos, client);
    long arrival = now;
    try {
      heavy
          .ask(
              client,
              meter.leftNanos(0),
              1.0 / slowdown,
              meter.mayBeSlowedTooMuch(1.0 / slowdown, 0, timeoutNanos),
              timeoutNanos,
              true)
          .granted()
          .thenAccept(permit -> compute(permit, meter, 0, workNanos, arrival))
          .exceptionally(
              _ -> {
                refuse(arrival);
                return null;
              });
    } catch (Refusal _) {
      refuse(arrival);
    }
  }

  private void refuse(long arrival) {
    refused++;
    latestRefusalNanos = Math.max(latestRefusalNanos, now - arrival);
  }

  private void compute(Permit permit, ShapeCosts.Meter meter, long used, long all, long arrival) {
    double speed = 1.0 / slowdown;
    long age = now - arrival;
    permit.report(used, meter.leftNanos(used), speed);
    if (used >= all) {
      latencies.add(now - arrival);
      meter.end(used, true, false);
      permit.release();
    } else if (isHeldUp(meter, used, age)
        && AdmissionPolicy.refuses(
            new Forecast.Working(meter.leastTimeNanos(permit, used, speed)),
            age,
            timeoutNanos - age)) {
      refuse(arrival);
      meter.end(used, false, false);
      permit.release();
    } else {
      after(
          Math.max(0, stalledUntil - now) + SLICE * slowdown * unseenSlowdown * heavy.held(),
          () -> compute(permit, meter, used + SLICE, all, arrival));
    }
  }

  /** Models {@link Job#isHeldUp} for a query that waits whenever it does not compute. */
  private boolean isHeldUp(ShapeCosts.Meter meter, long used, long age) {
    long waited = age - used;
    return waited > SECOND / 4 && (waited > used || meter.isKnownToFit(used, timeoutNanos / 4 * 3));
  }

  private void burst(String shape, long workNanos, int count) {
    latencies.clear();
    IntStream.range(0, count).forEach(_ -> send(shape, workNanos, 200 * MILLI));
    run();
  }

  private void assertAllInTime() {
    assertTrue(latencies.stream().allMatch(nanos -> nanos <= timeoutNanos), latencies.toString());
    assertFalse(latencies.isEmpty());
    assertTrue(latestRefusalNanos < timeoutNanos / 4 * 3, latestRefusalNanos + " ns");
  }

  private void assertNoneRefusedLate() {
    assertEquals(0, latestRefusalNanos, "the age of the latest refusal");
  }

  @ParameterizedTest
  @CsvSource({"1, 15", "4, 3", "10, 1"})
  void aBurstIsCutToWhatEndsInTime(int times, int answered) {
    timeoutNanos = 21 * SECOND;
    burst("shape", SECOND, 1);
    slowdown = times;
    burst("shape", SECOND, 22);
    assertAllInTime();
    assertNoneRefusedLate();
    assertEquals(answered, latencies.size());
  }

  @Test
  void aQueryThatLightOnesWouldSlowPastItsTimeoutIsRefusedThoughNoneWaits() {
    timeoutNanos = 5 * SECOND;
    burst("shape", SECOND, 1);
    slowdown = 10;
    burst("shape", SECOND, 1);
    assertEquals(1, refused);
  }

  @Test
  void aSlowedBurstThatHasTimeIsServedThoughLongerQueriesCameBefore() {
    timeoutNanos = 60 * SECOND;
    burst("longer", 3 * SECOND, 1);
    slowdown = 5;
    burst("shape", SECOND, 7);
    assertEquals(0, refused);
  }

  @Test
  void theFirstHeavyQueriesOfAGatewayAreRefusedOrEndInTime() {
    timeoutNanos = 21 * SECOND;
    slowdown = 10;
    burst("shape", SECOND, 22);
    assertAllInTime();
    assertNoneRefusedLate();
    assertEquals(21, refused);
  }

  /** Nothing says how much work they need until they have run for a while. */
  @Test
  void newQueriesThatNeedFarMoreThanPredictedAreRefusedOrEndInTime() {
    timeoutNanos = 21 * SECOND;
    burst("shape", 10 * SECOND, 22);
    assertAllInTime();
  }

  @Test
  void soAreThoseThatLightOnesSlowOnlyLater() {
    timeoutNanos = 21 * SECOND;
    burst("shape", SECOND, 1);
    after(2 * SECOND, () -> slowdown = 10);
    burst("shape", SECOND, 22);

    assertAllInTime();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void newQueriesThatWereLetInAreCarriedThrough() {
    timeoutNanos = 21 * SECOND;
    burst("shape", 10 * SECOND, 22);
    assertNoneRefusedLate();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void queriesThatAreSlowedOnlyLaterAreCarriedThrough() {
    timeoutNanos = 21 * SECOND;
    burst("shape", SECOND, 1);
    after(2 * SECOND, () -> slowdown = 10);
    burst("shape", SECOND, 22);
    assertNoneRefusedLate();
  }

  @Test
  void oneLongRunOfAShapeGetsNoShortRunRefusedLate() {
    burst("shape", SECOND, 1);
    burst("shape", 40 * SECOND, 1);
    timeoutNanos = 12 * SECOND;
    burst("shape", SECOND, 6);
    assertNoneRefusedLate();
    assertAllInTime();
  }

  /** Its loop has just met a busy moment of the machine. */
  @Test
  void aLoneQueryIsNotGivenUpOnAnEstimate() {
    burst("shape", 300 * MILLI, 1);
    timeoutNanos = 1400 * MILLI;
    after(SLICE, () -> slowdown = 10);
    after(700 * MILLI, () -> slowdown = 1);
    burst("shape", 300 * MILLI, 1);
    assertEquals(0, refused);
    assertAllInTime();
  }

  @Test
  void aRunThatTimedOutDoesNotShowThatItsShapeFits() {
    costs.weigh("shape", SECOND, client).end(14 * SECOND, false, true);
    assertFalse(costs.weigh("shape", SECOND, client).isKnownToFit(SECOND, 15 * SECOND));
  }

  @Test
  void aShapeIsPromisedWhatItHasNeededUnlessItSeemsEndless() {
    costs.weigh("known", SECOND, client).end(3 * SECOND, true, false);
    costs.weigh("starved", SECOND, client).end(SECOND, false, true);
    costs.weigh("endless", SECOND, client).end(5 * SECOND, false, true);
    assertEquals(
        List.of(2 * SECOND, 6 * SECOND, 2 * SECOND, 0L),
        Stream.of("new", "known", "starved", "endless")
            .map(shape -> costs.weigh(shape, SECOND, client).promisedNanos(10 * SECOND))
            .toList());
  }

  @Test
  void steadyOverloadLetsInOnlyWhatEndsInTime() {
    long workNanos = 3 * SECOND / 2;
    burst("shape", workNanos, 1);
    timeoutNanos = 8 * workNanos;
    for (long at = 0; at < 60 * SECOND; at += workNanos / 4) {
      after(at, () -> send("shape", workNanos, 200 * MILLI));
    }
    run();
    assertAllInTime();
    assertNoneRefusedLate();
    assertTrue(latencies.size() >= 40, latencies.size() + " served");
  }

  @Test
  void aReplicasPauseRefusesNoneThatHaveTheTime() {
    burst("shape", SECOND, 1);
    timeoutNanos = 12 * SECOND;
    stalledUntil = now + 3 * SECOND;
    burst("shape", SECOND, 6);
    assertEquals(0, refused);
  }

  /** As when several loops send their work to one replica. */
  @Test
  void aSlowdownThatOnlyTheirPaceShowsSoonGivesQuickRefusals() {
    burst("shape", SECOND, 1);
    timeoutNanos = 12 * SECOND;
    unseenSlowdown = 2;
    for (long at = 0; at < 90 * SECOND; at += SECOND / 2) {
      after(at, () -> send("shape", SECOND, 200 * MILLI));
    }
    after(20 * SECOND, () -> latestRefusalNanos = 0);
    run();
    assertAllInTime();
    assertNoneRefusedLate();
    assertTrue(latencies.size() >= 45, latencies.size() + " served");
  }

  @Test
  void aClientThatHoldsNoPermitWaitsForNoOtherClient() {
    IntStream.range(0, 30).forEach(_ -> heavy.ask("analyst", PATIENT, false));
    Permit first = heavy.ask("dashboard", PATIENT, true);
    Permit second = heavy.ask("dashboard", PATIENT, true);
    assertTrue(first.granted().isDone());
    assertFalse(second.granted().isDone());
    first.release();
    assertTrue(second.granted().isDone());
  }

  @Test
  void clientsTakeTurnsAndEachIsServedInOrder() {
    Permits one = narrow(100, 1);
    Permit holder = one.ask("holder", PATIENT, true);
    List<String> order = new ArrayList<>();
    for (String name : List.of("a1", "a2", "a3", "b1", "b2")) {
      one.ask(name.charAt(0), PATIENT, true)
          .granted()
          .thenAccept(
              permit -> {
                order.add(name);
                after(1, permit::release);
              });
    }
    holder.release();
    run();
    assertEquals(List.of("a1", "b1", "a2", "b2", "a3"), order);
  }

  @Test
  void aQueueTooSlowForADeadlineRefusesOnlyRequestsThatAreStillYoung() {
    Permits rivals = narrow(1024, 0.125);
    IntStream.range(0, 10).forEach(_ -> rivals.ask("a", 10 * SECOND, true));
    now += 2 * SECOND;
    assertThrows(Refusal.class, () -> rivals.ask("a", 10 * SECOND, true));
    rivals.ask("a", PATIENT, true);
    rivals.ask("a", 8 * SECOND, false);
    assertEquals(11, rivals.waiting());
  }

  @Test
  void waitersThatGaveUpDoNotMakeTheResourceLookQuick() {
    Permits one = narrow(32, 0.5);
    List<Permit> all = Stream.generate(() -> one.ask("a", 10 * SECOND, true)).limit(6).toList();
    now += 10 * SECOND;
    all.reversed().forEach(Permit::release);
    one.ask("a", 10 * SECOND, true);
    assertThrows(Refusal.class, () -> one.ask("a", 10 * SECOND, true));
  }

  @Test
  void aRequestTooOldToRefuseIsKeptEvenIfTheRoomIsFull() {
    Permits one = narrow(1, 0.5);
    IntStream.range(0, 5).forEach(_ -> one.ask("a", PATIENT, false));
    assertEquals(4, one.waiting());
  }

  @Test
  void aWaiterThatLeavesFreesItsRoomAndIsNeverGranted() {
    Permits one = narrow(1, 0.5);
    Permit first = one.ask("a", PATIENT, true);
    Permit second = one.ask("a", PATIENT, true);
    assertThrows(Refusal.class, () -> one.ask("a", PATIENT, true));
    second.abandon();
    Permit third = one.ask("a", PATIENT, true);
    first.release();
    assertFalse(second.granted().isDone());
    assertTrue(third.granted().isDone());
  }
}
