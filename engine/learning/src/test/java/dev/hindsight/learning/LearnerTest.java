package dev.hindsight.learning;

import static dev.hindsight.query.TestFederation.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.learning.history.Decision;
import dev.hindsight.learning.history.FanOut;
import dev.hindsight.learning.history.Moments;
import dev.hindsight.learning.history.SharedFanOuts;
import dev.hindsight.learning.log.PlannerServer;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.PlanSource;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.ShapeClass;
import dev.hindsight.query.plan.Step;
import dev.hindsight.query.plan.Work;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Service;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real stores, plans and planners. Members of a "left" group have many {@code :a} and few {@code
 * :b}, and those of a "right" group the reverse, so the catalog's counts cannot tell which to join
 * first.
 */
@Timeout(120)
class LearnerTest {
  private static final List<String> GATEWAYS = List.of("g0", "g1");
  private static final int GROUPS = 20;
  private static final int MEMBERS = 20;

  /** So few that no scouts go out, and only learning can mend the order. */
  private static final int MANY = 22;

  private record Answer(Set<List<Term>> rows, String plan, PlanSource source) {}

  @TempDir Path folder;
  private final LocalNetworks networks = new LocalNetworks();
  private final List<Learner> learners = new ArrayList<>();
  private final List<PlannerServer> planners = new ArrayList<>();
  private TestFederation stores;
  private Learner learner;

  /** The side on which the baseline joins the wide predicate first. */
  private String misjudged;

  @BeforeEach
  void load() {
    stores = new TestFederation(folder.resolve("stores"), 1, 1, 1, 1);
    List<List<Quad>> quads =
        List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (String side : List.of("left", "right")) {
      int wide = side.equals("left") ? 1 : 2;
      for (int member = 0; member < GROUPS * MEMBERS; member++) {
        quads.get(0).add(quad(0, side + member / MEMBERS, "has", side + "-" + member));
        for (int target = 0; target < MANY; target++) {
          quads
              .get(wide)
              .add(
                  quad(
                      wide,
                      side + "-" + member,
                      wide == 1 ? "a" : "b",
                      "t" + (member * MANY + target)));
        }
        if (member % MEMBERS == 0) {
          quads
              .get(3 - wide)
              .add(quad(3 - wide, side + "-" + member, wide == 1 ? "b" : "a", "t" + member));
        }
      }
    }
    IntStream.range(0, GROUPS * MEMBERS * MANY)
        .forEach(target -> quads.get(3).add(quad(3, "t" + target, "kind", "k" + target % 2)));
    IntStream.range(0, 4).forEach(store -> stores.insert(store, quads.get(store)));
    learner = gateway("g0");
    misjudged = work(text("left", 0), true) > work(text("right", 0), true) ? "left" : "right";
  }

  @AfterEach
  void stop() {
    learners.forEach(Learner::close);
    planners.forEach(PlannerServer::close);
    networks.close();
    stores.close();
  }

  @Test
  void itLearnsACheaperPlanWithEveryPlannerDeadAndNoAnswerChanges() {
    double baseline = work(text(misjudged, 1), true);

    learn(learner);

    assertTrue(work(text(misjudged, 1), false) < baseline / 2);
    assertEquals(PlanSource.BASELINE, run(learner, text(misjudged, 1), true).source());
  }

  @Test
  void anotherLimitAndALongerListStartOnThePlanThatWasLearned() {
    Function<String, String> listing =
        more ->
            text(misjudged, 0)
                .replace(
                    ":" + misjudged + "0 ",
                    "VALUES ?i { :k0 :k1 %s } :%s0 ".formatted(more, misjudged));
    String first = listing.apply("") + " ORDER BY ?x ?y LIMIT 500";
    until(() -> run(learner, first, false).source() == PlanSource.LEARNED);

    for (String other :
        List.of(
            listing.apply("") + " ORDER BY ?x ?y LIMIT 7 OFFSET 3",
            listing.apply(":k2 :k3 :k4") + " ORDER BY ?x ?y LIMIT 500")) {
      Answer answer = run(learner, other, false);

      assertEquals(PlanSource.LEARNED, answer.source(), other);
      assertEquals(run(learner, other, true).rows(), answer.rows());
    }
  }

  @Test
  void aCrossJoinIsPredictedToBeHeavyAtFirstSight() {
    Query crossJoin = query("SELECT * { ?a ?p ?b . ?c ?q ?d }", false);

    assertTrue(learner.predictedMicros(crossJoin) > 1_000_000);
    assertTrue(learner.predictedMicros(query(text("left", 0), false)) < 100_000);
  }

