package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.core.Time;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store of four shards, in a part of three and a part of one. */
class PartCallTest {
  private static final String ALL = "SELECT * { ?s <urn:x:p> ?o }";

  @TempDir Path folder;
  private TestFederation stores;
  private QueryEngine engine;

  @BeforeEach
  void open() {
    stores = new TestFederation(folder, 4);
    stores.insert(
        0,
        IntStream.range(0, 2000)
            .mapToObj(i -> TestFederation.quad(0, "s" + i, "p", "o" + i % 700))
            .toList());
    newEngine();
    // The first request builds the tables, which on a slow machine would look like silence.
    stream(ALL);
    newEngine();
  }

  private void newEngine() {
    engine =
        new QueryEngine(
            stores,
            Endpoints.NONE,
            new QueryEngine.Limits(64, 64, 1L << 30, 1L << 31, Long.MAX_VALUE),
            folder);
  }

  @AfterEach
  void close() {
    stores.close();
  }

  @Test
  void onePartIsAskedInPlaceOfItsShards() {
    String text = "SELECT ?s { ?s <urn:x:p> <urn:x:o7> }";
    stores.kill("s0-a");
    stores.kill("s0-b");
    List<RunStats> stats = new ArrayList<>();
    assertEquals(3, stores.select(engine, onTables(text), stats).size());
    assertEquals(2, stats.getFirst().work().requests());
    assertEquals(0L, engine.metrics().get("hindsight_table_fallbacks_total"));
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_READY", "VERSION_GONE", "OVERLOADED", "MEMORY_LIMIT", "INTERNAL"})
  void shardsAnswerWhatHoldersRefuse(ErrorCode refusal) throws InterruptedException {
    stores.refuseParts(_ -> refusal);
    for (String text :
        List.of(
            ALL,
            "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }",
            "SELECT * { ?a <urn:x:p> <urn:x:o1> . ?a ?q ?o . ?b <urn:x:p> ?o }")) {
      assertEquals(counts(stores.select(text)), counts(stream(text)), text);
    }
    assertNotEquals(0L, engine.metrics().get("hindsight_table_fallbacks_total"));
    // The loser of a hedge is closed only once it has answered.
    for (int tries = 0; tries < 500 && stores.openCursors() > 0; tries++) {
      Thread.sleep(10);
    }
    assertEquals(0, stores.openCursors());
  }

  @ParameterizedTest
  @ValueSource(strings = {"s0-t1", "s0-t2"})
  void aSilentHolderIsHedged(String holder) {
    var expected = counts(stores.select(ALL));
    stores.kill("s0-a");
    stores.kill("s0-b");
    stores.pause(holder);
    assertEquals(expected, counts(stream(ALL)));
  }

  @Test
  void aMirrorStandsInForAPausedStoreWithNoLongWait() {
    try (TestFederation mirrored = new TestFederation(folder.resolve("mirrored"), 2, 1)) {
      mirrored.mirror(0, 1);
      Catalog catalog = mirrored.catalog();
      ReplicaSelector.View view = new ReplicaSelector(mirrored).view();
      List<String> holders = List.of("s0-a", "s0-b");
      PartHolders withMirror = view.holdersOfPart(holders, catalog.layout().shardsOf(0));
      PartHolders without = view.holdersOfPart(holders, stores.catalog().layout().shardsOf(0));
      long now = Time.nanos();
      Stream.of(withMirror.nodes()).forEach(node -> node.sent(now));

      assertTrue(withMirror.hasAnyToAsk(now + 1_000_000));
      assertFalse(withMirror.hasAnyToAsk(now + 20_000_000));
      assertTrue(without.hasAnyToAsk(now + 20_000_000));
      assertFalse(without.hasAnyToAsk(now + 500_000_000));
    }
  }

  @Test
  void aSlowStoreIsLeftForItsMirrorWhicheverHoldersAnswered() {
    try (TestFederation mirrored = new TestFederation(folder.resolve("mirrored"), 2, 1)) {
      mirrored.mirror(0, 1);
      Layout layout = mirrored.catalog().layout();
      ReplicaSelector.View view = new ReplicaSelector(mirrored).view();
      PartHolders holders = view.holdersOfPart(List.of("s0-a", "s0-b"), layout.shardsOf(0));
      long now = Time.nanos();
      for (NodeState node : view.replicas(layout, layout.shard(0)).nodes()) {
        node.typical.add(3_000_000, now);
      }

      // On this network all take 3 ms, though the mirror has been asked only once.
      for (int answer = 0; answer < 2000; answer++) {
        holders.answered(3_000_000, now += 10_000_000);
      }
      assertTrue(holders.hasAnyToAsk(now));

      for (int answer = 0; answer < 500; answer++) {
        holders.answered(30_000_000, now += 10_000_000);
      }
      assertFalse(holders.hasAnyToAsk(now));
    }
  }

  @Test
  void aStoreThatSeemsPausedIsPassedOverUntilANodeAnswers() {
    try (TestFederation mirrored = new TestFederation(folder.resolve("mirrored"), 2, 1)) {
      mirrored.mirror(0, 1);
      Layout layout = mirrored.catalog().layout();
      ReplicaSelector.View view = new ReplicaSelector(mirrored).view();
      PartHolders holders = view.holdersOfPart(List.of("s0-a", "s0-b"), layout.shardsOf(0));
      Holders replicas = view.replicas(layout, layout.shard(0));
      long now = Time.nanos();

      holders.suspectStore(now);
      assertFalse(holders.hasAnyToAsk(now));
      assertTrue(layout.shard(0).isMirror(replicas.nodes()[replicas.best(0, now)].name));

      holders.answered(45_000_000, now += 45_000_000);
      assertTrue(holders.hasAnyToAsk(now));

      // After a relapse it is tried again only in half a second.
      holders.suspectStore(now += 20_000_000);
      holders.answered(45_000_000, now += 45_000_000);
      assertFalse(holders.hasAnyToAsk(now));
      assertTrue(holders.hasAnyToAsk(now + 500_000_000));
    }
  }

  @Test
  void aPastVersionIsReadFromTheShardsThatHaveMovedOn() {
    long version = stores.catalog().version();
    stores.insert(
        0,
        IntStream.range(0, 50).mapToObj(i -> TestFederation.quad(0, "n" + i, "p", "o")).toList());
    long served = stores.servedByTables();
    Query now = onTables(ALL);
    Query past = now.replay(now.catalog().skippedTo(version, Map.of()), now.deadline());

    assertEquals(2000, stores.select(engine, past, new ArrayList<>()).size());
    assertEquals(served, stores.servedByTables());
    assertEquals(2050, stores.select(engine, now, new ArrayList<>()).size());
    assertTrue(stores.servedByTables() > served);
  }

  @Test
  void shardsAnswerIfAllHoldersAreSilent() {
    stores.pause("s0-t1");
    stores.pause("s0-t2");
    assertEquals(counts(stores.select(ALL)), counts(stream(ALL)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ALL,
        "SELECT ?o { ?s <urn:x:p> ?o }",
        "SELECT DISTINCT ?o { ?s <urn:x:p> ?o }",
        "SELECT DISTINCT ?o { ?s <urn:x:p> ?o } LIMIT 700",
        "SELECT ?s { ?s <urn:x:p> ?o } ORDER BY ?s LIMIT 900",
        "SELECT * { ?s <urn:x:p> ?o } ORDER BY ?o ?s LIMIT 300",
        "SELECT (1 AS ?one) { ?s <urn:x:p> ?o } LIMIT 900"
      })
  void everyRowComesOnceIfHoldersAreLostMidway(String text) {
    for (int pages : new int[] {2, 5}) {
      var expected = counts(stores.select(text));
      loseHoldersAfter(pages);
      assertEquals(expected, counts(stream(text)));
    }
  }

  @Test
  void everyRowComesOnceIfAReplicaIsLostAfterTheHolders() {
    var expected = counts(stores.select(ALL));
    for (String replica : List.of("s0-a", "s0-b")) {
      loseHoldersAfter(5);
      stores.killAfter(12, replica);
      assertEquals(expected, counts(stream(ALL)));
      stores.revive(replica);
    }
  }

  /** A new engine, whose holders die after so many requests. */
  private void loseHoldersAfter(int requests) {
    newEngine();
    for (String holder : List.of("s0-t1", "s0-t2")) {
      stores.revive(holder);
      stores.killAfter(requests, holder);
    }
  }

  private Query onTables(String text) {
    return stores.onTables(stores.query(Queries.parse(text, null)));
  }

  /** The answer to a client that has been sent each row, so that the query cannot start again. */
  private List<List<Term>> stream(String text) {
    TestFederation.Rows rows = new TestFederation.Rows();
    Query query = onTables(text);
    QueryBlocks blocks = QueryBlocks.of(query.shape());
    stores.run(
        engine,
        query,
        new PreparedPlan(blocks, Optimizer.choose(blocks, query.catalog(), 0, Estimates.CATALOG)),
        Double.POSITIVE_INFINITY,
        new ResultSink() {
          @Override
          public void rows(int[][] columns, int count, Terms terms) {
            rows.rows(columns, count, terms);
          }

          @Override
          public boolean reset() {
            return rows.all.isEmpty();
          }
        });
    return rows.all;
  }

  private static Map<List<Term>, Long> counts(List<List<Term>> rows) {
    return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }
}
