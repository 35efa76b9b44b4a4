package dev.hindsight.learning;

import static dev.hindsight.query.TestFederation.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Terms;
import dev.hindsight.learning.history.Decision;
import dev.hindsight.learning.history.Moments;
import dev.hindsight.learning.log.LogClient;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.PlanSource;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * What may change a plan, and what may not. The test is the learning thread. One plan starts from
 * the query's constant in store 0, and the other scans store 1. Store 2 is empty.
 */
@Timeout(60)
class DecidingTest {
  private static final String TEXT = "PREFIX : <urn:x:> SELECT * { :g1 :has ?m . ?m :a ?x }";
  private static final long SECOND = 1_000_000_000L;

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final Map<String, KnownShape> shapes = new HashMap<>();
  private final Decisions decisions = new Decisions();

  /** The time of the guard, which passes only when a test says so. */
  private long now;

  private TestFederation stores;
  private QueryEngine engine;
  private TrialRunner laboratory;
  private LogClient log;
  private Selector selector;
  private RegressionGuard guard;
  private Explorer explorer;
  private Query query;
  private KnownClass knownClass;
  private PreparedPlan cheap;
  private PreparedPlan dear;

  @BeforeEach
  void start(@TempDir Path folder) {
    stores = new TestFederation(folder, 1, 1, 1);
    stores.insert(
        0, IntStream.range(0, 20).mapToObj(it -> quad(0, "g" + it, "has", "m" + it)).toList());
    stores.insert(
        1, IntStream.range(0, 20_000).mapToObj(it -> quad(1, "m" + it, "a", "x" + it)).toList());
    engine = new QueryEngine(stores, Endpoints.NONE);
    log = new LogClient(List.of("p0"), stores, tasks::add, _ -> {});
    selector = new Selector(decisions, log::fanOuts, Runnable::run);
    laboratory =
        new TrialRunner(
            engine,
            selector,
            stores.loops(),
            () -> CompletableFuture.completedFuture(stores.catalog()),
            tasks::add,
            log);
    guardAmong(20);
    explorer =
        new Explorer(
            laboratory, selector, guard, new SearchOrder(new PeerBroadcast(stores, List::of)));
  }

  private void guardAmong(int gateways) {
    PeerBroadcast peers =
        new PeerBroadcast(
            stores, () -> IntStream.range(1, gateways).mapToObj(it -> "g" + it).toList());
    guard =
        new RegressionGuard(peers, shapes::get, decisions, selector, laboratory, log, () -> now);
  }

  @AfterEach
  void stop() {
    stores.close();
  }

  @Test
  void aDuelThatMetAPauseDoesNotEvenDoubtThePlan() throws InterruptedException {
    pauseAMirroredStore();
    select(baseline(cheap).running(dear, Forecast.guess(100), ""), 100);

    duel();

    assertEquals(0, count("leases_doubted"));
    assertEquals(0, count("leases_renewed"));
    assertSame(dear, knownClass.selected().plan());
  }

  @Test
  void aBadPlanWhoseDuelsAllMeetAPauseStillLosesItsLease() throws InterruptedException {
    pauseAMirroredStore();
    select(baseline(cheap).running(dear, Forecast.guess(100), ""), 100);
    knownClass.classState.lease.renew(now - (PlanLease.TERM_NANOS - PlanLease.GRACE_NANOS));
    duel();

    guard.onTraffic(knownClass, now + PlanLease.GRACE_NANOS);

    assertEquals(1, count("leases_lapsed"));
    assertSame(cheap, knownClass.selected().plan());
  }

  @Test
  void aPlanThatIsOnlyInReserveMayLoseByWork() throws InterruptedException {
    pauseAMirroredStore();
    select(baseline(cheap).reserving(dear), 100);

    duel();

    assertEquals(1, count("leases_doubted"));
  }

  @Test
  void aDuelThatMetAPauseStillRenewsAPlanThatDoesLessWork() throws InterruptedException {
    pauseAMirroredStore();
    select(baseline(dear).running(cheap, Forecast.guess(200), ""), 200);

    duel();

    assertEquals(1, count("leases_renewed"));
  }

  @Test
  void aDuelThatFailedIsRepeatedWithoutWaitingForAQuery() throws InterruptedException {
    prepare();
    select(baseline(dear).running(cheap, Forecast.guess(200), ""), 200);
    List<String> nodes = List.of("s0-a", "s0-b");
    nodes.forEach(stores::kill);
    duel();
    assertEquals(0, count("leases_renewed"));

    nodes.forEach(stores::revive);

    while (count("leases_renewed") == 0) {
      retry();
    }
  }

  @Test
  void aWinnerThatMustBeTimedWaitsForThePauseToEnd() throws InterruptedException {
    pauseAMirroredStore();
    select(baseline(dear), 10_000);
    knownClass.classState.revoked = true;

    search();

    assertTrue(laboratory.runs() > 0);
    assertEquals(0, count("plans_adopted"));
    assertFalse(knownClass.classState.verdicts.containsKey(cheap.choices().id()));
  }