  @Test
  void aLearnedPlanOutlivesTheGatewayAndThePlanner() {
    planner();
    String plan = learn(learner);
    String shape = shapeId();
    until(() -> !((List<?>) learner.shape(shape).get("changes")).isEmpty());
    Learner other = gateway("g1");
    until(() -> plan.equals(other.explain(query(text(misjudged, 0), false), false).get("plan")));
    until(
        () ->
            metric("samples_logged") == metric("samples_produced") && metric("samples_logged") > 0);

    learners.forEach(Learner::close);
    networks.stop("p0");
    planners.removeFirst().close();
    planner();
    Learner restarted = gateway("g0");

    // Explaining runs nothing, so the plan can only have come from the log.
    until(
        () -> plan.equals(restarted.explain(query(text(misjudged, 0), false), false).get("plan")));
  }

  @Test
  void gatewaysTellEachOtherWithNoPlanner() {
    Learner other = gateway("g1");

    String plan = learn(learner);

    until(() -> plan.equals(other.explain(query(text(misjudged, 0), false), false).get("plan")));
  }

  @Test
  void aLearnedPlanThatMeetsAHubGoesAroundItAndGivesTheSameRows() {
    // Each hub has a great many of what its side has few of, and none of the other predicate.
    for (String side : List.of("left", "right")) {
      int store = side.equals("left") ? 2 : 1;
      stores.insert(
          0,
          List.of(
              quad(0, side + GROUPS, "has", side + "-hub"),
              quad(0, side + GROUPS, "has", side + "-0")));
      stores.insert(
          store,
          IntStream.range(0, 60_000)
              .mapToObj(target -> quad(store, side + "-hub", store == 1 ? "a" : "b", "t" + target))
              .toList());
    }
    learn(learner);
    String text = text(misjudged, GROUPS);

    Answer answer = run(learner, text, false);

    double work = work(text, false);
    assertTrue(work < 60_000 * Work.CELL_MICROS / 4, "work: " + work);
    assertEquals(run(learner, text, true).rows(), answer.rows());
    assertFalse(answer.rows().isEmpty());
  }

  @Test
  void aBulkLoadThatFlipsTheBestOrderChangesThePlanOfTheVeryNextQuery() {
    String before = learn(learner);
    String narrow = misjudged.equals("left") ? "b" : "a";
    int store = misjudged.equals("left") ? 2 : 1;
    List<Quad> bulk = new ArrayList<>();
    for (int member = 0; member < GROUPS * MEMBERS; member++) {
      for (int target = 0; target < 600; target++) {
        bulk.add(quad(store, misjudged + "-" + member, narrow, "bulk" + target));
      }
    }
    stores.insert(store, bulk);

    Answer first = run(learner, text(misjudged, 3), false);
    assertEquals(run(learner, text(misjudged, 3), true).rows(), first.rows());
    assertNotEquals(before, first.plan());
  }

  @Test
  void aMisleadingDecisionIsDroppedWithNoPlanner() {
    String sound = misjudged.equals("left") ? "right" : "left";
    Query query = query(text(sound, 0), false);
    QueryBlocks outline = QueryBlocks.of(query.shape());
    long shapeClass = ShapeClass.of(outline, query.parameters(), query.catalog());
    Choices upsideDown =
        Optimizer.choose(outline, query.catalog(), shapeClass, (_, fanOut) -> 1 / fanOut);
    PreparedPlan bad = new PreparedPlan(outline, upsideDown);
    tell(new Decisions().next(query.shape().id(), shapeClass << 1, bad, 1e6, "a lie"));
    Set<List<Term>> right = run(learner, text(sound, 0), true).rows();
    assertEquals(bad.id(), learner.explain(query, false).get("plan"));

    until(
        () -> {
          Answer answer = run(learner, text(sound, 0), false);
          assertEquals(right, answer.rows());
          return !answer.plan().equals(bad.id());
        });
  }

  @Test
  void aQueryThatTrialsCannotReplayRunsTheBaseline() {
    String filtered = text(misjudged, 0).replace(" }", " FILTER(STR(?j) != '%s') }");
    Query query = query(filtered.formatted("short"), false);
    QueryBlocks outline = QueryBlocks.of(query.shape());
    long shapeClass = ShapeClass.of(outline, query.parameters(), query.catalog());
    Choices other =
        Optimizer.choose(outline, query.catalog(), shapeClass, (_, fanOut) -> 1 / fanOut);
    PreparedPlan learned = new PreparedPlan(outline, other);
    tell(new Decisions().next(query.shape().id(), shapeClass << 1, learned, 1e6, "it won"));

    assertEquals(learned.id(), learner.explain(query, false).get("plan"));
    assertEquals(
        PlanSource.BASELINE, run(learner, filtered.formatted("A".repeat(1400)), false).source());
  }

