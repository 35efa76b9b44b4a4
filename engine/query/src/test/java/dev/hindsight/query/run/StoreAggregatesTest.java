package dev.hindsight.query.run;

import static dev.hindsight.query.TestFederation.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.operators.Shortcut;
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
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reports lie in a store of three shards, and the lists of drugs that pick them in another. Each
 * answer is compared with that of a copy, which aggregates all rows in one place.
 */
class StoreAggregatesTest {
  private static final int REPORTS = 3000;
  private static final int DRUGS = 40;
  private static final String PICKED = ":list :has ?d . ?r :drug ?d ; :sex ?s";

  private static TestFederation stores;

  private final TestFederation.Rows rows = new TestFederation.Rows();

  @BeforeAll
  static void load(@TempDir Path folder) {
    stores = new TestFederation(folder, 1, 3);
    List<Quad> lists = new ArrayList<>();
    IntStream.range(0, DRUGS).forEach(drug -> lists.add(quad(0, "list", "has", "d" + drug)));
    IntStream.range(0, 20_000).forEach(drug -> lists.add(quad(0, "many", "has", "d" + drug)));
    IntStream.range(0, 2000)
        .forEach(drug -> lists.add(quad(0, "long", "has", drug + "x".repeat(600))));
    lists.add(quad(0, "long", "has", "d1"));
    IntStream.range(0, 6).forEach(it -> lists.add(quad(0, "s" + it % 2, "noted", "n" + it)));
    stores.insert(0, lists);

    List<Quad> reports = new ArrayList<>();
    for (int report = 0; report < REPORTS; report++) {
      reports.add(quad(1, "r" + report, "drug", "d" + report % DRUGS));
      reports.add(quad(1, "r" + report, "drug", "d" + report * 7 % DRUGS));
      reports.add(quad(1, "r" + report, "sex", "s" + report % 3));
      reports.add(valued(report, "age", Term.integer(report % 97)));
      // A sum that any shard rounded would lose the small values.
      String dose = report % 2 == 0 ? "0.1" : report % 12 < 6 ? "1e100" : "-1e100";
      reports.add(valued(report, "dose", Term.of(TermKind.DOUBLE, dose)));
      reports.add(valued(report, "odd", odd(report)));
    }
    stores.insert(1, reports);
  }

  /** By the report's sex: one value that is no number, one infinity, or floats among decimals. */
  private static Term odd(int report) {
    return switch (report) {
      case 0 -> Term.typed("AQ==", "urn:hindsight:partial-sum");
      case 1 -> Term.of(TermKind.DOUBLE, "INF");
      default -> Term.of(report % 100 == 2 ? TermKind.FLOAT : TermKind.DECIMAL, "1.1");
    };
  }

  private static Quad valued(int report, String predicate, Term value) {
    Quad plain = quad(1, "r" + report, predicate, "");
    return new Quad(plain.subject(), plain.predicate(), value, plain.graph());
  }

  @AfterAll
  static void close() {
    stores.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ?s (AVG(?v) AS ?a) (MIN(?v) AS ?b) (COUNT(*) AS ?c) { %s ; :age ?v } GROUP BY ?s",
        "SELECT ?s (SUM(?v) AS ?a) (AVG(?v) AS ?b) { %s ; :dose ?v } GROUP BY ?s",
        "SELECT ?s (SUM(?v) AS ?a) (AVG(?v) AS ?b) { %s ; :odd ?v } GROUP BY ?s",
        "SELECT ?s (SUM(?v) AS ?a) { %s ; :dose ?v . ?s :noted ?n } GROUP BY ?s",
        "SELECT (AVG(?v) AS ?a) (SUM(?v) AS ?b) (MAX(?v) AS ?c) { %s ; :age ?v FILTER(?v < 0) }",
        "SELECT ?s (COUNT(DISTINCT ?r) AS ?a) (COUNT(*) AS ?b) { %s } GROUP BY ?s",
        "SELECT ?d (COUNT(DISTINCT ?r) AS ?a) { %s } GROUP BY ?d",
        "SELECT ?s (COUNT(DISTINCT ?r) AS ?a) (COUNT(*) AS ?b) { %s . ?s :noted ?n } GROUP BY ?s"
      })
  void storesSendOnlyTheirGroups(String text) {
    RunStats run = check(text.formatted(PICKED));

    assertTrue(rows.shortcuts.contains(Shortcut.AGGREGATED_IN_STORE));
    assertEquals(text.contains("DISTINCT"), rows.shortcuts.contains(Shortcut.DISTINCT_IN_STORE));
    assertTrue(run.work().cells() < REPORTS / 8, run.work()::toString);
  }

  @Test
  void subjectsThatSeveralGroupsOfAShardMayShareAreCountedAtTheGateway() {
    check(
        "SELECT ?n (COUNT(DISTINCT ?r) AS ?a) { %s . ?s :noted ?n } GROUP BY ?n".formatted(PICKED));

    assertFalse(rows.shortcuts.contains(Shortcut.DISTINCT_IN_STORE));
  }

  @ParameterizedTest
  @ValueSource(strings = {":many", ":long"})
  void keysThatNoOneRequestCanCarryAreJoinedPlainly(String list) {
    check(
        "SELECT ?s (COUNT(DISTINCT ?r) AS ?a) { %s } GROUP BY ?s"
            .formatted(PICKED.replace(":list", list)));

    assertFalse(rows.shortcuts.contains(Shortcut.AGGREGATED_IN_STORE));
  }

  private RunStats check(String text) {
    Query query = stores.query(Queries.parse("PREFIX : <urn:x:> " + text, null));
    QueryEngine engine = new QueryEngine(stores, Endpoints.NONE);
    List<List<Term>> expected =
        stores.select(engine, query.on(stores.copy(_ -> -1L)), new ArrayList<>());

    RunStats run = stores.run(engine, query, plan(query), Double.POSITIVE_INFINITY, rows);

    assertTrue(!expected.isEmpty() && expected.size() == rows.all.size(), rows.all::toString);
    assertEquals(Set.copyOf(expected), Set.copyOf(rows.all));
    return run;
  }

  /** It goes from the list to the reports to the notes, and takes every shortcut that it may. */
  private static PreparedPlan plan(Query query) {
    QueryBlocks blocks = QueryBlocks.of(query.shape());
    List<String> order = List.of(":has>", ":drug>", ":sex>", ":age>", ":dose>", ":odd>", "FILTER");
    Comparator<Choices.Move> inOrder =
        Comparator.comparingInt(
            move ->
                (int)
                    order.stream()
                        .takeWhile(part -> !blocks.describe(move.step().item()).contains(part))
                        .count());
    List<List<Choices.Move>> moves =
        Optimizer.choose(blocks, stores.catalog(), 0, Estimates.CATALOG).blocks().stream()
            .map(
                block ->
                    block.stream().sorted(inOrder).map(it -> it.by(Choices.Method.BIND)).toList())
            .toList();
    return new PreparedPlan(blocks, new Choices(moves, 0, 0));
  }
}
