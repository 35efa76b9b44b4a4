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
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Joins over three stores that share their predicates, some of their triples and their hubs. */
class ScoutingTest {
  private static final int NEVER = 1 << 24;

  private static TestFederation federation;

  private record Outcome(List<String> rows, long entries) {}

  @BeforeAll
  static void load(@TempDir Path folder) {
    federation = new TestFederation(folder, 1, 3, 2);
    SplittableRandom random = new SplittableRandom(1);
    List<List<Quad>> quads = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (int i = 0; i < 1_500; i++) {
      String from = "n" + (int) (60 * Math.pow(random.nextDouble(), 3));
      String to = "n" + random.nextInt(i % 8 < 4 ? 20 : 400);
      quads.get(i % 3).add(quad(i % 3, from, "p" + i % 4, to));
    }
    // All members have many tags, and one is chosen.
    for (int member = 0; member < 12; member++) {
      quads.get(0).add(quad(0, "club", "has", "member" + member));
      for (int tag = 0; tag < 100; tag++) {
        quads.get(2).add(quad(2, "member" + member, "tag", "tag" + tag));
      }
    }
    quads.get(1).add(quad(1, "member3", "chosen", "yes"));
    // Each side has many twigs. One of the left has a hub, and a sample is likely to miss it.
    for (int twig = 0; twig < 200; twig++) {
      quads.get(0).add(quad(0, "left", "twig", "l" + twig));
      quads.get(0).add(quad(0, "l" + twig, "leaf", "leaf" + twig));
    }
    for (int leaf = 0; leaf < 20_000; leaf++) {
      quads.get(0).add(quad(0, "l77", "leaf", "leaf" + leaf));
      if (leaf < 2_000) {
        quads.get(1).add(quad(1, "right", "holds", "leaf" + 10 * leaf));
      }
    }
    for (int store = 0; store < quads.size(); store++) {
      federation.insert(store, quads.get(store));
    }
    // Scouts draw other samples from memory than from files.
    federation.flush();
  }

  @AfterAll
  static void close() {
    federation.close();
  }

  @Test
  void noOrderThatScoutsFindChangesAnAnswer() {
    SplittableRandom random = new SplittableRandom(2);
    List<String> extras =
        List.of(
            "",
            "FILTER(?v1 != ?v2)",
            "OPTIONAL { ?v1 :p1 ?w . ?w :p2 :n3 }",
            "FILTER NOT EXISTS { ?v2 :p0 ?w . ?w :p3 ?v0 }",
            "{ ?v1 :p0 :n1 } UNION { :n2 :p1 ?v1 }",
            "BIND(?v1 AS ?w)",
            "MINUS { ?v0 :p2 :n4 }",
            "GRAPH ?g { ?v1 ?p :n7 }",
            "VALUES ?v1 { :n0 :n5 :n9 UNDEF }");
    int scouted = 0;
    for (int i = 0; i < 120; i++) {
      StringBuilder where = new StringBuilder(":n%d :p0 ?v0 . ".formatted(5 + random.nextInt(50)));
      for (int next = 1; next < 3; next++) {
        String ends = random.nextBoolean() ? "?v%1$d :p%3$d ?v%2$d . " : "?v%2$d :p%3$d ?v%1$d . ";
        where.append(ends.formatted(random.nextInt(next), next, random.nextInt(4)));
      }
      where.append(extras.get(i % extras.size()));
      where.append(" ?v2 :p%d %s".formatted(random.nextInt(4), i % 4 == 0 ? "?v0" : ":n" + i % 30));
      Query query = query(i % 2 == 0 ? where.toString() : "SELECT DISTINCT ?v0 { " + where + " }");
      QueryBlocks outline = QueryBlocks.of(query.shape());
      Choices upsideDown =
          Optimizer.choose(outline, federation.catalog(), 0, (_, fanOut) -> 1 / (1 + fanOut));
      PreparedPlan restless = plan(outline, upsideDown, random.nextInt(3));

      assertEquals(
          run(
                  query,
                  plan(
                      outline,
                      Optimizer.choose(outline, federation.catalog(), 0, Estimates.CATALOG),
                      NEVER))
              .rows,
          run(query, restless).rows,
          where.toString());
      scouted += restless.detours().hasScouted() ? 1 : 0;
    }
    assertTrue(scouted > 20, "only " + scouted + " runs tried an order that scouts had found");
    assertEquals(0, federation.openCursors());
  }

  @Test
  void keysSentAheadForRowsThatAreThenDroppedReadNoLongList() {
    Query query = query(":club :has ?m . ?m :chosen ?c . ?m :tag ?t");
    QueryBlocks outline = QueryBlocks.of(query.shape());
    // On these beliefs the tags are worth asking for before it is known who is chosen.
    Choices hasty =
        Optimizer.choose(
            outline,
            federation.catalog(),
            0,
            (step, fromCatalog) ->
                step.before() == 0
                    ? (outline.describe(step.item()).contains("has") ? 2 : 1e6)
                    : outline.describe(step.item()).contains("tag") ? 2 : 1);

    Outcome outcome = run(query, plan(outline, hasty, hasty.blindRows()));

    assertEquals(100, outcome.rows.size());
    assertTrue(outcome.entries < 400, "read " + outcome.entries);
    assertTrue(run(query, plan(outline, hasty, NEVER)).entries > 1_200);
  }

  @Test
  void aHubThatScoutsMissIsNotReadEither() {
    Query query = query(":right :holds ?leaf . ?twig :leaf ?leaf . :left :twig ?twig");
    QueryBlocks outline = QueryBlocks.of(query.shape());
    Choices fromRight =
        Optimizer.choose(
            outline,
            federation.catalog(),
            0,
            (step, _) ->
                step.before() == 0 && !outline.describe(step.item()).contains("holds") ? 1e6 : 1);
    PreparedPlan plan = plan(outline, fromRight, fromRight.blindRows());

    Outcome outcome = run(query, plan);

    assertTrue(plan.detours().hasScouted());
    assertEquals(run(query, plan(outline, fromRight, NEVER)).rows, outcome.rows);
    assertTrue(outcome.entries < 10_000, "read " + outcome.entries);
  }

  private static Query query(String where) {
    return federation.query(Queries.parse("PREFIX : <urn:x:> SELECT * { " + where + " }", null));
  }

  private static PreparedPlan plan(QueryBlocks outline, Choices choices, int blindRows) {
    return new PreparedPlan(
        outline, new Choices(choices.blocks(), 0, blindRows), (_, _, _) -> Optional.empty());
  }

  private static Outcome run(Query query, PreparedPlan plan) {
    TestFederation.Rows rows = new TestFederation.Rows();
    RunStats stats =
        federation.run(
            new QueryEngine(federation, Endpoints.NONE),
            query,
            plan,
            Double.POSITIVE_INFINITY,
            rows);
    return new Outcome(
        rows.all.stream().map(Object::toString).sorted().toList(), stats.work().entries());
  }
}
