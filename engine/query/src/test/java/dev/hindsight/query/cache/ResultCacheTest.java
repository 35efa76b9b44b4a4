package dev.hindsight.query.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.Served;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.run.PreparedPlan;
import dev.hindsight.query.run.QueryEngine;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ResultCacheTest {
  private static final String ONE_LOOK_UP = "SELECT * { <urn:x:s> <urn:x:p> ?o }";
  private static final List<String> QUERIES =
      List.of(
          "SELECT * { %s :p0 ?a . ?a :p1 ?b }",
          "SELECT * { ?a :p1 %s ; :p2 ?b OPTIONAL { ?b :p0 ?c } }",
          "SELECT * { %s :p2 ?a FILTER NOT EXISTS { ?a :p3 ?b } }",
          "SELECT * { %s (:p0|:p3)+ ?a }",
          "SELECT (COUNT(*) AS ?n) { %s ?p ?a }",
          "SELECT * { GRAPH ?g { ?a :p3 %s } }");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aCachedAnswerIsAlwaysTheAnswerAtItsSnapshot(int seed, @TempDir Path folder) {
    Random random = new Random(seed);
    try (TestFederation stores = new TestFederation(folder, 1, 2)) {
      ResultCache cache = cache(stores);
      for (int step = 0; step < 4000; step++) {
        if (step % 40 == 0) {
          int store = step < 2000 ? 0 : random.nextInt(2);
          stores.insert(
              store,
              List.of(
                  new Quad(
                      node(random),
                      Term.iri("urn:x:p" + random.nextInt(4)),
                      node(random),
                      stores.catalog().layout().store(store).graph())));
        }
        String text =
            "PREFIX : <urn:x:> "
                + QUERIES.get(random.nextInt(QUERIES.size())).formatted(node(random));
        assertEquals(sorted(stores.select(text)), sorted(ask(stores, cache, text)), text);
      }
      assertTrue(cache.hits() > 1500, "hits: " + cache.hits());
    }
  }

  private static ResultCache cacheWithOneResult(TestFederation stores) {
    ResultCache cache = cache(stores);
    insert(stores, "o");
    ask(stores, cache, ONE_LOOK_UP);
    ask(stores, cache, ONE_LOOK_UP);
    return cache;
  }

  @Test
  void noResultKeepsForgottenPredicatesInMemory(@TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      ResultCache cache = cacheWithOneResult(stores);
      assertTrue(cache.bytes() > 0);

      stores.clear(0);
      stores.forget(0, Term.iri("urn:x:p"));

      assertEquals(0, cache.bytes());
    }
  }

  @Test
  void writesOfOtherPredicatesKeepAResultWhateverTheyAddToTheCatalog(@TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1, 1)) {
      ResultCache cache = cacheWithOneResult(stores);
      Quad other = TestFederation.quad(1, "t", "q", "v");
      List<Runnable> writes =
          List.of(
              () -> stores.insert(1, List.of(other)),
              () ->
                  stores.insert(
                      1,
                      List.of(
                          new Quad(
                              Term.iri("urn:y:t"),
                              other.predicate(),
                              Term.TRUE,
                              Term.iri("urn:new")))),
              () -> stores.insert(1, many(1, "q")),
              () -> stores.clear(1));

      for (int done = 0; done < writes.size(); done++) {
        writes.get(done).run();
        ask(stores, cache, ONE_LOOK_UP);
        assertEquals(done + 1, cache.hits());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aCachedAnswerFollowsWritesThatWidenTheCatalogOrListNoKeys(int seed, @TempDir Path folder) {
    Random random = new Random(seed);
    List<String> queries =
        List.of(
            "SELECT * { :s0 :p0 ?a . ?a :p1 ?b }",
            "SELECT * { ?a :p2 :s1 OPTIONAL { ?a :p3 ?b } }",
            "SELECT * { :s1 ?p ?o }",
            "SELECT * { :s2 :p4* ?o }",
            "SELECT * { GRAPH ?g {} }",
            "SELECT * { GRAPH :g1-1 { ?s :p1 :s1 } }",
            "SELECT (COUNT(*) AS ?n) { ?s :p5 ?o }",
            "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }",
            "SELECT ?p (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o } } GROUP BY ?p");
    try (TestFederation stores = new TestFederation(folder, 1, 2, 1)) {
      ResultCache cache = cache(stores);
      for (int step = 0; step < 80; step++) {
        int store = random.nextInt(3);
        String predicate = "p" + random.nextInt(6);
        Supplier<Term> node =
            () -> Term.iri((random.nextInt(4) == 0 ? "urn:y:s" : "urn:x:s") + random.nextInt(3));
        switch (random.nextInt(12)) {
          case 0 -> stores.clear(store);
          case 1 -> stores.insert(store, many(store, predicate));
          default ->
              stores.insert(
                  store,
                  List.of(
                      new Quad(
                          node.get(),
                          Term.iri("urn:x:" + predicate),
                          node.get(),
                          Term.iri("urn:x:g" + store + "-" + random.nextInt(3)))));
        }
        for (String query : queries) {
          String text = "PREFIX : <urn:x:> " + query;
          assertEquals(sorted(stores.select(text)), sorted(ask(stores, cache, text)), text);
        }
      }
      assertTrue(cache.hits() > 200, "hits: " + cache.hits());
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aLargeWriteOfOtherSubjectsKeepsAResultOfItsPredicate(@TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      ResultCache cache = cacheWithOneResult(stores);

      stores.insert(0, many(0, "p"));
      ask(stores, cache, ONE_LOOK_UP);

      assertEquals(1, cache.hits());
    }
  }

  @Test
  void aResultThatLookedUpTooMuchToListLastsUntilOneOfItsPatternsIsWritten(@TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      ResultCache cache = cache(stores);
      for (String predicate : List.of("p", "q")) {
        stores.insert(
            0,
            IntStream.range(0, 20_000)
                .mapToObj(i -> TestFederation.quad(0, "s" + i, predicate, "o"))
                .toList());
      }
      String text =
          "SELECT (COUNT(*) AS ?n) { ?s <urn:x:p> <urn:x:o> OPTIONAL { ?s <urn:x:q> ?v } }";
      ask(stores, cache, text);
      ask(stores, cache, text);

      stores.insert(0, List.of(TestFederation.quad(0, "s1", "p", "other")));
      ask(stores, cache, text);
      assertEquals(1, cache.hits());

      stores.insert(0, List.of(TestFederation.quad(0, "s1", "q", "other")));
      assertEquals(List.of(List.of(Term.integer(20_001))), ask(stores, cache, text));
      assertEquals(1, cache.hits());
    }
  }

  @Test
  void equalQueriesThatComeDuringARunShareIt(@TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      insert(stores, "o");
      AtomicInteger runs = new AtomicInteger();
      CompletableFuture<Boolean> allCame = new CompletableFuture<>();
      ResultCache cache =
          new ResultCache(
              (_, _) -> {
                if (runs.incrementAndGet() > 1) {
                  Fiber.await(allCame);
                }
              },
              _ -> 0);
      cache.jumped(stores.catalog());
      String text = "SELECT * { <urn:x:s> <urn:x:p> ?o }";
      ask(stores, cache, text);
      ParsedQuery parsed = Queries.parse(text, null);
      Query query =
          new Query(
              parsed.shape(),
              parsed.parameters(),
              parsed.dataset(),
              stores.catalog(),
              Query.ALL_STORES,
              Deadline.afterMillis(60_000),
              false,
              true,
              null);

      List<CompletableFuture<Boolean>> answers =
          IntStream.range(0, 10)
              .mapToObj(
                  _ ->
                      Fiber.start(
                          stores.loops().next(),
                          () -> {
                            cache.run(query, ResultSink.DISCARD);
                            return true;
                          }))
              .toList();
      Fiber.await(Fiber.start(stores.loops().next(), () -> allCame.complete(true)));
      answers.forEach(CompletableFuture::join);

      assertEquals(2, runs.get());
      assertEquals(9, cache.hits());
    }
  }

  /** More quads than a commit lists the keys of. */
  private static List<Quad> many(int store, String predicate) {
    return IntStream.rangeClosed(0, CommitRecordBuilder.MAX_KEYS)
        .mapToObj(i -> TestFederation.quad(store, "s" + i, predicate, "s1"))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT * { ?s <urn:x:p> ?o }", "SELECT (RAND() AS ?x) {}"})
  void aResultThatIsNeverUsedIsSeldomRecorded(String text, @TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      int[] recorded = {0};
      QueryRunner runner = runner(stores);
      ResultCache cache =
          new ResultCache(
              (query, sink) -> {
                recorded[0] += query.footprint() == null ? 0 : 1;
                runner.run(query, sink);
              },
              _ -> 0);
      cache.jumped(stores.catalog());
      stores.listen(cache::changed);
      for (int write = 0; write < 100; write++) {
        insert(stores, "o" + write);
        ask(stores, cache, text);
      }
      assertTrue(recorded[0] <= 12, "recorded: " + recorded[0]);

      for (int run = 0; run < 40; run++) {
        ask(stores, cache, text);
      }
      assertEquals(!text.contains("RAND"), cache.hits() > 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"COPY, 2, false", "COPY, 4, true", "STORES, 2, true"})
  void aQuickResultIsRecordedOftenOnlyIfItsHitsPayForThat(
      Served by, int asksPerWrite, boolean pays, @TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      int[] recorded = {0};
      ResultCache cache =
          new ResultCache(
              (query, sink) -> {
                recorded[0] += query.footprint() == null ? 0 : 1;
                sink.served(by);
              },
              _ -> 0);
      for (int write = 0; write < 100; write++) {
        insert(stores, "o" + write);
        cache.jumped(stores.catalog());
        for (int run = 0; run < asksPerWrite; run++) {
          ask(stores, cache, "SELECT * { ?s <urn:x:p> ?o }");
        }
      }
      assertEquals(pays, recorded[0] > 50, "recorded: " + recorded[0]);
    }
  }

  @Test
  void answersThatDependOnChanceOrTheClockAreNotKept(@TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      ResultCache cache = cache(stores);
      for (int run = 0; run < 5; run++) {
        ask(stores, cache, "SELECT (RAND() AS ?x) {}");
        ask(stores, cache, "SELECT (YEAR(NOW()) AS ?x) {}");
      }
      assertEquals(0, cache.hits());
    }
  }

  @Test
  void aResultDoesNotOutliveALedgerThatCountsVersionsAnew(
      @TempDir Path folder, @TempDir Path other) {
    String text = "SELECT * { <urn:x:s> <urn:x:p> ?o }";
    try (TestFederation before = new TestFederation(folder, 1);
        TestFederation after = new TestFederation(other, 1)) {
      QueryRunner[] runner = {runner(before)};
      ResultCache cache = new ResultCache((query, sink) -> runner[0].run(query, sink), _ -> 0);
      insert(before, "old");
      cache.jumped(before.catalog());
      ask(before, cache, text);
      ask(before, cache, text);

      runner[0] = runner(after);
      cache.jumped(after.catalog());
      after.listen(cache::changed);
      insert(after, "new");

      assertEquals(after.select(text), ask(after, cache, text));
    }
  }

  @Test
  void eachMissIsCountedByItsReason(@TempDir Path folder) {
    try (TestFederation stores = new TestFederation(folder, 1)) {
      ResultCache cache = cache(stores);
      for (int run = 0; run < 6; run++) {
        if (run % 3 == 0) {
          insert(stores, "o" + run);
        }
        ask(stores, cache, "SELECT * { <urn:x:s> <urn:x:p> ?o }");
      }
      assertEquals(3, cache.hits());
      for (String reason : List.of("new", "absent", "written")) {
        assertEquals(
            1L,
            cache.metrics().get("hindsight_result_cache_misses_total{reason=\"" + reason + "\"}"));
      }
    }
  }

  @Test
  void anEntryWeighsAsMuchAsItsKey(@TempDir Path folder) {
    String from =
        IntStream.range(0, 2000)
            .mapToObj("FROM <urn:x:g%d> "::formatted)
            .collect(Collectors.joining());
    try (TestFederation stores = new TestFederation(folder, 1)) {
      ResultCache cache = cache(stores);
      for (int run = 0; run < 3; run++) {
        ask(stores, cache, "SELECT * " + from + "{ ?s ?p ?o }");
      }
      assertEquals(1, cache.hits());
      assertTrue(cache.metrics().get("hindsight_result_cache_bytes").longValue() > 2000 * 40);
    }
  }

  @Test
  void copyingStopsWithinABatchOnceTheResultIsTooLarge(@TempDir Path folder) {
    int[] copied = {0};
    Terms abstracts =
        new Terms() {
          @Override
          public int intern(byte[] array, int offset, int length) {
            throw new UnsupportedOperationException();
          }

          @Override
          public void read(int id, Slice into) {
            copied[0] += into.set(Term.string(id + "x".repeat(10_000))).length();
          }
        };
    int[][] column = {IntStream.rangeClosed(1, 2000).toArray()};
    ResultCache cache = new ResultCache((_, sink) -> sink.rows(column, 2000, abstracts), _ -> 0);
    try (TestFederation stores = new TestFederation(folder, 1)) {
      for (int run = 0; run < 2; run++) {
        ask(stores, cache, "SELECT ?o { [] <urn:x:p> ?o }", ResultSink.DISCARD);
      }
    }
    assertTrue(copied[0] > 0 && copied[0] < 2 << 20, "copied " + copied[0]);
  }

  private static void insert(TestFederation stores, String object) {
    Term graph = stores.catalog().layout().store(0).graph();
    Term value = Term.iri("urn:x:" + object);
    stores.insert(0, List.of(new Quad(Term.iri("urn:x:s"), Term.iri("urn:x:p"), value, graph)));
  }

  private static ResultCache cache(TestFederation stores) {
    ResultCache cache = new ResultCache(runner(stores), _ -> 0);
    cache.jumped(stores.catalog());
    stores.listen(cache::changed);
    return cache;
  }

  private static QueryRunner runner(TestFederation stores) {
    QueryEngine engine = stores.engineWithFilters();
    return (query, sink) -> {
      QueryBlocks blocks = QueryBlocks.of(query.shape());
      stores.run(
          engine,
          query,
          new PreparedPlan(blocks, Optimizer.choose(blocks, query.catalog(), 0, Estimates.CATALOG)),
          Double.POSITIVE_INFINITY,
          sink);
    };
  }

  private static List<List<Term>> ask(TestFederation stores, ResultCache cache, String text) {
    TestFederation.Rows rows = new TestFederation.Rows();
    ask(stores, cache, text, rows);
    return rows.all;
  }

  private static void ask(TestFederation stores, ResultCache cache, String text, ResultSink rows) {
    ParsedQuery parsed = Queries.parse(text, null);
    cache.run(
        new Query(
            parsed.shape(),
            parsed.parameters(),
            parsed.dataset(),
            stores.catalog(),
            Query.ALL_STORES,
            Deadline.afterMillis(60_000),
            false,
            true,
            null),
        rows);
  }

  private static Term node(Random random) {
    return Term.iri("urn:x:n" + random.nextInt(12));
  }

  private static List<String> sorted(List<List<Term>> rows) {
    return rows.stream().map(Object::toString).sorted().toList();
  }
}
