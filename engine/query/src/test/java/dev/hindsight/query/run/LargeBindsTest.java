package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An answer that streams may compute more terms than fit in memory. */
class LargeBindsTest {
  private static final int SUBJECTS = 120_000;
  private static final long MEMORY_BYTES = 64 << 20;
  private static final String BIND = "BIND(CONCAT('%s', STR(?o)) AS ?u)".formatted("x".repeat(700));
  private static final String NUMBER = "(SUBSTR(?u, 701) AS ?n)";

  private static TestFederation federation;
  private static Path scratch;

  @BeforeAll
  static void load(@TempDir Path folder, @TempDir Path forSpills) {
    federation = new TestFederation(folder, new MemoryAccount(MEMORY_BYTES), 1);
    scratch = forSpills;
    Term graph = Term.iri("urn:x:g");
    List<Quad> quads = new ArrayList<>();
    for (int i = 0; i < SUBJECTS; i++) {
      Term subject = Term.iri("urn:x:s" + i);
      quads.add(new Quad(subject, Term.iri("urn:x:p"), Term.integer(i), graph));
      quads.add(new Quad(subject, Term.iri("urn:x:k"), Term.integer(i % 10), graph));
    }
    federation.insert(0, quads);
  }

  @AfterAll
  static void close() {
    federation.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?s :p ?o %s",
        "?s :p ?o ; :k ?k %s",
        "?s :p ?o %s FILTER(STRLEN(?u) > 700)",
        "?s :p ?o %s ?s :k ?k"
      })
  void onAReplica(String pattern) {
    assertGivesEveryNumber(query(pattern));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{ SELECT ?k { :s1 :k ?k } LIMIT 1 } ?s :p ?o %s",
        "{ SELECT DISTINCT ?k { ?x :k ?k } } ?s :k ?k ; :p ?o %s",
        "?x :p ?k FILTER(?k < 10) ?s :k ?k ; :p ?o %s"
      })
  void behindASubqueryOrAJoin(String pattern) {
    assertGivesEveryNumber(query(pattern).on(federation.copy(Coverage.ALL)));
    assertGivesEveryNumber(query(pattern));
    assertGivesEveryNumber(query("?u", pattern));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ORDER BY DESC(?u)"})
  void andBeforeASortOrADistinct(String order) {
    String pattern =
        "{ SELECT DISTINCT ?u { { SELECT ?k { :s1 :k ?k } LIMIT 1 } ?s :p ?o %s } " + order + " }";
    assertGivesEveryNumber(query("?u", pattern).on(federation.copy(Coverage.ALL)));
    assertGivesEveryNumber(query("?u", pattern));
  }

  @Test
  void insideAnOptionalThatMultipliesOneRow() {
    assertGivesEveryNumber(
        query("?u", ":s1 :k ?k OPTIONAL { ?s :p ?o %s }").on(federation.copy(Coverage.ALL)));
  }

  @Test
  void insideAJoinedSubquery() {
    assertGivesEveryNumber(
        query("?u", "{ SELECT ?k { :s1 :k ?k } LIMIT 1 } { SELECT DISTINCT ?u { ?s :p ?o %s } }")
            .on(federation.copy(Coverage.ALL)));
  }

  @Test
  void insideAMinus() {
    assertGivesEveryNumber(
        query("?n", "?x :p ?n MINUS { ?s :p ?o %s BIND(?u AS ?n) }")
            .on(federation.copy(Coverage.ALL)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ":s1 :k ?k OPTIONAL { ?s :p ?o %s }",
        "?s :p ?o %s OPTIONAL { ?s :k ?k FILTER(?k != ?u) }",
        "?s :p ?o %1$s { SELECT DISTINCT ?u { ?s :p ?o %1$s } }"
      })
  void amidAJoinOnTheStores(String pattern) {
    assertGivesEveryNumber(query("?u", pattern));
  }

  private static Query query(String pattern) {
    return query(NUMBER, pattern);
  }

  private static Query query(String column, String pattern) {
    return federation.query(
        Queries.parse(
            "PREFIX : <urn:x:> SELECT %s { %s }".formatted(column, pattern.formatted(BIND)), null));
  }

  @Test
  void textThatHasMovedStaysBookedAndLaterTextStaysSmall() {
    long before = MemoryAccount.PROCESS.heldBytes();
    Slice latest = new Slice();
    List<Integer> arrays = new ArrayList<>();
    long[] booked = {0};
    assertGivesEveryNumber(
        query("?u", ":s1 :k ?k OPTIONAL { ?s :p ?o %s }").on(federation.copy(Coverage.ALL)),
        (terms, id) -> {
          terms.read(id, latest);
          arrays.add(latest.array().length);
          booked[0] = MemoryAccount.PROCESS.heldBytes() - before;
        });
    int largest = Collections.max(arrays);
    assertTrue(arrays.getLast() < largest / 3, arrays.getLast() + " after " + largest);
    assertTrue(booked[0] > largest / 2, booked[0] + " for " + largest);
  }

  private static void assertGivesEveryNumber(Query query) {
    assertGivesEveryNumber(query, (_, _) -> {});
  }

  private static void assertGivesEveryNumber(Query query, ObjIntConsumer<Terms> lastOfBatch) {
    List<Integer> numbers = new ArrayList<>();
    ResultSink streaming =
        new ResultSink() {
          @Override
          public void rows(int[][] columns, int count, Terms terms) {
            lastOfBatch.accept(terms, columns[0][count - 1]);
            for (int row = 0; row < count; row++) {
              String text = terms.term(columns[0][row]).text();
              numbers.add(Integer.valueOf(text.substring(text.lastIndexOf('x') + 1)));
            }
          }

          @Override
          public boolean reset() {
            return numbers.isEmpty();
          }
        };
    var limits = new QueryEngine.Limits(1024, 1024, MEMORY_BYTES, Long.MAX_VALUE, Long.MAX_VALUE);
    QueryEngine engine = new QueryEngine(federation, Endpoints.NONE, limits, scratch);
    QueryBlocks blocks = QueryBlocks.of(query.shape());
    PreparedPlan plan =
        new PreparedPlan(blocks, Optimizer.choose(blocks, query.catalog(), 0, Estimates.CATALOG));
    assertDoesNotThrow(
        () -> federation.run(engine, query, plan, Double.POSITIVE_INFINITY, streaming));
    assertEquals(IntStream.range(0, SUBJECTS).boxed().toList(), numbers.stream().sorted().toList());
  }
}
