package dev.hindsight.learning;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.learning.history.SharedFanOuts;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.PlanComparison;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The query is a cross join of a thousand million rows, which no trial may run to its end. */
@Timeout(60)
class TrialTest {
  private static final double BUDGET_MICROS = 20_000;

  private TestFederation stores;
  private Query query;
  private KnownClass knownClass;
  private Selection selection;

  @BeforeEach
  void load(@TempDir Path folder) {
    stores = new TestFederation(folder, 1);
    stores.insert(
        0,
        IntStream.range(0, 1000)
            .mapToObj(
                it ->
                    new Quad(
                        Term.iri("urn:s" + it),
                        Term.iri("urn:p"),
                        Term.iri("urn:o" + it),
                        Term.iri("urn:store:s0")))
            .toList());
    query =
        stores.query(
            Queries.parse("SELECT * { ?a <urn:p> ?b . ?c <urn:p> ?d . ?e <urn:p> ?f }", null));
    knownClass = new KnownShape(query.shape(), KnownShape.Arrival.NEW).knownClassOf(query);
    selection =
        Selection.ofBaseline(
            stores.catalog(),
            knownClass.prepare(knownClass.choose(stores.catalog(), Estimates.CATALOG)),
            "",
            0);
  }

  @AfterEach
  void stop() {
    stores.close();
  }

  @Test
  void aSearchOnHeavyQueriesStopsAtItsBudgetWithNoVerdict() {
    Trial trial = trial(BUDGET_MICROS);
    List<QuerySample.Recent> panel = Collections.nCopies(QuerySample.SIZE, recent(1e9));

    PairedComparison comparison =
        inFiber(() -> trial.challenge(selection.plan(), selection, panel)).join();

    assertEquals(0, comparison.pairs());
    assertFalse(comparison.isWon());
    assertTrue(trial.spentMicros() < 2 * BUDGET_MICROS);
  }

  @Test
  void aDuelStopsAtItsBudgetToo() {
    Trial trial = trial(BUDGET_MICROS);
    List<Trial.Bout> bouts =
        Trial.Bout.all(knownClass, selection, selection.plan(), List.of(recent(BUDGET_MICROS / 2)));

    PlanComparison duel = inFiber(() -> trial.duel(PlanComparison.forRevocation(), bouts)).join();

    assertEquals(PlanComparison.Verdict.UNDECIDED, duel.verdict());
    assertTrue(trial.spentMicros() < 2 * BUDGET_MICROS);
  }

  @Test
  void aQueryThatItsUserGaveUpLeavesThePanelAndEndsItsTrial() {
    knownClass.classState.panel.offer(recent(1), 1, 1, 0);
    Trial trial = trial(Double.POSITIVE_INFINITY);
    CompletableFuture<Trial.Run> run =
        inFiber(() -> trial.run(selection.plan(), recent(1), Double.POSITIVE_INFINITY));
    while (knownClass.replaying == null) {
      Thread.onSpinWait();
    }

    knownClass.abandon(query);

    assertTrue(knownClass.classState.panel.isEmpty());
    assertEquals(
        ErrorCode.CANCELLED,
        HindsightException.of(assertThrows(CompletionException.class, run::join)).code());
  }

  @Test
  void aTrialRunsWhereItsClassDoesAfterTheCopyHasComeOrGone() {
    Query bare = query;
    query = bare.on(stores.copy(Coverage.ALL));
    Trial onStores = trial(BUDGET_MICROS);
    Trial.Run run = inFiber(() -> onStores.run(selection.plan(), recent(1), BUDGET_MICROS)).join();
    assertTrue(run.stats().work().requests() > 0);

    knownClass = knownClass.shape.knownClassOf(query);
    query = bare;
    Trial onCopy = trial(BUDGET_MICROS);
    assertThrows(
        CompletionException.class,
        inFiber(() -> onCopy.run(selection.plan(), recent(1), BUDGET_MICROS))::join);
    assertEquals(List.of(), onCopy.samples());
  }

  private QuerySample.Recent recent(double micros) {
    return new QuerySample.Recent(query, selection.plan().id(), micros);
  }

  private Trial trial(double budgetMicros) {
    return new Trial(
        new QueryEngine(stores, Endpoints.NONE),
        new Selector(new Decisions(), () -> SharedFanOuts.NONE, Runnable::run),
        knownClass,
        stores.catalog(),
        budgetMicros,
        Deadline.afterMillis(120_000));
  }

  private <T> CompletableFuture<T> inFiber(Supplier<T> body) {
    return Fiber.start(stores.loops().next(), body);
  }
}
