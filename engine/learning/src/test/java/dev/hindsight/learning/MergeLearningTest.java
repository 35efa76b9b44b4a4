package dev.hindsight.learning;

import static dev.hindsight.query.TestFederation.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Decoder;
import dev.hindsight.learning.history.SharedFanOuts;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A chain over three stores, in which a group's 2,000 members lead to only 100 places. */
class MergeLearningTest {
  private static final int MEMBERS = 2_000;
  private static final int PLACES = 100;

  private TestFederation stores;
  private Query query;
  private KnownClass knownClass;
  private PreparedPlan merging;

  @BeforeEach
  void load(@TempDir Path folder) {
    stores = new TestFederation(folder, 1, 1, 1);
    stores.insert(
        0, IntStream.range(0, MEMBERS).mapToObj(it -> quad(0, "g", "has", "m" + it)).toList());
    stores.insert(
        1,
        IntStream.range(0, MEMBERS)
            .mapToObj(it -> quad(1, "m" + it, "at", "p" + it % PLACES))
            .toList());
    stores.insert(
        2,
        IntStream.range(0, 20 * PLACES)
            .mapToObj(it -> quad(2, "p" + it % PLACES, "near", "q" + it))
            .toList());
    query =
        stores.query(
            Queries.parse(
                "PREFIX : <urn:x:> SELECT DISTINCT ?q { :g :has ?m . ?m :at ?p . ?p :near ?q }",
                null));
    knownClass = new KnownShape(query.shape(), KnownShape.Arrival.NEW).knownClassOf(query);
    merging = knownClass.prepare(knownClass.choose(stores.catalog(), Estimates.CATALOG));
  }

  @AfterEach
  void stop() {
    stores.close();
  }

  @Test
  void historyPredictsTheRowsThatAMergeLeaves() {
    RunStats run = run(merging);
    Estimates learned =
        new Selector(new Decisions(), () -> SharedFanOuts.NONE, Runnable::run)
            .beliefs(knownClass)
            .given(CardinalityModel.observed(merging, run))
            .likeliest();

    Choices merged = knownClass.cost(stores.catalog(), learned, merging.choices());
    Choices listed = knownClass.cost(stores.catalog(), learned, merging.choices().withUnmerged(-1));

    assertEquals(PLACES, lastStep(merged).rows(), PLACES);
    assertEquals(MEMBERS, lastStep(listed).rows(), 1);
  }

  @Test
  void aPlanThatMergesNothingIsAnotherPlanWithTheSameAnswer() {
    PreparedPlan listing = knownClass.prepare(merging.choices().withUnmerged(-1));
    int last = lastStep(listing.choices()).step().item();

    RunStats merged = run(merging);
    RunStats listed = run(listing);

    assertNotEquals(merging.id(), listing.id());
    assertEquals(listing.choices(), Choices.read(new Decoder(Decisions.encode(listing))));
    assertEquals(merged.resultRows(), listed.resultRows());
    assertEquals(MEMBERS, listed.rowsIn()[last]);
    assertTrue(merged.rowsIn()[last] <= 2 * PLACES);
    assertTrue(
        Reports.steps(listing.blocks(), listing.choices(), null)
            .toString()
            .contains("mergesRows=false"));
  }

  private static Choices.Move lastStep(Choices choices) {
    List<Choices.Move> chain = choices.blocks().getFirst();
    return chain.getLast();
  }

  private RunStats run(PreparedPlan plan) {
    return stores.run(
        new QueryEngine(stores, Endpoints.NONE),
        query,
        plan,
        Double.POSITIVE_INFINITY,
        ResultSink.DISCARD);
  }
}
