package dev.hindsight.query.run;

import static dev.hindsight.query.TestFederation.quad;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.RunStats;
import dev.hindsight.query.TestFederation;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How many rounds a query needs. Store 0 has two shards in one part, and the others one shard. */
class FewRoundsTest {
  private static final String ANCESTORS = "SELECT ?b { <urn:x:n0> <urn:x:up>+ ?b }";

  /** A page that a slow machine cuts short costs a round, so the best of a few runs counts. */
  private static final int RUNS = 20;

  private record Outcome(int rows, long rounds) {}

  @TempDir Path folder;
  private TestFederation stores;

  @BeforeEach
  void open() {
    stores = new TestFederation(folder, 2, 1, 1);
  }

  @AfterEach
  void close() {
    stores.close();
  }

  private static List<Quad> chain(int store, int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> quad(store, "n" + i, "up", "n" + (i + 1)))
        .toList();
  }

  private Outcome run(String text, long roundNanos) {
    QueryEngine engine =
        new QueryEngine(
            stores,
            Endpoints.NONE,
            new QueryEngine.Limits(
                8192, 8192, 1L << 30, 1L << 31, Long.MAX_VALUE, 1L << 29, roundNanos));
    Query query = stores.onTables(stores.query(Queries.parse(text, null)));
    List<RunStats> stats = new ArrayList<>();
    int rows = stores.select(engine, query, stats).size();
    for (int i = 1; i < RUNS; i++) {
      assertEquals(rows, stores.select(engine, query, stats).size());
    }
    return new Outcome(
        rows, stats.stream().mapToLong(it -> it.work().rounds()).min().orElseThrow());
  }

  @Test
  void aPathInOnePartTakesOneRound() {
    stores.insert(0, chain(0, 0, 12));
    assertEquals(new Outcome(12, 1), run(ANCESTORS, 0));
    assertEquals(new Outcome(12, 1), run("SELECT ?a { ?a <urn:x:up>+ <urn:x:n12> }", 0));
  }

  @Test
  void aLongPathIsReadAheadInPieces() {
    stores.insert(0, chain(0, 0, 1000));
    Outcome outcome = run(ANCESTORS, 0);
    assertEquals(1000, outcome.rows);
    assertTrue(outcome.rounds > 1);
  }

  @Test
  void shardsThatEachHaveAPieceOfThePathAnswerLevelByLevel() {
    stores.insert(0, chain(0, 0, 12));
    stores.refuseParts(_ -> ErrorCode.NOT_READY);
    assertEquals(12, run(ANCESTORS, 0).rows);
    assertEquals(0, stores.openCursors());
  }

  @Test
  void aNodeThatAnotherStoreMayHaveIsAskedForThereToo() {
    Quad away = quad(0, "n3", "up", "n4");
    Term foreign = Term.iri("http://other.example/m");
    stores.insert(0, chain(0, 0, 6));
    stores.insert(0, List.of(new Quad(away.subject(), away.predicate(), foreign, away.graph())));
    Quad back = quad(1, "n0", "up", "top");
    stores.insert(1, List.of(new Quad(foreign, back.predicate(), back.object(), back.graph())));
    Outcome outcome = run(ANCESTORS, 0);
    assertEquals(8, outcome.rows);
    assertTrue(outcome.rounds <= 3, outcome.toString());
  }

  @Test
  void aSlowNetworkAsksForMoreInVainToSaveARound() {
    IntStream.range(0, 200).forEach(i -> stores.insert(0, List.of(quad(0, "hub", "has", "s" + i))));
    stores.insert(
        1, IntStream.range(0, 2000).mapToObj(i -> quad(1, "s" + 20 * i, "a", "x" + i)).toList());
    stores.insert(
        2, IntStream.range(0, 9000).mapToObj(i -> quad(2, "s" + i, "b", "y" + i)).toList());
    String text =
        "SELECT * { <urn:x:hub> <urn:x:has> ?s . ?s <urn:x:a> ?x FILTER(STRENDS(STR(?x), '1'))"
            + " OPTIONAL { ?s <urn:x:b> ?y } }";
    assertEquals(new Outcome(1, 3), run(text, 0));
    assertEquals(new Outcome(1, 2), run(text, 2_000_000));
  }
}
