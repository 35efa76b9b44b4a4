package dev.hindsight.query.run;

import static dev.hindsight.query.TestFederation.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Lookup;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.Work;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A chain across four stores, with a constant at each end. Term 0 leads to a hub, and 1 to a small
 * one.
 */
class RaceTest {
  private static final int HUB = 6_000;
  private static final int SMALL_HUB = 900;

  private static TestFederation federation;

  private record Outcome(List<String> rows, Work work) {}

  private QueryBlocks outline;
  private Choices choices;
  private PreparedPlan racing;
  private int plannings;

  /** Whether the plan starts from the maker, and not from the town. */
  private boolean fromMaker;

  @BeforeAll
  static void load(@TempDir Path folder) {
    federation = new TestFederation(folder, 1, 2, 1, 1);
    List<Quad> about = new ArrayList<>();
    List<Quad> site = new ArrayList<>();
    for (int i = 0; i < 2 * HUB; i++) {
      int other = i % HUB < SMALL_HUB ? 1 : 2 + i % HUB / 3;
      about.add(quad(1, "review" + i, "about", "product" + (i < HUB ? 0 : other)));
      site.add(quad(2, "review" + i, "site", "site" + (i < HUB ? other : 0)));
    }
    federation.insert(0, owners(0, "product", "madeBy", "maker"));
    federation.insert(1, about);
    federation.insert(2, site);
    federation.insert(3, owners(3, "site", "in", "town"));
  }

  @AfterAll
  static void close() {
    federation.close();
  }

  @BeforeEach
  void plan() {
    outline = QueryBlocks.of(query(0, 0).shape());
    choices = Optimizer.choose(outline, federation.catalog(), 0, Estimates.CATALOG);

    fromMaker =
        outline.describe(choices.blocks().getFirst().getFirst().step().item()).contains("madeBy");
    racing =
        new PreparedPlan(
            outline,
            choices,
            (plan, catalog, amendment) -> {
              plannings++;
              return Optimizer.better(
                  outline, catalog, 0, amendment.apply(Estimates.CATALOG), plan);
            });
  }

  @Test
  void aHubIsNotReadIfTheOtherSideIsSmall() {
    Outcome outcome = run(racing, 0, 500);

    assertEquals(3, outcome.rows.size());
    assertEquals(fixed(0, 500).rows, outcome.rows);
    assertTrue(outcome.work.entries() < 20, outcome.work.toString());
    assertEquals(0, federation.openCursors());
    assertTrue(racing.detours().best().isPresent());
  }

  @Test
  void ofTwoHubsOnlyTheSmallerIsRead() {
    for (Outcome outcome : List.of(run(racing, 0, 1), run(racing, 1, 0))) {
      assertEquals(SMALL_HUB, outcome.rows.size());
      assertTrue(outcome.work.entries() < 3 * SMALL_HUB, outcome.work.toString());
    }
    assertEquals(0, federation.openCursors());
  }

  @Test
  void aQueryThatMeetsNoHubDoesNoMore() {
    assertEquals(fixed(500, 0).rows, run(racing, 500, 0).rows);
    assertEquals(fixed(500, 0).work.entries(), run(racing, 500, 0).work.entries());
    assertEquals(0, plannings);
  }

  @Test
  void whereBeliefsShowNoWayAroundAHubScoutsFindIt() {
    Outcome outcome = run(unplanned(), 0, 500);

    assertEquals(fixed(0, 500).rows, outcome.rows);
    assertTrue(outcome.work.entries() < 100, outcome.work.toString());
    assertEquals(0, federation.openCursors());
  }

  @Test
  void constantsThatValuesGiveAreStartsToo() {
    String text =
        "PREFIX : <urn:x:> SELECT * { VALUES ?m { :maker%d :none } VALUES ?t { :town%d :none } ?x :madeBy ?m . ?r :about ?x . ?r :site ?y . ?y :in ?t }";
    for (String each : List.of(text.formatted(0, 500), text.formatted(500, 0))) {
      Query query = federation.query(Queries.parse(each, null));
      QueryBlocks shape = QueryBlocks.of(query.shape());
      Choices baseline = Optimizer.choose(shape, federation.catalog(), 0, Estimates.CATALOG);

      Outcome outcome =
          run(new PreparedPlan(shape, baseline, (_, _, _) -> Optional.empty()), query);

      assertEquals(3, outcome.rows.size());
      assertTrue(outcome.work.entries() < 200, outcome.work.toString());
    }
  }

  @Test
  void theOrderThatScoutsFoundIsTheNextGuess() {
    PreparedPlan plan = unplanned();
    Work scouted = run(plan, 0, 500).work;

    Outcome guessed = run(plan, 0, 501);

    assertEquals(fixed(0, 501).rows, guessed.rows);
    assertTrue(guessed.work.entries() < 20, guessed.work.toString());
    assertTrue(guessed.work.rounds() < scouted.rounds() - 2, guessed.work + " " + scouted);
  }

  @Test
  void scoutsThatOnlyAgreeAreSentLater() {
    PreparedPlan plan = unplanned();
    long before = plan.detours().unscouted();

    assertEquals(fixed(1, 0).rows, run(plan, 1, 0).rows);
    assertEquals(fixed(0, 0).rows, run(plan, 0, 0).rows);

    assertTrue(plan.detours().unscouted() > before);
  }

  @Test
  void scoutsThatAgreeWithALongRunStayHomeForFarLongerOnes() {
    Detours ways = unplanned().detours();

    IntStream.range(0, 3).forEach(_ -> ways.scoutsAgreed(200_000, 3_000));

    assertTrue(ways.unscouted() > 200_000, () -> ways.unscouted() + " entries");
  }

