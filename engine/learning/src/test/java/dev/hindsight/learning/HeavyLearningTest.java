package dev.hindsight.learning;

import static dev.hindsight.query.TestFederation.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Terms;
import dev.hindsight.core.Time;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.PlanComparison;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A shape whose baseline scans a large store, where another plan looks up one member. */
@Timeout(120)
class HeavyLearningTest extends LearningParts {
  private static final int MEMBERS = 120_000;

  private static TestFederation stores;

  private final KnownShape shape = new KnownShape(query(0).shape(), KnownShape.Arrival.NEW);
  private final KnownClass knownClass = shape.knownClassOf(query(0));
  private final PeerBroadcast peers = new PeerBroadcast(stores, List::of);
  private final RegressionGuard guard =
      new RegressionGuard(peers, _ -> shape, decisions, selector, laboratory, log, Time::nanos);
  private final Explorer explorer =
      new Explorer(laboratory, selector, guard, new SearchOrder(peers));
  private final SampleIntake intake =
      new SampleIntake(log, decisions, explorer, guard, new RestartGuard(laboratory));
  private PreparedPlan lookUp;
  private PreparedPlan scan;

  HeavyLearningTest() {
    super(stores);
  }

  @BeforeAll
  static void load(@TempDir Path folder) {
    stores = new TestFederation(folder, 1, 1);
    stores.insert(
        0, IntStream.range(0, 20).mapToObj(it -> quad(0, "g" + it, "has", "m" + it)).toList());
    stores.insert(
        1, IntStream.range(0, MEMBERS).mapToObj(it -> quad(1, "m" + it, "a", "x" + it)).toList());
  }

  @AfterAll
  static void stop() {
    stores.close();
  }

  @BeforeEach
  void plan() {
    lookUp = knownClass.prepare(knownClass.choose(stores.catalog(), Estimates.CATALOG));
    Choices backward =
        new Choices(lookUp.choices().blocks().stream().map(List::reversed).toList(), 0);
    Choices misled = knownClass.cost(stores.catalog(), Estimates.CATALOG, backward);
    // It keeps to its order as it runs.
    scan = knownClass.prepare(new Choices(misled.blocks(), 0, 1 << 30));
    // With a forecast this high, no run is planned again.
    knownClass.selection.set(
        Selection.ofBaseline(stores.catalog(), scan, "", 0).expecting(Forecast.guess(1e9)));
  }

  @Test
  void aShapeWhoseRunsAllTimeOutLearnsAPlan() throws InterruptedException {
    stopAtTheLastRow(query(19), Deadline::expire);
    stopAtTheLastRow(query(18), Deadline::expire);

    learn();
    assertEquals(lookUp.id(), knownClass.selected().plan().id());
  }

  @Test
  void aCancelledQueryRaisesTheForecastAndIsNeverReplayed() throws InterruptedException {
    stopAtTheLastRow(query(19), Deadline::cancel);
    stopAtTheLastRow(query(18), Deadline::cancel);

    learn();

    assertEquals(0, laboratory.runs());
    assertTrue(knownClass.selected().forecast().mean() < 1e9);
    assertTrue(knownClass.selected().forecast().mean() > Forecast.HEAVY_MICROS);
  }

  @Test
  void aQueryIsPredictedByItsOwnConstants() {
    Selection selection = knownClass.selected().expecting(Forecast.guess(100));

    stopAtTheLastRow(query(19), Deadline::expire);

    assertTrue(knownClass.predictedMicros(query(19), selection) > Forecast.HEAVY_MICROS);
    assertEquals(100, knownClass.predictedMicros(query(18), selection));
  }

  @Test
  void heavyClassesPayLessForTrialsWhileAllAreLostUnlessTheyAreAmongTheWorst() {
    assertEquals(0.32, Explorer.afterLosses(0.32, 2, false));
    assertEquals(0.08, Explorer.afterLosses(0.32, 6, false));
    assertEquals(0.02, Explorer.afterLosses(0.32, 600, false));
    assertEquals(0.01, Explorer.afterLosses(0.01, 600, false));
    assertEquals(0.32, Explorer.afterLosses(0.32, 600, true));
  }

  @Test
  void aTrialHasRoomToChaseAnyRun() {
    var endless = new QuerySample.Recent(query(0), "", 500 * Trial.BUDGET_MICROS);
    assertTrue(Trial.budgetFor(List.of(endless)) > 1.25 * endless.micros());
  }

  @Test
  void aPlanThatNeedsSecondsKeepsItsLeaseForOneRunOfTheBaseline() throws InterruptedException {
    Query product = onCopy("* { ?a :a ?b . ?c :a ?d }");
    KnownClass endless =
        new KnownShape(product.shape(), KnownShape.Arrival.NEW).knownClassOf(product);
    PreparedPlan plan = endless.prepare(endless.choose(stores.catalog(), Estimates.CATALOG));
    var recent = new QuerySample.Recent(product, plan.id(), 1.1 * Trial.BUDGET_MICROS, 1);
    Selection selection = Selection.ofBaseline(stores.catalog(), plan, "", 0);

    var outcome =
        laboratory.duel(
            endless,
            PlanComparison.forRenewal(),
            Trial.Bout.all(endless, selection, plan, List.of(recent)));
    tasks.take().run();

    assertEquals(PlanComparison.Verdict.HOLDS, outcome.join().result().verdict());
    assertEquals(1, laboratory.runs());
  }

  private static Query query(int group) {
    return onCopy(
        "* { :g%d :has ?m . ?m :a ?x . ?n :a ?x . ?n :a ?y } ORDER BY ?y".formatted(group));
  }

  /** No stall can add to a run's work there. */
  private static Query onCopy(String text) {
    return stores
        .query(Queries.parse("PREFIX : <urn:x:> SELECT " + text, null))
        .on(stores.copy(Coverage.ALL));
  }

  /** The query is stopped when it has done all its work, so no clock decides how far it gets. */
  private void stopAtTheLastRow(Query query, Consumer<Deadline> stop) {
    ResultSink sink =
        new ResultSink() {
          @Override
          public void rows(int[][] columns, int count, Terms terms) {
            stop.accept(query.deadline());
            query.deadline().check();
          }

          @Override
          public boolean reset() {
            return false;
          }
        };
    Execution execution =
        new Execution(engine, selector, recorder, knownClass, knownClass.selected(), query);
    assertThrows(HindsightException.class, () -> inFiber(() -> execution.run(sink)));
  }

  private void learn() throws InterruptedException {
    intake.take(recorder.takeWhole(), Time.nanos());
    explorer.advance();
    while (knownClass.classState.onTrial) {
      tasks.take().run();
    }
  }
}
