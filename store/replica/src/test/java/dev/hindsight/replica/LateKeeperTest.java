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
import dev.hindsight.replica.salvage.Salvage;
import dev.hindsight.replica.salvage.SavedWrites;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every disk but that of keeper d is put back, so two branches of one history give out the same
 * versions. The log of d has its write only in an image.
 */
class LateKeeperTest {
  private static final Layout LAYOUT =
      Layout.EMPTY
          .with(new LayoutChange.AddStore("left", List.of(List.of("b", "c", "d"))))
          .with(new LayoutChange.AddStore("right", List.of(List.of("b"))))
          .with(new LayoutChange.AddStore("third", List.of(List.of("c"))));
  private static final String[] PUT_BACK = {LEDGER, "b", "c"};

  @TempDir Path folder;
  @TempDir Path copies;

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aSalvageTellsTheFoldersOfBothBranchesApart(int laterWrites) throws IOException {
    try (KeptCluster cluster = new KeptCluster(folder, LAYOUT)) {
      cluster.write(insert(quads(LEFT, 0, 10)));
      cluster.stop(PUT_BACK);
      cluster.copyTo(copies, PUT_BACK);
      cluster.start(PUT_BACK);
      cluster.awaitReady();
      leaveOnlyAnImageOf(0, cluster.write(insert(quads(LEFT, 10, 20))), cluster);
      long lostEra = cluster.catalog().timeline().era();
      cluster.stop("d");
      cluster.stop(PUT_BACK);
      cluster.putBack(copies, PUT_BACK);
      await(() -> Stream.of("b", "c").allMatch(node -> cluster.server(node).ready()));
      for (int i = 0; i < laterWrites; i++) {
        cluster.write(insert(quads(LEFT, 20 + i, 21 + i)));
      }
      cluster.start("d");
      await(() -> cluster.catalog().timeline().era() > lostEra);
      await(() -> cluster.catalog().outages().fenced() != 0);

      Salvage salvage = cluster.salvage("left");
      assertEquals(List.of(), salvage.export().losses());
      salvage.load();
      cluster.awaitReady();
      assertEquals(Set.copyOf(quads(LEFT, 0, 20)), cluster.content("b"));
      List<SavedWrites.Patch> patches = salvage.save(true).patches();
      Path file = patches.getFirst().file();
      assertEquals(List.of(new SavedWrites.Patch(file, laterWrites, 0, false)), patches);
      String rows = Files.readString(file);
      quads(LEFT, 20, 20 + laterWrites)
          .forEach(quad -> assertTrue(rows.contains("A " + quad.subject() + " "), rows));
    }
  }

  static void leaveOnlyAnImageOf(int shard, long version, KeptCluster cluster) throws IOException {
    await(
        () ->
            cluster
                .ledger
                .commits(shard, 0, Long.MAX_VALUE, 0)
                .handle((known, _) -> known != null && known.truncatedThrough() >= version)
                .join());
    cluster.stop(LEDGER, "d");
    cluster.wipe("d/" + ReplicaServer.KEEPER_FOLDER);
    cluster.start(LEDGER, "d");
    cluster.awaitReady();
    cluster.stop("c");
    // It takes effect only once d has the log.
    cluster.amend(new LayoutChange.SetAddress("far", "127.0.0.1:1"));
    cluster.start("c");
  }
}
