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
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The second shard is split and written to. Then every disk but that of its replica z is put back
 * to before the split, so z has folders of shards that the ledger lacks.
 */
class LostShardTest {
  private static final Layout LAYOUT =
      Layout.EMPTY
          .with(new LayoutChange.AddStore("left", List.of(List.of("a"), List.of("x", "y", "z"))))
          .with(new LayoutChange.AddStore("right", List.of(List.of("a"), List.of("x", "y", "z"))));
  private static final String[] ALL_BUT_Z = {LEDGER, "a", "x", "y"};

  @TempDir Path folder;
  @TempDir Path copies;
  private final List<Quad> shared = ofSecondShard(0, 40);
  private final List<Quad> lost = ofSecondShard(40, 100);
  private KeptCluster cluster;

  private static List<Quad> ofSecondShard(int from, int to) {
    return quads(LEFT, from, to).stream()
        .filter(quad -> LAYOUT.shard(1).owns(quad.subject().hash()))
        .toList();
  }

  @BeforeEach
  void loseASplit() throws IOException {
    cluster = new KeptCluster(folder, LAYOUT);
    cluster.write(insert(shared));
    cluster.stop(ALL_BUT_Z);
    cluster.copyTo(copies, ALL_BUT_Z);
    cluster.start(ALL_BUT_Z);
    cluster.awaitReady();
    cluster.amend(new LayoutChange.SplitShard(1));
    cluster.awaitReady();
    cluster.write(insert(lost));
    cluster.content("z");
    long lostEra = cluster.catalog().timeline().era();
    cluster.stop("z");
    cluster.stop(ALL_BUT_Z);
    cluster.putBack(copies, ALL_BUT_Z);
    cluster.passEra(lostEra);
    await(() -> Stream.of("a", "x", "y").allMatch(node -> cluster.server(node).ready()));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private void assertOneSalvageSavesTheWrite(boolean loads) throws IOException {
    Salvage salvage = cluster.salvage("left");
    salvage.export();
    List<SavedWrites.Patch> patches = salvage.save(loads).patches();
    StringBuilder rows = new StringBuilder();
    for (SavedWrites.Patch patch : patches) {
      rows.append(Files.readString(patch.file()));
    }
    lost.forEach(
        quad -> assertTrue(rows.indexOf("A " + quad.subject() + " ") >= 0, rows::toString));
    assertEquals(lost.size(), patches.stream().mapToLong(SavedWrites.Patch::added).sum());
    assertEquals(0, patches.stream().mapToLong(SavedWrites.Patch::deleted).sum());
    if (loads) {
      salvage.load();
    } else {
      salvage.discard();
    }

    cluster.awaitReady();
    assertEquals(Set.copyOf(shared), cluster.content("z"));
    assertEquals(0, cluster.catalog().outages().fenced());
  }

  /**
   * @param split the shard whose halves take the lost ones' ids: none, one that z does not have, or
   *     one of the other store that it has
   */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 3})
  void theyFenceTheirStoreAndTheirWriteIsSaved(int split) throws IOException {
    if (split >= 0) {
      cluster.amend(new LayoutChange.SplitShard(split));
    }
    cluster.start("z");
    await(() -> cluster.catalog().outages().fenced() == 1);
    // A folder makes way for another shard at once. Otherwise the second one awaits the salvage.
    await(
        () ->
            Stream.of("z/aside/shard-4.1", "z/aside/shard-5.1")
                    .filter(path -> Files.exists(folder.resolve(path)))
                    .count()
                >= (split == 3 ? 2 : 1));

    assertOneSalvageSavesTheWrite(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItIsIfTheStoreIsFencedAlready(boolean loads) throws IOException {
    LostCommits.fence(cluster.ledger, LAYOUT.shard(1)).join();
    cluster.start("z");

    assertOneSalvageSavesTheWrite(loads);
  }
}
