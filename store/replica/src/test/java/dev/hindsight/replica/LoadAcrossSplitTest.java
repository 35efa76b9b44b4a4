package dev.hindsight.replica;

import static dev.hindsight.replica.LocalCluster.RIGHT;
import static dev.hindsight.replica.LocalCluster.VOTERS;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.Write;
import java.nio.file.Path;
import java.util.HashSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadAcrossSplitTest {
  @Test
  void aLoadsInsertsAndDeletesReachTheHeirsOfAShardThatWasSplitTwice(@TempDir Path folder) {
    try (LocalCluster cluster = new LocalCluster(folder)) {
      cluster.write(insert(quads(RIGHT, 0, 1_000)));
      BulkLoad load = Fiber.await(cluster.writer.beginLoad(Write.EMPTY));
      try (BulkLoad.Feed inserts = load.inserter();
          BulkLoad.Feed deletes = load.deleter()) {
        quads(RIGHT, 0, 500).forEach(deletes::add);
        quads(RIGHT, 1_000, 11_000).forEach(inserts::add);
        cluster.amend(new LayoutChange.SplitShard(2));
        quads(RIGHT, 11_000, 21_000).forEach(inserts::add);
      }
      cluster.amend(new LayoutChange.SplitShard(3));
      Fiber.await(load.commit());
      for (String node : VOTERS) {
        assertEquals(new HashSet<>(quads(RIGHT, 500, 21_000)), cluster.content(node));
      }
    }
  }
}