  @Test
  void scoutsGoEarlyOnlyWhileDetoursHavePaidForThem() {
    Detours ways = unplanned().detours();
    ways.savedMuch(30_000);

    IntStream.range(0, 9).forEach(_ -> ways.scoutsAgreed(200_000, 3_000));
    assertTrue(ways.unscouted() < 5_000);
    IntStream.range(0, 3).forEach(_ -> ways.scoutsAgreed(200_000, 3_000));
    assertTrue(ways.unscouted() > 200_000);
  }

  @Test
  void dearGuessesThatKeepLosingAreMadeEverMoreSeldom() {
    Detours ways = unplanned().detours();
    int guesses = 0;

    for (int run = 0; run < 100; run++) {
      if (ways.allowsGuesses()) {
        guesses++;
        assertFalse(ways.guessLost(5_000));
      }
    }

    assertEquals(6, guesses);
  }

  @Test
  void aFewRowsAreCheckedAndNoHubIsFetchedForThem() {
    // The town's sites are read first, so the last pattern could fetch all that each site has.
    for (String maker : List.of("maker500", "maker1")) {
      Query query =
          federation.query(
              Queries.parse(
                  "PREFIX : <urn:x:> SELECT * { ?y :in :town0 . ?x :madeBy :%s . ?r :about ?x . ?r :site ?y }"
                      .formatted(maker),
                  null));
      QueryBlocks shape = QueryBlocks.of(query.shape());
      PreparedPlan fetching =
          inOrder(shape, Choices.Method.BIND_OBJECT, ":in>", ":madeBy>", ":about>", ":site>");
      PreparedPlan checking =
          inOrder(shape, Choices.Method.BIND, ":in>", ":madeBy>", ":about>", ":site>");

      Outcome outcome = run(fetching, query);

      assertEquals(run(checking, query).rows, outcome.rows);
      assertEquals(run(checking, query).work.entries(), outcome.work.entries());
      assertEquals(0, federation.openCursors());
    }
  }

  @Test
  void aDetourIsPlannedOnce() {
    run(racing, 0, 500);
    run(racing, 0, 501);

    assertEquals(1, plannings);
  }

  @Test
  void aHubWithNoWayAroundIsAnnouncedOnlyUntilThatIsKnown() {
    PreparedPlan stuck = unplanned();
    long before = stuck.detours().harmless(hubLookup(stuck));

    Outcome first = run(stuck, 1, 0);

    assertEquals(fixed(1, 0).rows, first.rows);
    assertTrue(before < SMALL_HUB);
    assertTrue(stuck.detours().harmless(hubLookup(stuck)) > SMALL_HUB);
  }

  @Test
  void aDetourThatKeepsLosingIsGivenARest() {
    Lookup hub = hubLookup(racing);
    Detours.Detour detour = racing.detours().around(query(1, 0), hub, 1, SMALL_HUB);
    assertTrue(detour.isOpen());

    IntStream.range(0, 30).forEach(_ -> run(racing, 1, 0));

    assertFalse(detour.isOpen());
  }

  private PreparedPlan unplanned() {
    return new PreparedPlan(outline, choices, (_, _, _) -> Optional.empty());
  }

  /** The patterns by a part of their text, with a method for the last. */
  private static PreparedPlan inOrder(QueryBlocks shape, Choices.Method last, String... patterns) {
    List<Choices.Move> any =
        Optimizer.choose(shape, federation.catalog(), 0, Estimates.CATALOG).blocks().getFirst();
    List<Choices.Move> moves = new ArrayList<>();
    for (String pattern : patterns) {
      Choices.Move move =
          any.stream()
              .filter(it -> shape.describe(it.step().item()).contains(pattern))
              .findFirst()
              .orElseThrow();
      moves.add(
          new Choices.Move(
              move.position(),
              moves.size() + 1 == patterns.length ? last : Choices.Method.BIND,
              move.step(),
              0,
              0,
              0));
    }
    return new PreparedPlan(shape, new Choices(List.of(moves), 0));
  }

  /** The second step of the plan, which goes from an object to its subjects. */
  private static Lookup hubLookup(PreparedPlan plan) {
    return plan.choices().blocks().stream()
        .flatMap(List::stream)
        .map(move -> move.step().item())
        .filter(item -> plan.blocks().describe(item).matches(".*:(about|site)> .*"))
        .map(item -> new Lookup(item, false, true))
        .findFirst()
        .orElseThrow();
  }

  private static List<Quad> owners(int store, String subject, String predicate, String object) {
    return IntStream.range(0, HUB / 2)
        .mapToObj(i -> quad(store, subject + i, predicate, object + i))
        .toList();
  }

  private Query query(int first, int second) {
    String text =
        "PREFIX : <urn:x:> SELECT * { ?x :madeBy :maker%d . ?r :about ?x . ?r :site ?y . ?y :in :town%d }"
            .formatted(fromMaker ? first : second, fromMaker ? second : first);
    return federation.query(Queries.parse(text, null));
  }

  private Outcome fixed(int first, int second) {
    return run(new PreparedPlan(outline, choices), first, second);
  }

  /** Runs with the constant that the plan starts from, and the other. */
  private Outcome run(PreparedPlan plan, int first, int second) {
    return run(plan, query(first, second));
  }

  private static Outcome run(PreparedPlan plan, Query query) {
    TestFederation.Rows rows = new TestFederation.Rows();
    RunStats stats =
        federation.run(
            new QueryEngine(federation, Endpoints.NONE),
            query,
            plan,
            Double.POSITIVE_INFINITY,
            rows);
    return new Outcome(rows.all.stream().map(Object::toString).sorted().toList(), stats.work());
  }
}
