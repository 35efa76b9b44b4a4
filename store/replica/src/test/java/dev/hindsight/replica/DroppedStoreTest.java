package dev.hindsight.replica;

import static dev.hindsight.replica.LocalCluster.await;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.replica.folder.ShardFolders;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DroppedStoreTest {
  @TempDir Path folder;

  private boolean has(String node, int shard) {
    return new ShardFolders(folder.resolve(node)).has(shard);
  }

  /** A gateway then begins the query again, where it would call the store unreachable. */
  @Test
  void aQueryFromBeforeTheDropHearsThatItsVersionIsGone() {
    Layout layout =
        Layout.EMPTY
            .with(new LayoutChange.AddStore("main", List.of(List.of("a"))))
            .with(new LayoutChange.AddStore("other", List.of(List.of("a"))));
    try (KeptCluster cluster = new KeptCluster(folder, layout)) {
      await(() -> has("a", 1));
      Catalog before = cluster.ledger.snapshot().join();
      cluster.amend(new LayoutChange.DropStore("other"));
      await(() -> !has("a", 1));
      assertEquals(ErrorCode.VERSION_GONE, refusal(cluster.server("a"), 1, before));
      // It may only have yet to hear of this one.
      assertEquals(ErrorCode.NOT_READY, refusal(cluster.server("a"), 2, before));
    }
  }

  private static ErrorCode refusal(ReplicaServer server, int shard, Catalog at) {
    var view = server.open(shard, at.timeline().name(), at.version(), 0);
    return HindsightException.of(view.exceptionNow()).code();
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
