package dev.hindsight.replica;

import static dev.hindsight.replica.LocalCluster.LEFT;
import static dev.hindsight.replica.LocalCluster.PREDICATE;
import static dev.hindsight.replica.LocalCluster.RIGHT;
import static dev.hindsight.replica.LocalCluster.VOTERS;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Command;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.LoadInput;
import dev.hindsight.writer.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WritesTest {
  private static final Term OTHER = Term.iri("http://example.org/graph");

  @TempDir Path folder;
  private LocalCluster cluster;

  @BeforeEach
  void start() {
    cluster = new LocalCluster(folder);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private void assertContent(List<Quad> expected) {
    VOTERS.forEach(node -> assertEquals(new HashSet<>(expected), cluster.content(node), node));
  }

  private ErrorCode failureOf(Write write) {
    return assertThrows(HindsightException.class, () -> cluster.write(write)).code();
  }

  private static List<Quad> both(List<Quad> first, List<Quad> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  @Test
  void oneWriteClearsThenDeletesThenInsertsAcrossStores() {
    cluster.write(insert(both(quads(LEFT, 0, 20), quads(RIGHT, 0, 20))));

    cluster.write(
        Write.of(
            List.of(LEFT), quads(RIGHT, 0, 15), both(quads(LEFT, 5, 8), quads(RIGHT, 10, 15))));

    assertContent(both(quads(LEFT, 5, 8), quads(RIGHT, 10, 20)));
  }

  private BulkLoad loadOf(List<Quad> quads) {
    BulkLoad load = cluster.writer.beginLoad(Write.EMPTY).join();
    try (LoadInput loadInput = load.inserter()) {
      quads.forEach(loadInput::add);
    }
    return load;
  }

  @Test
  void aLoadOutwaitsALedgerWithoutALeaderUnderOneId() {
    cluster.ledger.leaderlessOffers.set(3);

    loadOf(quads(RIGHT, 0, 50)).commit().join();

    assertEquals(1, cluster.ledger.chain(2).size());
    assertEquals(
        Collections.nCopies(3, cluster.ledger.chain(2).getFirst().id()), cluster.ledger.turnedAway);
    assertContent(quads(RIGHT, 0, 50));
  }

  @Test
  void aSmallWriteOrALoadNearItsDeadlineIsNotOfferedAgain() {
    cluster.ledger.leaderlessOffers.set(2);
    BulkLoad load = loadOf(quads(RIGHT, 0, 50));

    assertEquals(ErrorCode.WRITE_NOT_APPLIED, failureOf(insert(quads(RIGHT, 0, 1))));
    assertEquals(
        ErrorCode.WRITE_NOT_APPLIED,
        assertThrows(HindsightException.class, () -> Fiber.await(load.commit(Write.EMPTY, 10_000)))
            .code());
    assertEquals(2, cluster.ledger.turnedAway.size());
    assertContent(List.of());
  }

  @Test
  void aGraphKeepsItsFirstHome() {
    cluster.write(Write.of(List.of(OTHER), quads(OTHER, 0, 1), List.of()));
    cluster.write(insert(quads(OTHER, 0, 5)).withNewGraphStore("right"));
    cluster.write(insert(quads(OTHER, 5, 9)));

    assertEquals(1, cluster.ledger.latest().home(OTHER));
    assertEquals(0, cluster.ledger.latest().lastCommit(0));
    assertEquals(ErrorCode.CONFLICT, failureOf(Write.EMPTY.withHomes(Map.of(OTHER, "left"))));
    assertEquals(
        ErrorCode.UNKNOWN_STORE, failureOf(insert(quads(Term.iri("urn:store:lfet"), 0, 1))));
    assertContent(quads(OTHER, 0, 9));
  }

  @Test
  void aRepeatedKeyAppliesOnce() {
    Write write = insert(quads(LEFT, 0, 3)).withIdempotencyKey("key");
    long version = cluster.write(write);
    cluster.write(Write.of(List.of(LEFT), List.of(), List.of()));

    assertEquals(version, cluster.write(write));
    assertContent(List.of());
    cluster.stop("a");
    cluster.stop("b");
    assertEquals(version, cluster.write(write), "with the store down");
  }

  @Test
  void aWriteWhoseReadsChangedConflicts() {
    ReadSet reads = new ReadSet(0, List.of(Region.of(null, PREDICATE, Term.integer(1))));
    cluster.write(insert(quads(RIGHT, 0, 1)));
    cluster.write(insert(quads(RIGHT, 1, 2)).withReads(reads));

    assertEquals(ErrorCode.CONFLICT, failureOf(insert(quads(LEFT, 0, 9)).withReads(reads)));
    assertContent(quads(RIGHT, 0, 2));
  }

  @Test
  void aLoadFromSeveralThreadsReplacesAGraphAtOnce() {
    cluster.write(insert(quads(LEFT, 90_000, 90_010)));
    BulkLoad load = cluster.writer.beginLoad(Write.of(List.of(LEFT), List.of(), List.of())).join();
    IntStream.range(0, 4)
        .parallel()
        .forEach(
            part -> {
              try (LoadInput loadInput = load.inserter()) {
                quads(LEFT, part * 9_000, (part + 1) * 9_000).forEach(loadInput::add);
              }
            });
    assertContent(quads(LEFT, 90_000, 90_010));

    load.commit().join();

    assertContent(quads(LEFT, 0, 36_000));
    assertEquals(36_000, cluster.ledger.latest().counts(0, PREDICATE).triples());
  }

  @Test
  void largeWritesAndHugeLiteralsTravelAsSegments() throws IOException {
    Quad huge = new Quad(OTHER, PREDICATE, Term.string("x".repeat(3 << 20)), RIGHT);
    cluster.write(insert(quads(LEFT, 0, 30_000)));
    cluster.write(Write.of(List.of(), quads(LEFT, 0, 25_000), quads(LEFT, 0, 10)));
    cluster.write(insert(List.of(huge)));

    assertContent(both(both(quads(LEFT, 0, 10), quads(LEFT, 25_000, 30_000)), List.of(huge)));
    for (Path file : cluster.filesOf("a")) {
      assertTrue(!file.toString().endsWith(".log") || Files.size(file) < 100_000, file::toString);
    }
  }

  @Test
  void anAbortedLoadLeavesNothing() {
    BulkLoad load = cluster.writer.beginLoad(Write.EMPTY).join();
    try (LoadInput loadInput = load.inserter()) {
      quads(LEFT, 0, 20_000).forEach(loadInput::add);
    }

    load.abort();

    assertEquals(ErrorCode.CANCELLED, HindsightException.of(load.commit().exceptionNow()).code());
    LocalCluster.await(() -> cluster.folderOf("gateway").toFile().list().length == 0);
    assertContent(List.of());
  }

  @Test
  void aLoadWithoutAMajorityIsNotAppliedAndNamesTheStore() {
    BulkLoad load = cluster.writer.beginLoad(Write.EMPTY).join();
    try (LoadInput loadInput = load.inserter()) {
      quads(RIGHT, 0, 100).forEach(loadInput::add);
    }
    cluster.stop("a");
    cluster.stop("b");

    HindsightException failure =
        assertThrows(HindsightException.class, () -> Fiber.await(load.commit(Write.EMPTY, 100)));

    assertEquals(ErrorCode.WRITE_NOT_APPLIED, failure.code());
    assertTrue(failure.getMessage().contains("store right"), failure.getMessage());
    assertEquals(0, cluster.ledger.latest().version());
  }

  @Test
  void aLoadOutlastsTheFloor() {
    BulkLoad load = cluster.writer.beginLoad(Write.EMPTY).join();
    try (LoadInput loadInput = load.inserter()) {
      quads(LEFT, 0, 100).forEach(loadInput::add);
    }
    cluster.write(insert(quads(RIGHT, 0, 1)));
    IntStream.range(0, 50).forEach(_ -> cluster.ledger.submit(new Command.Tick()));

    load.commit().join();

    assertContent(both(quads(LEFT, 0, 100), quads(RIGHT, 0, 1)));
  }

  /** The names fill the catalog, so the load plans a claim and forgets them. */
  @ParameterizedTest
  @ValueSource(ints = {7, -1})
  void aRivalsGraphUnderALoadsNewPrefixFailsItOnlyIfItIsOneOfItsOwn(int rivals) {
    cluster.raiseLevel();
    IntFunction<Quad> quad =
        i -> new Quad(OTHER, OTHER, OTHER, Term.iri("urn:long:" + i + "x".repeat(4000)));
    BulkLoad load = loadOf(IntStream.range(0, 11_000).mapToObj(quad).toList());
    assertEquals(List.of(), cluster.ledger.latest().homes().claims());
    cluster.write(insert(List.of(quad.apply(rivals))).withNewGraphStore("right"));
    if (rivals < 0) {
      load.commit().join();
    } else {
      assertEquals(
          ErrorCode.CONFLICT,
          assertThrows(HindsightException.class, () -> Fiber.await(load.commit())).code());
    }
    assertEquals(rivals < 0 ? 1 : 0, cluster.ledger.latest().homes().claims().size());
  }
}