  @Test
  void aClearWinnerIsAdoptedInAPauseSinceWorkAloneDecides() throws InterruptedException {
    pauseAMirroredStore();
    select(baseline(dear), 10_000);

    search();

    assertEquals(cheap.id(), knownClass.selected().plan().id());
  }

  @Test
  void aShapeThatWasEvictedDoesNotWinTheSameTrialForEver() throws InterruptedException {
    prepare();
    select(baseline(dear), 10_000);
    shapes.clear();

    search();

    assertEquals(1, count("plans_adopted"));
  }

  @Test
  void aRunThatBlowsItsBudgetIsPlannedAgainAndGivesTheSameRows() {
    prepare();
    select(baseline(cheap).running(dear, Forecast.guess(100), ""), 100);
    Execution execution =
        new Execution(
            engine, selector, new SampleBuffer(), knownClass, knownClass.selected(), query);
    TestFederation.Rows rows = new TestFederation.Rows();

    Fiber.await(Fiber.start(stores.loops().next(), () -> execution.run(rows)));

    assertEquals(PlanSource.REPLANNED, execution.source());
    assertEquals(cheap.id(), execution.plan().id());
    assertEquals(stores.select(TEXT), rows.all);
    assertEquals(1, rows.all.size());
  }

  @Test
  void aRarePlanThatCannotBeCheckedLapsesBeforeItsNextQuery() throws InterruptedException {
    pauseAMirroredStore();
    select(baseline(cheap).running(dear, Forecast.guess(100), ""), 100);
    duel();

    now += PlanLease.GRACE_NANOS;
    guard.advance();
    finishTrials();

    assertSame(cheap, knownClass.selected().plan());
  }

  @Test
  void aPlanOnWhichNoQueryFinishesLapses() {
    prepare();
    knownClass.selection.set(baseline(cheap).running(dear, Forecast.guess(100), ""));

    for (int query = 0; query < 3; query++, now += PlanLease.GRACE_NANOS) {
      guard.onTraffic(knownClass, now);
    }

    assertSame(cheap, knownClass.selected().plan());
  }

  @Test
  void aStoredPlanIsTriedAtItsFirstQueryOnAGateway() throws InterruptedException {
    prepare();
    decisions.add(decisions.next(knownClass.shape.id, knownClass.key, cheap, 200, "it won"));
    select(baseline(dear).running(cheap, Forecast.guess(200), ""), 200);
    knownClass.classState.queries = 1;

    duel();

    assertTrue(laboratory.runs() > 0);
  }

  @Test
  void aPlanThatHasLapsedRunsNoQuery() {
    prepare();
    PreparedPlan lapsed = knownClass.prepare(knownClass.choose(stores.catalog(), (_, _) -> 1e6));
    assertNotEquals(cheap.id(), lapsed.id());
    assertNotEquals(dear.id(), lapsed.id());
    select(baseline(dear).reserving(lapsed).expecting(Forecast.guess(100)), 100);
    List<String> begun = new ArrayList<>();
    ResultSink sink =
        new ResultSink() {
          @Override
          public void plan(String id, PlanSource source) {
            begun.add(id);
          }

          @Override
          public void rows(int[][] columns, int count, Terms terms) {}

          @Override
          public boolean reset() {
            return true;
          }
        };
    Execution execution =
        new Execution(
            engine, selector, new SampleBuffer(), knownClass, knownClass.selected(), query);

    Fiber.await(Fiber.start(stores.loops().next(), () -> execution.run(sink)));

    assertEquals(List.of(dear.id(), cheap.id()), begun);
  }

  @Test
  void anotherGatewaysTrialRenewsNoPlanThatHasGrownDearerHere() {
    Decision renewal = leasedWithWork(100);

    knownClass.classState.lease.count(Moments.of(Math.log(300), 2));
    guard.hearFromGateway(renewal);

    assertEquals(
        PlanLease.TERM_NANOS - 10 * SECOND, knownClass.classState.lease.remainingNanos(now));
  }

  @Test
  void anotherGatewaysTrialsStandForOnlySoManyQueriesHere() {
    Decision renewal = leasedWithWork(100);
    knownClass.classState.lease.count(Moments.of(Math.log(100), 30));
    guard.hearFromGateway(renewal);
    assertEquals(PlanLease.TERM_NANOS, knownClass.classState.lease.remainingNanos(now));

    now += SECOND;
    knownClass.classState.lease.count(Moments.of(Math.log(100), 30));
    guard.hearFromGateway(renewal);

    assertEquals(PlanLease.TERM_NANOS - SECOND, knownClass.classState.lease.remainingNanos(now));
  }

  @Test
  void amongFewGatewaysEachTimesItsOwnQueriesHoweverRare() {
    guardAmong(2);

    assertTrue(checksARareClassInAMinute());
  }

  @Test
  void amongManyGatewaysEachTimesItsOwnQueriesHoweverRare() {
    assertTrue(checksARareClassInAMinute());
  }

