package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.ShapeClass;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Ranges and first rows that are found in the order of a copy's values are those that the stores
 * give.
 */
class ValueOrderTest {
  private static final int SUBJECTS = 4000;
  private static final List<String> COLUMNS =
      List.of("exact", "real", "numbers", "day", "text", "mixed", "flag");

  @TempDir static Path folder;
  private static TestFederation stores;
  private static QueryEngine engine;
  private static final Random RANDOM = new Random(Long.getLong("seed", 1));
  private static final List<Quad> QUADS = new ArrayList<>();

  @BeforeAll
  static void load() {
    stores = new TestFederation(folder, 1, 1);
    engine =
        new QueryEngine(
            stores,
            Endpoints.NONE,
            new QueryEngine.Limits(64, 1024, 1L << 30, 1L << 31, Long.MAX_VALUE));
    for (int n = 0; n < SUBJECTS; n++) {
      QUADS.add(TestFederation.quad(0, "r" + n, "in", "g" + RANDOM.nextInt(2)));
      for (String column : COLUMNS) {
        QUADS.add(quad(0, n, column));
      }
    }
    stores.insert(0, QUADS);
    stores.settleCopy();
  }

  @AfterAll
  static void close() {
    stores.close();
  }

  private static Quad quad(int store, int subject, String column) {
    Quad like = TestFederation.quad(store, "r" + subject, column, "");
    return new Quad(like.subject(), like.predicate(), value(column), like.graph());
  }

  /** Many are equal, and spelled differently. */
  private static Term value(String column) {
    int n = RANDOM.nextInt(600) - 100;
    return switch (column) {
      case "exact" ->
          RANDOM.nextBoolean()
              ? Term.integer(n)
              : Term.of(TermKind.DECIMAL, n + pick(".0", ".00", ".5", ".1"));
      case "real" -> Term.of(TermKind.DOUBLE, n + pick("e0", "0e-1", ".1"));
      case "numbers" -> value(pick("exact", "real"));
      case "day" -> Term.of(TermKind.DATE, LocalDate.ofEpochDay(n).toString());
      case "text" -> Term.of(TermKind.STRING, "t" + n);
      case "flag" -> Term.bool(n > 0);
      default -> value(pick("numbers", "day", "text"));
    };
  }

  private static String pick(String... choices) {
    return choices[RANDOM.nextInt(choices.length)];
  }

  private static String limit(String column) {
    String bound =
        RANDOM.nextInt(4) > 0
            ? value(column).toString()
            : pick(
                "xsd:float(200.1)",
                "xsd:double('NaN')",
                "1/0",
                "'1970-06-01+05:00'^^xsd:date",
                "100.00000000000000000001",
                "true");
    String operator = pick(" < ", " <= ", " > ", " >= ");
    return RANDOM.nextBoolean() ? "?v" + operator + bound : bound + operator + "?v";
  }

  private static String draw() {
    String column = COLUMNS.get(RANDOM.nextInt(COLUMNS.size()));
    String body =
        "?r :%s ?v . %s"
            .formatted(
                column,
                pick(
                    "",
                    "FILTER(" + limit(column) + ")",
                    "FILTER(" + limit(column) + " && " + limit(column) + ")",
                    "FILTER(" + limit(column) + ") FILTER(STRENDS(STR(?v), '1'))"));
    return RANDOM.nextBoolean()
        ? pick(
                "SELECT (COUNT(*) AS ?n) (SUM(?v) AS ?s) (MIN(?v) AS ?l) { %s }",
                "SELECT ?v (COUNT(*) AS ?n) { %s } GROUP BY ?v ORDER BY ?v LIMIT 5000")
            .formatted(body)
        : "SELECT * { %s %s } ORDER BY %s %s LIMIT %d OFFSET %d"
            .formatted(
                body,
                pick(
                    "",
                    "?r :in :g1",
                    "?r :day ?d FILTER(DAY(?d) = 3)",
                    "OPTIONAL { ?r :exact ?e FILTER(?e > ?v) }",
                    "FILTER NOT EXISTS { ?r :in :g0 }"),
                pick("?v", "DESC(?v)"),
                pick("?r", "DESC(?r)"),
                1 + RANDOM.nextInt(60),
                RANDOM.nextInt(5));
  }

