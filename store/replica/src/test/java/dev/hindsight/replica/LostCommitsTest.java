package dev.hindsight.replica;

import static dev.hindsight.replica.KeptCluster.LEDGER;
import static dev.hindsight.replica.LocalCluster.LEFT;
import static dev.hindsight.replica.LocalCluster.await;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Quad;
import dev.hindsight.replica.salvage.Salvage;
import dev.hindsight.replica.salvage.SavedWrites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every disk but that of replica d is put back to before a write, and the cluster starts while d is
 * cut off.
 */
class LostCommitsTest {
  private static final Layout LAYOUT =
      Layout.EMPTY.with(
          new LayoutChange.AddStore("left", List.of(List.of("a"), List.of("b", "c", "d"))));
  private static final String[] PUT_BACK = {LEDGER, "a", "b", "c"};

  @TempDir Path folder;
  @TempDir Path copies;
  private final Set<Quad> written = new HashSet<>();
  private KeptCluster cluster;
  private List<Quad> lost;
  private long lostVersion;
  private int used;

  @BeforeEach
  void loseAWrite() throws IOException {
    cluster = new KeptCluster(folder, LAYOUT);
    written.addAll(write());
    cluster.stop(PUT_BACK);
    cluster.copyTo(copies, PUT_BACK);
    cluster.start(PUT_BACK);
    cluster.awaitReady();
    cluster.stop("c");
    lost = write();
    lostVersion = cluster.catalog().lastCommit(1);
    cluster.content("d");
    // Having seen the lost version, it gets no snapshot from the ledger that follows.
    cluster.ledgerOf.get("d").snapshot().join();
    cluster.networks.isolate("d");
    cluster.stop(LEDGER, "a", "b");
    cluster.putBack(copies, PUT_BACK);
    // One more era, or the promise of d might end the present one.
    cluster.catalog();
    cluster.stop(LEDGER);
    cluster.start(LEDGER);
    cluster.catalog();
    await(() -> Stream.of("a", "b", "c").allMatch(node -> cluster.server(node).ready()));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  /** To the shard that d has. */
  private List<Quad> write() {
    used += 60;
    List<Quad> quads =
        quads(LEFT, used - 60, used).stream()
            .filter(quad -> LAYOUT.shard(1).owns(quad.subject().hash()))
            .toList();
    cluster.write(insert(quads));
    return quads;
  }

  enum Return {
    RUNNING,
    RESTARTED,
    AFTER_THE_LEDGER_HAS_FORGOTTEN
  }

  private void bringBack(Return how) throws IOException {
    if (how != Return.RUNNING) {
      cluster.stop("d");
    }
    cluster.networks.heal();
    if (how == Return.AFTER_THE_LEDGER_HAS_FORGOTTEN) {
      cluster.standInUntilForgotten("d", 1, copies);
    }
    if (how != Return.RUNNING) {
      cluster.start("d");
    }
    await(() -> cluster.catalog().outages().fenced() != 0);
  }

  @Test
  void itFencesItsStoreAndASalvageBringsTheWriteBack() throws IOException {
    bringBack(Return.RESTARTED);
    Salvage salvage = cluster.salvage("left");
    salvage.export();
    salvage.load();

    written.addAll(lost);
    assertEquals(written, cluster.content("b"));
  }

  @ParameterizedTest
  @EnumSource
  void itDoesNotJoinOnceTheVersionsHavePassedItsOwn(Return how) throws IOException {
    while (cluster.catalog().lastCommit(1) <= lostVersion) {
      written.addAll(write());
    }

    bringBack(how);

    assertIsSavedAsAPatch();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOnceItsShardHasBeenSplit(boolean writtenBefore) throws IOException {
    while (writtenBefore && cluster.catalog().lastCommit(1) <= lostVersion) {
      written.addAll(write());
    }
    cluster.ledger.amend(new LayoutChange.SplitShard(1)).join();
    written.addAll(write());
    bringBack(Return.RESTARTED);

    assertIsSavedAsAPatch();
  }

  @Test
  void norIsItsFolderDeletedOnceItsShardHasMoved() throws IOException {
    while (cluster.catalog().lastCommit(1) <= lostVersion) {
      written.addAll(write());
    }
    await(
        () ->
            cluster
                .ledger
                .amend(new LayoutChange.DropNode(1, "d"))
                .handle((_, failure) -> failure == null)
                .join());

    bringBack(Return.RESTARTED);

    assertIsSavedAsAPatch();
  }

  /** Replicas go on with their files until they hear of the fence. */
  @Test
  void itsWritesAreSavedThoughFilesMoveAfterTheExport() throws IOException {
    while (cluster.catalog().lastCommit(1) <= lostVersion) {
      written.addAll(write());
    }
    bringBack(Return.RESTARTED);
    Path aside = folder.resolve("d/aside/shard-1.1");
    await(() -> Files.exists(aside));
    Salvage salvage = cluster.salvage("left");
    salvage.export();
    Files.move(aside, aside.resolveSibling("shard-1.2"));

    assertEquals(lost.size(), salvage.save(false).patches().getFirst().added());
  }

  private void assertIsSavedAsAPatch() throws IOException {
    await(() -> Files.exists(folder.resolve("d/aside/shard-1.1")));
    Salvage salvage = cluster.salvage("left");
    salvage.export();
    List<SavedWrites.Patch> patches = salvage.save(false).patches();
    assertEquals(1, patches.size());
    SavedWrites.Patch patch = patches.getFirst();
    assertEquals(new SavedWrites.Patch(patch.file(), lost.size(), 0, false), patch);
    String rows = Files.readString(patch.file());
    lost.forEach(quad -> assertTrue(rows.contains("A " + quad.subject() + " "), rows));
    salvage.discard();

    cluster.awaitReady();
    assertEquals(written, cluster.content(cluster.catalog().layout().shard(1).nodes().getLast()));
  }
}