  @Test
  void newCountsBringBackNoUntriedPlanAfterARevocation() {
    Query query = query(text(misjudged, 0), false);
    Decisions decisions = new Decisions();
    Selector selector = new Selector(decisions, () -> SharedFanOuts.NONE, Runnable::run);
    KnownClass knownClass =
        new KnownShape(query.shape(), KnownShape.Arrival.NEW).knownClassOf(query);
    selector.select(knownClass, stores.catalog(), Deadline.afterMillis(60_000));
    mistrustTheBaseline(knownClass);
    stores.overcount(1, Term.iri("urn:x:a"), 40_000);
    assertTrue(
        selector.select(knownClass, stores.catalog(), Deadline.afterMillis(60_000)).isLearned());

    decisions.add(decisions.next(shapeId(), knownClass.key, null, 0, "revoked"));
    knownClass.update(current -> selector.decided(knownClass, current));
    stores.overcount(1, Term.iri("urn:x:a"), 400_000);

    assertFalse(
        selector.select(knownClass, stores.catalog(), Deadline.afterMillis(60_000)).isLearned());
  }

  @Test
  void aGatewayThatCoversPartOfAShapeTakesNoLeaseFromAnother() {
    Term covered = Term.iri("urn:x:has");
    Query query =
        query(text(misjudged, 0), false)
            .on(stores.copy(predicate -> covered.equals(predicate) ? -1L : 0));
    QueryBlocks outline = QueryBlocks.of(query.shape());
    long shapeClass = ShapeClass.of(outline, query.parameters(), query.catalog());
    Choices other =
        Optimizer.choose(outline, query.catalog(), shapeClass, (_, fanOut) -> 1 / fanOut);
    learner.explain(query, false);

    tell(
        new Decisions()
            .next(shapeId(), shapeClass << 1, new PreparedPlan(outline, other), 1e6, "it won"));

    var shown = (Map<?, ?>) ((List<?>) learner.shape(shapeId()).get("classes")).getFirst();
    assertEquals("learned", shown.get("source"));
    assertEquals(0L, shown.get("leaseSeconds"));
  }

  @Test
  void aStoredPlanThatDoesNotFitItsShapeIsNotRun() {
    Query query = query(text(misjudged, 0), false);
    long shapeClass =
        ShapeClass.of(QueryBlocks.of(query.shape()), query.parameters(), query.catalog());
    QueryBlocks other = QueryBlocks.of(query("SELECT * { ?s ?p ?o }", false).shape());
    PreparedPlan unfit =
        new PreparedPlan(other, Optimizer.choose(other, query.catalog(), 0, Estimates.CATALOG));

    tell(new Decisions().next(query.shape().id(), shapeClass << 1, unfit, 1, "a lie"));

    assertEquals(PlanSource.BASELINE, run(learner, text(misjudged, 0), false).source());
  }

  @Test
  void anUnpinEitherOutranksTheStoredPinOrFails() {
    planner();
    Query query = query(text(misjudged, 0), false);
    learner.explain(query, false);
    learner.pin(shapeId(), "baseline", null);
    learner.close();
    networks.stop("p0");
    planners.removeFirst().close();
    Learner restarted = gateway("g0");
    restarted.explain(query, false);

    assertThrows(HindsightException.class, () -> restarted.unpin(shapeId(), null));
    planner();
    restarted.unpin(shapeId(), null);

    Learner other = gateway("g1");
    other.explain(query, false);
    until(() -> !((List<?>) other.shape(shapeId()).get("changes")).isEmpty());
    assertEquals(false, other.shape(shapeId()).get("pinned"));
    assertEquals(false, restarted.shape(shapeId()).get("pinned"));
    var last = (Map<?, ?>) ((List<?>) other.shape(shapeId()).get("changes")).getLast();
    assertEquals("unpinned", last.get("plan"));
  }

