package dev.hindsight.replica;

import static dev.hindsight.replica.KeptCluster.LEDGER;
import static dev.hindsight.replica.LocalCluster.LEFT;
import static dev.hindsight.replica.LocalCluster.PREDICATE;
import static dev.hindsight.replica.LocalCluster.RIGHT;
import static dev.hindsight.replica.LocalCluster.await;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.writer.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that were half applied when the ledger lost its disk. */
class HalfAppliedWritesTest {
  private static final Term GRAPH = Term.iri("http://example.org/graph");

  @TempDir Path folder;
  private KeptCluster cluster;

  @BeforeEach
  void start() {
    cluster =
        new KeptCluster(
            folder,
            Layout.EMPTY
                .with(new LayoutChange.AddStore("left", List.of(List.of("a"))))
                .with(new LayoutChange.AddStore("right", List.of(List.of("b")))));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  /** A write to both stores that only one node applies. */
  private Write halfApply(int size, String by, String without) {
    cluster.deaf.add(without);
    Write both =
        insert(Stream.concat(quads(LEFT, 0, 3).stream(), quads(GRAPH, 0, size).stream()).toList())
            .withNewGraphStore("right")
            .withIdempotencyKey("key");
    cluster.writer.write(both);
    await(() -> cluster.server(by).status().getFirst().appliedVersion() > 0);
    assertEquals(0, cluster.server(without).status().getFirst().appliedVersion());
    return both;
  }

  private void loseLedger(String... nodes) throws IOException {
    cluster.stop(LEDGER);
    cluster.stop(nodes);
    cluster.wipe(LEDGER);
    cluster.deaf.clear();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10_500})
  void itComesBackWholeAndOnlyOnce(int size) throws IOException {
    Write both = halfApply(size, "a", "b");
    long version = cluster.catalog().lastCommit(0);

    loseLedger("a", "b");
    cluster.start(LEDGER, "a", "b");

    assertEquals(Set.copyOf(both.inserts()), cluster.content("a", "b"));
    assertEquals(1, cluster.catalog().home(GRAPH));
    assertEquals(size, cluster.catalog().counts(1, PREDICATE).triples());
    assertEquals(3, cluster.catalog().summary().stores(PREDICATE));
    assertEquals(version, cluster.write(both));
  }

  @Test
  void itOutlivesTheFolderThatAppliedIt() throws IOException {
    Write both = halfApply(3, "a", "b");
    cluster.start("c");
    cluster.amend(new LayoutChange.SplitShard(0));
    for (int shard : List.of(2, 3)) {
      cluster.amend(new LayoutChange.AddFollower(shard, "c"));
      cluster.content("c");
      cluster.amend(new LayoutChange.AddVoter(shard, "c"));
      cluster.amend(new LayoutChange.DropNode(shard, "a"));
    }
    await(() -> cluster.ledger.submit(new Command.Barrier(1)).join() instanceof Outcome.Done);

    loseLedger("a", "b", "c");
    cluster.wipe("a");
    cluster.start(LEDGER, "a", "b", "c");

    assertEquals(Set.copyOf(both.inserts()), cluster.content("b", "c"));
  }

  @Test
  void oneThatOnlyAWaivedStoreAppliedComesBackWhole() throws IOException {
    Write both = halfApply(3, "b", "a");
    await(() -> cluster.ledger.submit(new Command.Barrier(0)).join() instanceof Outcome.Done);
    loseLedger("a", "b");
    cluster.start(LEDGER, "a");
    cluster.force(List.of("right"), List.of());
    assertEquals(Set.copyOf(quads(LEFT, 0, 3)), cluster.content("a"));
    String refusal =
        assertThrows(HindsightException.class, () -> cluster.write(insert(quads(RIGHT, 0, 1))))
            .getMessage();
    assertTrue(refusal.contains("store right"), refusal);

    cluster.start("b");
    cluster.awaitReady();

    assertEquals(Set.copyOf(both.inserts()), cluster.content("a", "b"));
  }

  @Test
  void anEmptyLedgerWaitsForANodeOutsideItsFirstLayout() throws IOException {
    cluster.start("heir");
    for (int shard : List.of(0, 1)) {
      cluster.amend(new LayoutChange.AddFollower(shard, "heir"));
      cluster.content("heir");
      cluster.amend(new LayoutChange.AddVoter(shard, "heir"));
      cluster.amend(new LayoutChange.DropNode(shard, shard == 0 ? "a" : "b"));
    }
    cluster.write(insert(quads(LEFT, 0, 3)));
    loseLedger("a", "b", "heir");
    cluster.wipe("a", "b");

    cluster.start(LEDGER, "a", "b");
    await(() -> cluster.ledgerState().contains("heir"));
    cluster.start("heir");

    assertEquals(Set.copyOf(quads(LEFT, 0, 3)), cluster.content("heir"));
  }
}
