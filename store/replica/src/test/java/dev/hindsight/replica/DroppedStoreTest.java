package dev.hindsight.replica;

import static dev.hindsight.replica.LocalCluster.await;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DroppedStoreTest {
  @TempDir Path folder;

  private boolean has(String node, int shard) {
    return new ShardFolders(folder.resolve(node)).has(shard);
  }

  @Test
  void itsFoldersGoOnceItsKeepersHoldTheDrop() {
    Layout layout =
        Layout.EMPTY
            .with(new LayoutChange.AddStore("main", List.of(List.of("a"))))
            .with(new LayoutChange.AddStore("down", List.of(List.of("b"), List.of("c"))))
            .with(new LayoutChange.AddStore("up", List.of(List.of("a"), List.of("c"))));
    try (KeptCluster cluster = new KeptCluster(folder, layout)) {
      cluster.stop("b");
      cluster.amend(new LayoutChange.DropStore("down"));
      cluster.amend(new LayoutChange.DropStore("up"));
      await(() -> !has("a", 3) && !has("c", 4));

      assertTrue(has("c", 2));
      assertInstanceOf(
          Outcome.Refused.class, cluster.ledger.submit(new Command.DropBarrier(2)).join());
      cluster.start("b");
      await(() -> !has("b", 1) && !has("c", 2));
    }
  }
}
