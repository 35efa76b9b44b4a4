package dev.hindsight.query.run;

import static dev.hindsight.query.TestFederation.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Patterns in one shard choose their order during the run, with no history. */
class ConjunctionTest {
  private static final int HUB = 6_000;
  private static final String CHAIN =
      "?x :madeBy :maker%d . ?r :about ?x . ?r :site ?y . ?y :in :town%d .";

  private static TestFederation federation;

  private record Outcome(List<String> rows, long reads) {}

  /** Product 0 and site 0 are hubs, which share review 0. The others have a few reviews. */
  @BeforeAll
  static void load(@TempDir Path folder) {
    federation = new TestFederation(folder, 1);
    List<Quad> quads = new ArrayList<>();
    for (int i = 0; i < 2 * HUB; i++) {
      int ordinary = 1 + i % HUB / 3;
      quads.add(quad(0, "review" + i, "about", "product" + (i < HUB ? 0 : ordinary)));
      quads.add(quad(0, "review" + i, "site", "site" + (i < HUB && i > 0 ? ordinary : 0)));
    }
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i <= HUB / 3; i++) {
      quads.add(quad(0, "product" + i, "madeBy", "maker" + i));
      quads.add(quad(0, "site" + i, "in", "town" + i));
    }
    // Each person has 40 of one property and 40 of another; which of them is picky varies.
    for (int i = 0; i < 40; i++) {
      for (String person : List.of("ann", "bob")) {
        quads.add(quad(0, person, "name", person + "Name"));
        quads.add(quad(0, person, "reads", person + "Book" + i));
        quads.add(quad(0, person, "hears", person + "Song" + i));
      }
      quads.add(quad(0, i == 0 ? "annSong0" : "bobSong" + i, "key", "minor"));
      quads.add(quad(0, i == 0 ? "bobBook0" : "annBook" + i, "genre", "crime"));
    }
    for (int i = 0; i < 1_500; i++) {
      int from = (int) (60 * Math.pow(random.nextDouble(), 3));
      quads.add(quad(0, "n" + from, "p" + i % 4, "n" + random.nextInt(i % 8 < 4 ? 20 : 400)));
      quads.add(quad(0, "other" + i, "key", "minor"));
      quads.add(quad(0, "other" + i, "genre", "crime"));
    }
    // Each of two teams has 200 shifts, and each day has many other shifts.
    for (int i = 0; i < 20_000; i++) {
      quads.add(quad(0, "shift" + i, "team", "team" + i % 100));
      quads.add(quad(0, "shift" + i, "day", "day" + i % 97));
      quads.add(quad(0, "shift" + i, "kind", "kind" + i % 3));
    }
    federation.insert(0, quads);
  }

  @AfterAll
  static void close() {
    federation.close();
  }

  @Test
  void onePlanAvoidsTheHubBehindEitherConstant() {
    for (String chain : List.of(CHAIN.formatted(0, 7), CHAIN.formatted(7, 0))) {
      Outcome outcome = run(chain, true);
      assertEquals(run(chain, false).rows, outcome.rows);
      assertEquals(3, outcome.rows.size());
      assertTrue(outcome.reads < 100, chain + " read " + outcome.reads);
    }
    assertTrue(
        Math.max(run(CHAIN.formatted(0, 7), false).reads, run(CHAIN.formatted(7, 0), false).reads)
            > HUB);
  }

  @Test
  void withAHubOnBothSidesItWalksOneOfThemOnce() {
    Outcome outcome = run(CHAIN.formatted(0, 0), true);

    assertEquals(1, outcome.rows.size());
    assertTrue(outcome.reads < 1.1 * run(CHAIN.formatted(0, 0), false).reads);
  }

  @Test
  void aQueryThatMeetsNoHubReadsNothingMore() {
    assertEquals(run(CHAIN.formatted(5, 5), false), run(CHAIN.formatted(5, 5), true));
  }

  @Test
  void thePropertyThatIsPickyForThisSubjectGoesFirst() {
    for (String person : List.of("ann", "bob")) {
      String star = "?p :reads ?b . ?b :genre :crime . ?p :hears ?s . ?s :key :minor";
      Outcome outcome = run("?p :name :" + person + "Name . " + star, true);

      assertEquals(39, outcome.rows.size());
      assertTrue(outcome.reads < 600, person + " read " + outcome.reads);
    }
  }

  @Test
  void aShapeThatGainsNothingFromLookingAheadSoonStops() {
    String star = "?p :name :annName . ?p :reads ?b . ?b :genre ?g";
    long plain = run(star, 1 << 30).reads;

    assertTrue(run(star, 8).reads > plain);
    IntStream.range(0, 30).forEach(_ -> run(star, 8));
    assertEquals(plain, run(star, 8).reads);
  }

  @Test
  void anOrderThatLooksAgreeOnIsTakenWithoutALookUntilItSurprises() {
    List<String> chains = List.of(CHAIN.formatted(0, 7), CHAIN.formatted(7, 0));
    String chain = Collections.max(chains, Comparator.comparingLong(it -> run(it, false).reads));
    // A replica keeps the operators of equal plans, so this one differs from the other tests'.
    PreparedPlan plan = plan(chain, new Choices(List.of(), 0).blindRows() + 1);
    Outcome first = run(chain, plan);
    run(chain, plan);

    Outcome third = run(chain, plan);
    assertEquals(first.rows, third.rows);
    assertTrue(third.reads < first.reads, third.reads + " against " + first.reads);

    assertEquals(first, run(chain, plan));
    Outcome surprised = run(CHAIN.formatted(0, 0), plan);
    assertEquals(1, surprised.rows.size());
    assertTrue(surprised.reads < 1.1 * run(CHAIN.formatted(0, 0), false).reads);
  }

  @Test
  void twoStarsThatMeetAreEachReadOnce() {
    String third = "{ ?c :team :team3 ; :day ?d ; :kind :kind0 }";
    IntUnaryOperator thirds =
        b -> (int) shifts(3).filter(c -> c % 97 == b % 97 && c % 3 == 0).count();
    Map<String, IntUnaryOperator> rowsForEachPair =
        Map.of(
            "",
            _ -> 1,
            "?b :kind ?k FILTER(?k != :kind1)",
            b -> b % 3 == 1 ? 0 : 1,
            "OPTIONAL " + third,
            b -> Math.max(1, thirds.applyAsInt(b)),
            "FILTER NOT EXISTS " + third,
            b -> thirds.applyAsInt(b) == 0 ? 1 : 0);
    rowsForEachPair.forEach(
        (rest, rows) -> {
          Outcome outcome =
              run("?a :team :team1 ; :day ?d . ?b :team :team2 ; :day ?d . " + rest, true);

          assertEquals(
              shifts(1).flatMap(a -> shifts(2).filter(b -> a % 97 == b % 97)).map(rows).sum(),
              outcome.rows.size(),
              rest);
          assertEquals(outcome.rows.size(), Set.copyOf(outcome.rows).size(), rest);
          assertTrue(outcome.reads < 6_000, rest + " read " + outcome.reads);
        });
  }

  /** A subquery with a limit runs by itself, so the two sides cannot meet in one conjunction. */
  @Test
  void aSideJoinGivesWhatTwoSubqueriesDo() {
    SplittableRandom random = new SplittableRandom(3);
    for (int i = 0; i < 120; i++) {
      String near =
          ":n%d :p%d ?a . ?a :p%d ?m ."
              .formatted(random.nextInt(3), random.nextInt(4), random.nextInt(4));
      String far =
          ":n%d :p%d ?b . %s ?b %s ?m"
              .formatted(
                  random.nextInt(3),
                  random.nextInt(4),
                  List.of("", "FILTER(?b != :n1)", "?b :p0 ?c .").get(i % 3),
                  i % 7 == 0 ? "?p" : ":p" + random.nextInt(4));
      String form =
          List.of(
                  "%s %s",
                  "SELECT DISTINCT ?a { %s %s }",
                  "%s OPTIONAL { %s }",
                  "%s FILTER EXISTS { %s }",
                  "SELECT DISTINCT ?b { %s %s }")
              .get(i % 5);
      String joined = form.formatted(near, far);

      assertEquals(
          run(form.formatted(near, "{ SELECT * { " + far + " } LIMIT 9999999 }"), false).rows,
          run(joined, i % 2 == 0 ? 1 : 1 << 30).rows,
          joined);
    }
  }

  private static IntStream shifts(int team) {
    return IntStream.range(0, 200).map(i -> 100 * i + team);
  }

  @Test
  void aLimitStillStopsTheJoinEarly() {
    Outcome outcome = run("{ SELECT * { ?r :about ?x . ?other :about ?x } LIMIT 5 }", true);

    assertEquals(5, outcome.rows.size());
    assertTrue(outcome.reads < 4 * HUB, "read " + outcome.reads);
  }

  @Test
  void noChangeOfOrderChangesAnAnswer() {
    SplittableRandom random = new SplittableRandom(2);
    List<String> extras =
        List.of(
            "",
            "FILTER(?v1 != ?v2)",
            "OPTIONAL { ?v1 :p1 ?w . ?w :p2 :n3 }",
            "FILTER NOT EXISTS { ?v2 :p0 ?w . ?w :p3 ?v0 }",
            "{ ?v1 :p0 :n1 } UNION { :n2 :p1 ?v1 }",
            "BIND(?v1 AS ?w)",
            "VALUES ?v1 { :n0 :n5 :n9 UNDEF }");
    int changed = 0;
    for (int i = 0; i < 150; i++) {
      StringBuilder where = new StringBuilder(":n%d :p0 ?v0 . ".formatted(5 + random.nextInt(50)));
      for (int next = 1; next < 3; next++) {
        String ends = random.nextBoolean() ? "?v%1$d :p%3$d ?v%2$d . " : "?v%2$d :p%3$d ?v%1$d . ";
        where.append(ends.formatted(random.nextInt(next), next, random.nextInt(4)));
      }
      where.append(extras.get(i % extras.size()));
      where.append(" ?v2 :p%d %s".formatted(random.nextInt(4), i % 3 == 0 ? "?v0" : ":n" + i % 30));
      String group = i % 2 == 0 ? where.toString() : "SELECT DISTINCT ?v0 { " + where + " }";

      Outcome fixed = run(group, false);
      PreparedPlan plan = plan(group, random.nextInt(3));
      Outcome restless = run(group, plan);

      assertEquals(fixed.rows, restless.rows, group);
      for (int again = 0; again < 4; again++) {
        assertEquals(fixed.rows, run(group, plan).rows, group);
      }
      changed += restless.reads < fixed.reads ? 1 : 0;
    }
    assertTrue(changed > 20, "only " + changed + " runs found a better order");
  }

  private static Outcome run(String where, boolean adapts) {
    return run(where, adapts ? new Choices(List.of(), 0).blindRows() : 1 << 30);
  }

  private static Outcome run(String where, int blindRows) {
    return run(where, plan(where, blindRows));
  }

  private static Query query(String where) {
    return federation.query(Queries.parse("PREFIX : <urn:x:> SELECT * { " + where + " }", null));
  }

  private static PreparedPlan plan(String where, int blindRows) {
    QueryBlocks outline = QueryBlocks.of(query(where).shape());
    Choices baseline = Optimizer.choose(outline, federation.catalog(), 0, Estimates.CATALOG);
    return new PreparedPlan(outline, new Choices(baseline.blocks(), 0, blindRows));
  }

  private static Outcome run(String where, PreparedPlan plan) {
    TestFederation.Rows rows = new TestFederation.Rows();
    RunStats stats =
        federation.run(
            new QueryEngine(federation, Endpoints.NONE),
            query(where),
            plan,
            Double.POSITIVE_INFINITY,
            rows);
    return new Outcome(
        rows.all.stream().map(Object::toString).sorted().toList(),
        stats.work().probes() + stats.work().entries());
  }
}
