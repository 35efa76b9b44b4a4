package dev.hindsight.replica;

import static dev.hindsight.replica.LocalCluster.LEFT;
import static dev.hindsight.replica.LocalCluster.await;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Quad;
import dev.hindsight.replica.salvage.Salvage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmptiedStoreTest {
  private static final Layout LAYOUT =
      Layout.EMPTY.with(new LayoutChange.AddStore("left", List.of(List.of("a"), List.of("b"))));

  @Test
  void theDefaultStoreIsSalvagedAfterAShardHasLostEveryDisk(@TempDir Path folder)
      throws IOException {
    try (KeptCluster cluster = new KeptCluster(folder, LAYOUT)) {
      long version = cluster.write(insert(quads(LEFT, 0, 60)));
      await(
          () ->
              cluster.ledger.commits(0, 0, Long.MAX_VALUE, 0).join().truncatedThrough() == version);
      Set<Quad> left = new HashSet<>(cluster.content("b"));
      cluster.stop("a");
      assertFalse(cluster.salvage("left").isNeeded());
      cluster.wipe("a");
      cluster.start("a");
      await(() -> !cluster.server("a").status().isEmpty());

      Salvage salvage = cluster.salvage("left");
      assertTrue(salvage.isNeeded());
      assertTrue(salvage.export().losses().toString().contains("no node has the data of left/0"));
      salvage.load();

      cluster.write(insert(quads(LEFT, 60, 90)));
      left.addAll(quads(LEFT, 60, 90));
      assertEquals(left, cluster.content("a", "b"));
    }
  }
}