  /** It has a query of the usual work every ten seconds, and another gateway keeps renewing. */
  private boolean checksARareClassInAMinute() {
    Decision renewal = leasedWithWork(100);
    for (; now < 50 * SECOND; now += 10 * SECOND) {
      knownClass.classState.lease.count(Moments.of(Math.log(100), 1));
      guard.hearFromGateway(renewal);
      guard.onTraffic(knownClass, now);
    }
    return knownClass.classState.lease.isDue();
  }

  @Test
  void aRevokedPlanDoesNotWinItsPlaceBackOnOldQueries() {
    prepare();
    select(baseline(cheap).running(dear, Forecast.guess(100), ""), 100);
    now += 60 * SECOND;
    knownClass.classState.panel.offer(new QuerySample.Recent(query, dear.id(), 100), 1, 1, now);

    guard.hearFromGateway(decisions.next(knownClass.shape.id, knownClass.key, null, 0, "revoked"));

    assertEquals(1, knownClass.classState.panel.size());
  }

  @Test
  void afterARevocationAGatewayRunsNoPlanThatItHasNotTimedItself() throws InterruptedException {
    pauseAMirroredStore(); // So work decides, and not the clock.
    revokeElsewhere(cheap, dear);

    guard.hearFromGateway(
        decisions.next(knownClass.shape.id, knownClass.key, cheap, 200, "it won again"));

    assertSame(dear, knownClass.selected().plan());
    duel();
    while (!knownClass.selected().isLearned()) {
      retry();
    }
    assertEquals(cheap.id(), knownClass.selected().plan().id());
  }

  @Test
  void aPlanThatSuitsOnlyOtherGatewaysIsLeftToThem() throws InterruptedException {
    pauseAMirroredStore();
    revokeElsewhere(dear, cheap);
    Decision theirs =
        decisions.next(knownClass.shape.id, knownClass.key, dear, 200, "it won again");
    guard.hearFromGateway(theirs);
    assertEquals(dear.id(), knownClass.selected().reserve().id());
    // With its detours it would avoid the scan, and be about as good as the baseline.
    knownClass.update(current -> current.reserving(dear));

    duel();
    while (knownClass.selected().reserve() != null) {
      retry();
    }

    assertSame(cheap, knownClass.selected().plan());
    assertSame(theirs, decisions.current(knownClass.shape.id, knownClass.key));
  }

  private void revokeElsewhere(PreparedPlan learned, PreparedPlan baseline) {
    select(baseline(baseline).running(learned, Forecast.guess(200), ""), 200);
    guard.hearFromGateway(decisions.next(knownClass.shape.id, knownClass.key, null, 0, "revoked"));
  }

  /** Has a trial that was put off fall due, with the lease no older. */
  private void retry() throws InterruptedException {
    assertFalse(Thread.interrupted());
    knownClass.classState.lease.postpone(now - SECOND);
    guard.advance();
    finishTrials();
  }

  /** A plan that passed this gateway's own trial ten seconds ago. */
  private Decision leasedWithWork(double micros) {
    prepare();
    Decision decision =
        decisions.next(knownClass.shape.id, knownClass.key, cheap, micros, "it won");
    select(baseline(dear), micros);
    guard.decide(decision);
    knownClass.classState.lease.count(Moments.of(Math.log(micros), 5));
    guard.decide(decision);
    now += 10 * SECOND;
    return decision;
  }

  private void pauseAMirroredStore() {
    stores.mirror(0, 2);
    stores.pause("s0-a");
    stores.pause("s0-b");
    prepare();
  }

  private void prepare() {
    query = stores.query(Queries.parse(TEXT, null));
    KnownShape shape = new KnownShape(query.shape(), KnownShape.Arrival.NEW);
    shapes.put(shape.id, shape);
    knownClass = shape.knownClassOf(query);
    cheap = knownClass.prepare(knownClass.choose(stores.catalog(), Estimates.CATALOG));
    dear =
        knownClass.prepare(
            knownClass.choose(stores.catalog(), (_, fanOut) -> fanOut > 1000 ? 1e-6 : 1e6));
  }

  private Selection baseline(PreparedPlan plan) {
    return Selection.ofBaseline(stores.catalog(), plan, "", 0);
  }

  /** As if a panel's worth of queries had run on it, each with this much work. */
  private void select(Selection selection, double micros) {
    knownClass.selection.set(selection);
    for (; knownClass.classState.queries < QuerySample.SIZE; knownClass.classState.queries++) {
      knownClass.classState.panel.offer(
          new QuerySample.Recent(query, selection.plan().id(), micros), 1, 1, 0);
    }
  }

  private void duel() throws InterruptedException {
    guard.onTraffic(knownClass, now);
    guard.advance();
    finishTrials();
  }

  private void search() throws InterruptedException {
    knownClass.classState.suggestion = cheap.choices();
    explorer.onTraffic(knownClass, 1, System.nanoTime());
    explorer.advance();
    finishTrials();
  }

  private void finishTrials() throws InterruptedException {
    while (knownClass.classState.onTrial && count("plans_adopted") < 10) {
      tasks.take().run();
    }
  }

  private long count(String name) {
    Map<String, Number> metrics = new HashMap<>();
    guard.addMetrics(metrics);
    return metrics.get("hindsight_" + name + "_total").longValue();
  }
}
