package dev.hindsight.learning;

import static dev.hindsight.query.TestFederation.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.learning.history.FanOut;
import dev.hindsight.learning.history.Runs;
import dev.hindsight.query.PlanSource;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.PlanComparison;
import dev.hindsight.query.plan.SeenJoins;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs that are planned again. The group "big" has many members, and the catalog cannot tell. */
@Timeout(120)
class ReplanningTest extends LearningParts {
  private static final int MEMBERS = 6_000;
  private static final String MEMBERS_OF = ":%s :has ?m . ?m :a ?x";

  private static TestFederation stores;

  private Query query;
  private KnownClass knownClass;
  private PreparedPlan lookUp;
  private PreparedPlan scan;

  ReplanningTest() {
    super(stores);
  }

  @BeforeAll
  static void load(@TempDir Path folder) {
    stores = new TestFederation(folder, 1, 1);
    stores.insert(
        0,
        IntStream.range(0, MEMBERS + 20)
            .mapToObj(it -> quad(0, it < MEMBERS ? "big" : "g" + it, "has", "m" + it))
            .toList());
    stores.insert(
        1, IntStream.range(0, 90_000).mapToObj(it -> quad(1, "m" + it, "a", "x" + it)).toList());
  }

  @AfterAll
  static void stop() {
    stores.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{ SELECT DISTINCT ?x { :big :has ?m . ?m :a ?x } } ?y :a ?x", ":big :has+ ?x"})
  void anErrorInsideAStepIsCorrectedOnce(String pattern) {
    prepare(pattern);
    RunStats run = inFiber(() -> engine.run(query, lookUp, 1e12, ResultSink.DISCARD));

    Estimates learned =
        selector.beliefs(knownClass).given(CardinalityModel.observed(lookUp, run)).likeliest();

    Choices costed = knownClass.cost(stores.catalog(), learned, lookUp.choices());
    costed.blocks().stream()
        .flatMap(List::stream)
        .filter(move -> knownClass.shape.outline.isEstimatedFromParts(move.step().item()))
        .forEach(move -> assertEquals(MEMBERS, move.fanOut(), MEMBERS * 0.1));
  }

  @Test
  void theRowsThatARunHasSeenHoldInAnyOrder() {
    prepare(MEMBERS_OF.formatted("big"));
    RunStats run = inFiber(() -> engine.run(query, lookUp, 1e12, ResultSink.DISCARD));
    Estimates seen = new SeenJoins(Estimates.CATALOG, lookUp.choices(), run.rowsOut());

    Choices.Move last =
        knownClass.cost(stores.catalog(), seen, scan.choices()).blocks().getFirst().getLast();

    assertEquals(MEMBERS, last.rows() * last.fanOut(), 1);
  }

  @Test
  void aRunThatWasGivenUpRaisesTheForecast() {
    prepare(MEMBERS_OF.formatted("big"));
    RunStats cutOff = inFiber(() -> engine.run(query, scan, 5_000, ResultSink.DISCARD));
    assertFalse(cutOff.finished());

    Runs runs = RunTotals.runs(cutOff, 0);

    assertTrue(Forecast.of(runs.then(runs)).mean() > 5_000);
  }

  @Test
  void restartsThatNoTrialVouchesForStayRare() {
    Selection selection = misled();
    int restarts = 0;

    for (int run = 0; run < 20; run++) {
      restarts += serve(selection) == PlanSource.REPLANNED ? 1 : 0;
      knownClass.shape.restarts.earn(1);
    }

    assertTrue(restarts > 0 && restarts <= 4, restarts + " restarts");
  }

  @Test
  void aClassWhoseRestartLosesIsNotPlannedAgain() throws InterruptedException {
    Selection selection = misled();
    assertEquals(PlanSource.REPLANNED, serve(selection));

    new RestartGuard(laboratory).onRestart(recorder.takeWhole().getLast(), 0);
    tasks.take().run();

    misleadAgain();
    assertEquals(PlanSource.BASELINE, serve(selection));
  }

  @Test
  void aClassWhoseRestartWinsGoesOnBeingPlannedAgain() throws InterruptedException {
    prepare(MEMBERS_OF.formatted("g" + MEMBERS));
    Selection selection = expectingLittle(scan);
    assertEquals(PlanSource.REPLANNED, serve(selection));

    new RestartGuard(laboratory).onRestart(recorder.takeWhole().getLast(), 0);
    tasks.take().run();

    IntStream.range(0, 5).forEach(_ -> assertEquals(PlanSource.REPLANNED, serve(selection)));
  }

  @Test
  void aDuelTimesAPlanWithTheRestartsThatUsersGet() throws InterruptedException {
    Selection selection = misled();
    List<Trial.Bout> bouts =
        Trial.Bout.all(
            knownClass, selection, lookUp, List.of(new QuerySample.Recent(query, "", 50_000)));

    var outcome = laboratory.duel(knownClass, PlanComparison.forRenewal(), bouts);
    tasks.take().run();

    assertTrue(knownClass.classState.history.runsOf(scan.id()).count() > 0);
    assertEquals(PlanComparison.Verdict.FAILS, outcome.join().result().verdict());
  }

  /** The baseline is the best plan, but passes its budget, and history says that a scan is free. */
  private Selection misled() {
    prepare(MEMBERS_OF.formatted("big"));
    misleadAgain();
    return expectingLittle(lookUp);
  }

  private void misleadAgain() {
    Map<Long, FanOut> lies = new HashMap<>();
    for (PreparedPlan plan : List.of(scan, lookUp)) {
      for (Choices.Move move : plan.choices().blocks().getFirst()) {
        long key = CardinalityModel.key(move.step());
        lies.put(key, new FanOut(key, move.step().signature(), 100, plan == scan ? 1e-6 : 1e4, 1));
      }
    }
    knownClass.fanOuts = lies;
  }

  private Selection expectingLittle(PreparedPlan baseline) {
    return Selection.ofBaseline(stores.catalog(), baseline, "", 0).expecting(Forecast.guess(100));
  }

  private void prepare(String pattern) {
    query = stores.query(Queries.parse("PREFIX : <urn:x:> SELECT * { " + pattern + " }", null));
    knownClass = new KnownShape(query.shape(), KnownShape.Arrival.NEW).knownClassOf(query);
    lookUp = knownClass.prepare(knownClass.choose(stores.catalog(), Estimates.CATALOG));
    scan =
        knownClass.prepare(
            knownClass.choose(stores.catalog(), (_, fanOut) -> fanOut > 10_000 ? 1e-6 : 1e6));
  }

  private PlanSource serve(Selection selection) {
    Execution execution = new Execution(engine, selector, recorder, knownClass, selection, query);
    inFiber(() -> execution.run(ResultSink.DISCARD));
    return execution.source();
  }
}
