package dev.hindsight.query;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.algebra.Shape;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Loops;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries of thousands of patterns, within the stated limits. */
class WideQueriesTest {
  private static String repeated(int count, String form, String separator) {
    return IntStream.range(0, count)
        .mapToObj(i -> form.replace("#", "" + i))
        .collect(Collectors.joining(separator));
  }

  private static Shape shapeOf(String text) {
    return Queries.parse(text, null).shape();
  }

  @Test
  void othersRunWhileOneIsPrepared() {
    Shape wide =
        shapeOf("ASK {" + repeated(2000, "?s <urn:p> ?o# FILTER(?o# != ?none)", " ") + "}");
    var loops = Loops.create("wide", 1);
    try {
      assertTrue(
          Fiber.start(
                  loops.next(),
                  () -> {
                    var other =
                        Fiber.start(
                            loops.next(),
                            () -> {
                              Fiber.pass();
                              return true;
                            });
                    var _ = QueryBlocks.of(wide);
                    return other.isDone();
                  })
              .join());
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  @Test
  void thirtyGroupsOfTwoThousandPatternsAreAccepted() {
    String group = "{" + repeated(2000, "?s <urn:p> <urn:o#>", " . ") + "}";
    assertDoesNotThrow(
        () -> QueryBlocks.of(shapeOf("ASK {" + repeated(30, group, " UNION ") + "}")));
  }

  @Test
  void twoThousandAggregatesAreAccepted() {
    assertDoesNotThrow(
        () -> shapeOf("SELECT " + repeated(2000, "(SUM(?o + #) AS ?n#)", " ") + " { ?s ?p ?o }"));
  }

  /** Each such path multiplies what is known of their namespaces, unless that is bounded. */
  @Test
  void manyPathsBetweenTwoVariablesAreAnswered(@TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      stores.insert(0, List.of(edge(1, 2)));
      String paths = repeated(40, "?a <urn:p>+ ?b", " . ");
      assertEquals(1, stores.select("SELECT * { ?a <urn:p> ?b . " + paths + " }").size());
    }
  }

  @Test
  void aThousandPathsStartFromTheValueThatTheyAreGiven(@TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      stores.insert(0, IntStream.range(0, 50).mapToObj(i -> edge(i, i)).toList());
      String text =
          IntStream.range(0, 1000)
              .mapToObj(i -> "?s <urn:p" + i % 50 + ">* ?s .")
              .collect(Collectors.joining(" ", "SELECT ?s { VALUES ?s {<urn:s1>} ", "}"));
      List<RunStats> stats = new ArrayList<>();

      assertEquals(1, stores.select(new QueryEngine(stores, Endpoints.NONE), text, stats).size());
      assertTrue(stats.getFirst().work().rows() < 100_000, stats.getFirst().work().toString());
    }
  }

  @Test
  void hundredsOfFilteredPatternsProbeACopyAFewTimesForEachRow(@TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      stores.insert(0, IntStream.range(0, 200).mapToObj(i -> edge(i, i + 1)).toList());
      String text = "SELECT ?s {" + repeated(450, "?s <urn:p> ?o# FILTER(?o# != ?s)", " ") + "}";
      Query query = stores.query(Queries.parse(text, null)).on(stores.copy(Coverage.ALL));
      List<RunStats> stats = new ArrayList<>();

      assertEquals(
          200, stores.select(new QueryEngine(stores, Endpoints.NONE), query, stats).size());
      assertTrue(
          stats.getFirst().work().probes() < 5 * 450 * 200, stats.getFirst().work().toString());
    }
  }

  private static Quad edge(int from, int to) {
    return new Quad(
        Term.iri("urn:s" + from), Term.iri("urn:p"), Term.iri("urn:s" + to), Term.iri("urn:g"));
  }

  /** Groups are booked after each batch, and a full one of these can take more than the heap. */
  @Test
  void aThousandAggregatesAreAnsweredInShortBatches(@TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      stores.insert(0, IntStream.range(0, 600).mapToObj(i -> edge(i, 0)).toList());
      String text =
          "SELECT " + repeated(1000, "(SUM(#) AS ?n#)", " ") + " { ?s <urn:p> ?o } GROUP BY ?s";
      Query query = stores.query(Queries.parse(text, null)).on(stores.copy(Coverage.ALL));
      List<Integer> batches = new ArrayList<>();
      ResultSink sink =
          new ResultSink() {
            @Override
            public void rows(int[][] columns, int count, Terms terms) {
              assertEquals(Term.integer(999), terms.term(columns[999][count - 1]));
              batches.add(count);
            }

            @Override
            public boolean reset() {
              return batches.isEmpty();
            }
          };
      QueryBlocks blocks =
          Fiber.start(stores.loops().next(), () -> QueryBlocks.of(query.shape())).join();
      var plan =
          new PreparedPlan(blocks, Optimizer.choose(blocks, query.catalog(), 0, Estimates.CATALOG));
      stores.run(
          new QueryEngine(stores, Endpoints.NONE), query, plan, Double.POSITIVE_INFINITY, sink);
      assertEquals(600, batches.stream().mapToInt(rows -> rows).sum());
      assertTrue(batches.size() > 1, batches.toString());
    }
  }

  @Test
  void planningEndsWithItsRequest(@TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      stores.insert(0, List.of(edge(1, 2)));
      QueryBlocks blocks =
          QueryBlocks.of(shapeOf("ASK {" + repeated(500, "?s <urn:p> ?o#", " . ") + "}"));
      Deadline deadline = Deadline.afterMillis(600_000);
      Supplier<Object> cancelledMidway =
          () -> {
            deadline.cancel();
            return Optimizer.choose(blocks, stores.catalog(), 0, Estimates.CATALOG);
          };
      assertEquals(
          ErrorCode.CANCELLED,
          assertThrows(HindsightException.class, () -> Optimizer.until(deadline, cancelledMidway))
              .code());
    }
  }
}