  @Test
  void aClassesPinIsStoredAndOutranksItsShapesUntilThatIsSetAgain() {
    planner();
    String learned = learn(learner);
    Query query = query(text(misjudged, 0), false);
    String own = (String) learner.explain(query, false).get("class");

    learner.pin(shapeId(), "baseline", null);
    learner.pin(shapeId(), learned, own);
    assertEquals(learned, learner.explain(query, false).get("plan"));
    Learner other = gateway("g1");
    until(
        () ->
            "pinned by an operator".equals(other.explain(query, false).get("why"))
                && learned.equals(other.explain(query, false).get("plan")));

    learner.pin(shapeId(), "baseline", null);
    assertEquals("baseline", learner.explain(query, false).get("source"));
    learner.pin(shapeId(), learned, own);
    assertEquals(false, learner.unpin(shapeId(), null).get("pinned"));
    learner.pin(shapeId(), learned, own);
    assertEquals(false, learner.forget(shapeId()).get("pinned"));
    assertThrows(HindsightException.class, () -> learner.pin(shapeId(), learned, "nonsense"));
  }

  @Test
  void aTrialsShareOfTheWorkComesWithTheFiguresThatGiveIt() {
    learn(learner);
    Matcher reason =
        Pattern.compile("needed (\\S+) of the work .*? trials, (\\S+) ms against (\\S+) ms")
            .matcher(learner.shape(shapeId()).toString());
    assertTrue(reason.find());
    double share = Double.parseDouble(reason.group(2)) / Double.parseDouble(reason.group(3));
    assertEquals(share, Double.parseDouble(reason.group(1)), share / 10);
  }

  @Test
  void aPinHoldsUntilTheShapeIsForgotten() {
    planner();
    String learned = learn(learner);

    learner.pin(shapeId(), "baseline", null);
    assertEquals(PlanSource.BASELINE, run(learner, text(misjudged, 0), false).source());
    learner.pin(shapeId(), learned, null);
    assertEquals(learned, run(learner, text(misjudged, 0), false).plan());
    learner.forget(shapeId());

    assertEquals(
        "baseline", learner.explain(query(text(misjudged, 0), false), false).get("source"));
    assertEquals(
        ErrorCode.NOT_FOUND,
        assertThrows(HindsightException.class, () -> learner.pin(shapeId(), "nonsense", null))
            .code());
    assertEquals(
        ErrorCode.NOT_FOUND,
        assertThrows(HindsightException.class, () -> learner.shape("nonsense")).code());
  }

  @Test
  void withNoPlannerAPinFailsAndYetHoldsOnItsGateway() {
    String learned = learn(learner);

    assertUnstored(() -> learner.pin(shapeId(), "baseline", null));
    assertEquals(PlanSource.BASELINE, run(learner, text(misjudged, 0), false).source());
    assertUnstored(() -> learner.pin(shapeId(), learned, null));
    assertEquals(learned, run(learner, text(misjudged, 0), false).plan());
    assertEquals(true, learner.shape(shapeId()).get("pinned"));
    assertUnstored(() -> learner.forget(shapeId()));

    assertEquals(
        "baseline", learner.explain(query(text(misjudged, 0), false), false).get("source"));
    assertEquals(
        ErrorCode.NOT_FOUND,
        assertThrows(HindsightException.class, () -> learner.pin(shapeId(), "nonsense", null))
            .code());
  }

  private static void assertUnstored(Executable steering) {
    assertEquals(
        ErrorCode.NODE_UNREACHABLE, assertThrows(HindsightException.class, steering).code());
  }

  @Test
  void onlyAShapeThatIsNewAndRememberedRunsAnUntriedPlan() {
    Query query = query(text(misjudged, 0), false);
    KnownShapes shapes = new KnownShapes(new Decisions(), () -> 0);
    assertTrue(runsUntried(shapes.of(query.shape()).knownClassOf(query)));

    KnownShapes flooded = new KnownShapes(new Decisions(), () -> 0);
    for (int shape = 0; shape < 2 * KnownShapes.BURST; shape++) {
      flooded.of(query("SELECT * { ?s <urn:x:once" + shape + "> ?o }", false).shape());
    }
    KnownShape passing = flooded.of(query.shape());
    flooded.done(passing);

    assertFalse(runsUntried(passing.knownClassOf(query)));
    assertFalse(runsUntried(flooded.of(query.shape()).knownClassOf(query)));
  }

  @Test
  void reportsShowNoConstants() {
    learn(learner);

    String reports =
        "" + learner.shapes() + learner.shape(shapeId()) + learner.regret(1, shapeId());

    assertTrue(reports.contains("urn:x:has"));
    assertFalse(reports.contains(misjudged));
  }

  @Test
  void aFloodOfOneOffShapesIsCountedAndNotRemembered() {
    planner();
    for (int shape = 0; shape < 2_000; shape++) {
      run(learner, "SELECT * { ?s <urn:x:once" + shape + "> ?o }", false);
    }

    until(() -> metric("samples_logged") == 2_000);
    assertEquals(2_000, metric("samples_produced"));
    assertTrue(learner.metrics().get("hindsight_shapes").longValue() < 2 * KnownShapes.BURST);
  }

