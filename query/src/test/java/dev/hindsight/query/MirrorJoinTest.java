package dev.hindsight.query;

import static dev.hindsight.query.KeptPlan.iri;
import static dev.hindsight.query.KeptPlan.quad;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.query.plan.Work;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Store 0 links drugs to targets, and store 1 links targets to genes. */
class MirrorJoinTest {
  private static final List<List<Term>> GENES =
      List.of(List.of(iri("t7"), iri("g7")), List.of(iri("t8"), iri("g8")));

  private TestFederation stores;
  private KeptPlan plan;

  @BeforeEach
  void start(@TempDir Path folder) {
    stores = new TestFederation(folder, 1, 1);
    stores.insert(
        0,
        IntStream.range(0, 4000)
            .mapToObj(it -> quad(0, "d" + (it + 1) / 2, "binds", "t" + it))
            .toList());
    stores.insert(
        1, IntStream.range(0, 4000).mapToObj(it -> quad(1, "t" + it, "gene", "g" + it)).toList());
    plan = new KeptPlan(stores, new QueryEngine(stores, Endpoints.NONE));
  }

  @AfterEach
  void stop() {
    stores.close();
  }

  @Test
  void aMirrorThatIsAddedOnlineMakesOneRequestOfTwo() {
    RunStats apart = plan.check(genesOf("d4"), GENES);
    stores.mirror(1, 0);

    RunStats together = plan.check(genesOf("d4"), GENES);

    assertEquals(2, apart.work().requests());
    assertEquals(1, together.work().requests());
    assertEquals(apart.stores(), together.stores());
    assertArrayEquals(apart.rowsIn(), together.rowsIn());
    assertArrayEquals(apart.rowsOut(), together.rowsOut());
  }

  @Test
  void itIsTheHostThatAnswersWhicheverStoreComesFirst() {
    stores.mirror(0, 1);
    stores.kill("s0-a");
    stores.kill("s0-b");

    assertEquals(1, plan.check(genesOf("d4"), GENES).work().requests());
  }

  @Test
  void aMirrorThatCannotAnswerCostsOneRequest() {
    stores.mirror(1, 0);
    stores.holdBackMirrors();

    assertEquals(3, plan.check(genesOf("d4"), GENES).work().requests());
  }

  @Test
  void aHostThatIsSilentLeavesTheJoinToItsOwnMirror() {
    stores.mirror(1, 0);
    stores.mirror(0, 1);
    stores.pause("s0-a");
    stores.pause("s0-b");

    assertTrue(plan.check(genesOf("d4"), GENES).disturbed());
  }

  @Test
  void runsSayThatAFailedMirrorAddedToTheirWork() {
    stores.mirror(1, 0);
    stores.holdBackMirrors();

    assertTrue(plan.check(genesOf("d4"), GENES).detoured());
    assertTrue(plan.check(genesOf("d4"), GENES).detoured());
  }

  @Test
  void workThatAFailedMirrorAddedBlowsNoBudget() {
    Query query = stores.query(Queries.parse(genesOf("d4"), null));
    QueryRun.Budget budget = new QueryRun.Budget(1.5 * Work.REQUEST_MICROS, _ -> fail("overrun"));
    Federation federation =
        new Federation(
            stores,
            Endpoints.NONE,
            QueryEngine.Limits.DEFAULT,
            new Replicas(stores),
            new KeyFilters(stores),
            new AtomicLong(),
            Path.of(""));
    try (QueryRun run = new QueryRun(federation, query, 2, budget, ResultSink.DISCARD, false)) {
      run.requested();
      run.detoured();
      run.requested();
      run.checkLimits();

      run.requested();
      run.requested();
      assertThrows(AssertionError.class, run::checkLimits);
    }
  }

  @Test
  void aMirrorThatStandsInForAPausedStoreChangesNoWorkAndSaysSo(@TempDir Path folder) {
    try (TestFederation two = new TestFederation(folder, 1, 1)) {
      two.insert(0, List.of(quad(0, "d", "binds", "t")));
      two.mirror(0, 1);
      KeptPlan kept = new KeptPlan(two, new QueryEngine(two, Endpoints.NONE));
      String text = "PREFIX : <urn:x:> SELECT ?t { :d :binds ?t }";
      List<List<Term>> rows = List.of(List.of(iri("t")));
      RunStats calm = kept.check(text, rows);
      two.pause("s0-a");
      two.pause("s0-b");

      // The first waits for its hedges. The second goes straight to the mirror.
      for (int turn = 0; turn < 2; turn++) {
        RunStats paused = kept.check(text, rows);
        assertEquals(calm.work(), paused.work());
        assertTrue(paused.disturbed());
      }
    }
  }

  @Test
  void aJoinThatMultipliesItsRowsGoesBackToTwoRequests() {
    stores.mirror(1, 0);
    plan.check(genesOf("d4"), GENES);
    List<Quad> many =
        IntStream.range(0, 3000).mapToObj(it -> quad(1, "t0", "gene", "g" + it)).toList();
    stores.insert(1, many);

    plan.check(genesOf("d0"), many.stream().map(it -> List.of(it.subject(), it.object())).toList());

    assertEquals(2, plan.check(genesOf("d4"), GENES).work().requests());
  }

  private static String genesOf(String drug) {
    return "PREFIX : <urn:x:> SELECT ?t ?g { :" + drug + " :binds ?t . ?t :gene ?g }";
  }
}