  /** Checks a scan, the run that builds the index, and one that has it, whose reads it returns. */
  private static long check(String text, long mask) {
    Query query =
        stores.query(
            Queries.parse(
                "PREFIX : <urn:x:> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> " + text, null),
            mask);
    List<RunStats> stats = new ArrayList<>();
    List<List<Term>> expected = stores.select(engine, query, stats);
    QueryBlocks blocks = QueryBlocks.of(query.shape());
    PreparedPlan plan =
        new PreparedPlan(
            blocks,
            Optimizer.choose(blocks, query.catalog(), ShapeClass.ON_COPY, Estimates.CATALOG));
    for (int run = 0; run < 3; run++) {
      TestFederation.Rows rows = new TestFederation.Rows();
      stats.add(
          Fiber.await(
              Fiber.start(
                  stores.loops().next(),
                  () ->
                      engine.run(
                          query.on(stores.copy(Coverage.ALL)),
                          plan,
                          Double.POSITIVE_INFINITY,
                          rows))));
      assertEquals(expected, rows.all, text);
    }
    return stats.getLast().work().entries();
  }

  @Test
  void answersAreExactWhileTriplesComeAndGo() {
    for (int round = 0; round < 6; round++) {
      for (int query = 0; query < 50; query++) {
        check(draw(), query % 10 == 0 ? 1 : Query.ALL_STORES);
      }
      Collections.shuffle(QUADS, RANDOM);
      stores.insert(
          1,
          QUADS.subList(900, 1100).stream()
              .map(
                  it ->
                      new Quad(
                          it.subject(), it.predicate(), it.object(), quad(1, 0, "flag").graph()))
              .toList());
      stores.delete(0, QUADS.subList(0, 1000));
      stores.insert(
          0,
          RANDOM
              .ints(700, 0, SUBJECTS)
              .mapToObj(n -> quad(0, n, COLUMNS.get(n % COLUMNS.size())))
              .toList());
      if (round == 2) {
        stores.settleCopy();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (COUNT(*) AS ?n) { ?r :exact ?v FILTER(?v > 10 && ?v <= 20) }",
        "SELECT * { ?r :real ?v } ORDER BY ?v LIMIT 10",
        "SELECT * { ?r :in :g1 ; :numbers ?v } ORDER BY DESC(?v) LIMIT 10",
        "SELECT * { ?r :day ?v ; :in ?g FILTER(?v < '1970-03-01'^^xsd:date) } ORDER BY DESC(?v) LIMIT 10"
      })
  void fewEntriesAreRead(String text) {
    long entries = check(text, Query.ALL_STORES);
    assertTrue(entries < SUBJECTS / 10, entries + " entries");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VALUES ?r { :r1 :r2 :r3 }",
        "{ ?r :text 't1' } UNION { ?r :text 't2' }",
        "?r :in* :r1 .",
        "BIND(:r1 AS ?r)",
        "{ SELECT ?r { ?r :text 't1' } ORDER BY ?r LIMIT 3 }",
        "FILTER(?r IN (:r1, :r2, :r3))"
      })
  void aPlanThatBeginsWithFewRowsDoesNotWalkTheOrder(String start) {
    long entries =
        check(
            "SELECT * { " + start + " ?r :real ?v ; :in ?g } ORDER BY DESC(?v) ?r LIMIT 10",
            Query.ALL_STORES);
    assertTrue(entries < 100, entries + " entries");
  }

  @Test
  void theFirstGroupsAreTheStartOfAllGroups() {
    for (int draw = 0; draw < 60; draw++) {
      String text =
          "PREFIX : <urn:x:> SELECT ?d (%s(?v) AS ?n) { ?r :day ?d ; :%s ?v } GROUP BY ?d %s ORDER BY %s "
              .formatted(
                  pick("COUNT", "SUM", "AVG"),
                  pick("exact", "exact", "numbers", "mixed"),
                  pick("", "", "HAVING(DAY(?d) = 1)"),
                  pick("?n", "DESC(?n)", "DESC(?n) DESC(?d)"));
      List<List<Term>> all =
          stores.select(engine, stores.query(Queries.parse(text, null)), new ArrayList<>());
      int limit = 1 + RANDOM.nextInt(15);
      assertEquals(
          all.subList(0, limit),
          stores.select(
              engine,
              stores
                  .query(Queries.parse(text + "LIMIT " + limit, null))
                  .on(stores.copy(Coverage.ALL)),
              new ArrayList<>()),
          text);
    }
  }
}