  /** Runs queries, checking each, until a plan has won its trials. */
  private String learn(Learner gateway) {
    for (int turn = 0; ; turn++) {
      String text = text(misjudged, turn % GROUPS);
      Answer answer = run(gateway, text, false);
      assertEquals(run(gateway, text, true).rows(), answer.rows());
      assertFalse(answer.rows().isEmpty());
      if (answer.source() == PlanSource.LEARNED) {
        return answer.plan();
      }
      pause();
    }
  }

  /** History says that the baseline's second step gives far more rows than the catalog thinks. */
  private void mistrustTheBaseline(KnownClass knownClass) {
    var moves = knownClass.choose(stores.catalog(), Estimates.CATALOG).blocks().getFirst();
    Map<Long, FanOut> seen = new HashMap<>();
    for (int at = 1; at < moves.size(); at++) {
      Step step = moves.get(at).step();
      long key = CardinalityModel.key(step);
      seen.put(key, new FanOut(key, step.signature(), 100, at == 1 ? 1e5 : 1e-3, 1));
    }
    knownClass.fanOuts = seen;
  }

  private boolean runsUntried(KnownClass knownClass) {
    mistrustTheBaseline(knownClass);
    SharedFanOuts others = new SharedFanOuts(Map.of(0L, Moments.of(0, 1)));
    return new Selector(new Decisions(), () -> others, Runnable::run)
        .select(knownClass, stores.catalog(), Deadline.afterMillis(60_000))
        .isLearned();
  }

  private void tell(Decision decision) {
    byte[] news = new PeerBroadcast.News(List.of(decision), List.of()).toMessage(false);
    Fiber.await(networks.start("g1").call("g0", Service.GUARD, news, 60_000));
  }

  private static String text(String side, int group) {
    return "PREFIX : <urn:x:> SELECT * { :"
        + side
        + group
        + " :has ?m . ?m :a ?x . ?x :kind ?i . ?m :b ?y . ?y :kind ?j }";
  }

  private String shapeId() {
    return query(text(misjudged, 0), false).shape().id();
  }

  private Query query(String text, boolean baseline) {
    ParsedQuery parsed = Queries.parse(text, null);
    return new Query(
        parsed.shape(),
        parsed.parameters(),
        parsed.dataset(),
        stores.catalog(),
        Query.ALL_STORES,
        Deadline.afterMillis(60_000),
        baseline,
        false,
        null);
  }

  private Answer run(Learner gateway, String text, boolean baseline) {
    TestFederation.Rows rows = new TestFederation.Rows();
    var sink =
        new ResultSink() {
          String plan;
          PlanSource source;

          @Override
          public void plan(String id, PlanSource from) {
            plan = id;
            source = from;
          }

          @Override
          public void rows(int[][] columns, int count, Terms terms) {
            rows.rows(columns, count, terms);
          }

          @Override
          public boolean reset() {
            return rows.reset();
          }
        };
    return inFiber(
        () -> {
          gateway.run(query(text, baseline), sink);
          Set<List<Term>> distinct = new HashSet<>(rows.all);
          assertEquals(rows.all.size(), distinct.size());
          return new Answer(distinct, sink.plan, sink.source);
        });
  }

  private double work(String text, boolean baseline) {
    Map<String, Object> report = inFiber(() -> learner.explain(query(text, baseline), true));
    return (Double) ((Map<?, ?>) report.get("actual")).get("workMicros");
  }

  private long metric(String name) {
    return learner.metrics().getOrDefault("hindsight_" + name + "_total", 0).longValue();
  }

  private <T> T inFiber(Supplier<T> body) {
    return Fiber.await(Fiber.start(stores.loops().next(), body));
  }

  private Learner gateway(String name) {
    learners.add(
        Learner.start(
            new QueryEngine(stores, Endpoints.NONE),
            networks.start(name),
            stores.loops(),
            () -> CompletableFuture.completedFuture(stores.catalog()),
            List.of("p0"),
            () -> GATEWAYS));
    return learners.getLast();
  }

  private void planner() {
    planners.add(PlannerServer.start(folder.resolve("p0"), List.of("p0"), networks.start("p0")));
  }

  private static void until(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      pause();
    }
  }

  private static void pause() {
    assertFalse(Thread.interrupted());
    Fiber.sleepNanos(10_000_000);
  }
}
