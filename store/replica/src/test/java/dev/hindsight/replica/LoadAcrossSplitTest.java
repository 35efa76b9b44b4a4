package dev.hindsight.replica;

import static dev.hindsight.replica.LocalCluster.LEFT;
import static dev.hindsight.replica.LocalCluster.RIGHT;
import static dev.hindsight.replica.LocalCluster.VOTERS;
import static dev.hindsight.replica.LocalCluster.await;
import static dev.hindsight.replica.LocalCluster.insert;
import static dev.hindsight.replica.LocalCluster.quads;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Clock;
import dev.hindsight.core.Folders;
import dev.hindsight.core.Quad;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Term;
import dev.hindsight.replica.folder.ShardFolders;
import dev.hindsight.replica.folder.SharedDisk;
import dev.hindsight.replica.folder.StagedSegments;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LoopClock;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.Committer;
import dev.hindsight.writer.CopyHolders;
import dev.hindsight.writer.LoadInput;
import dev.hindsight.writer.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadAcrossSplitTest {
  @Test
  void aLoadsInsertsAndDeletesReachTheHeirsOfAShardThatWasSplitTwice(@TempDir Path folder) {
    try (LocalCluster cluster = new LocalCluster(folder)) {
      cluster.write(insert(quads(RIGHT, 0, 1_000)));
      BulkLoad load = Fiber.await(cluster.writer.beginLoad(Write.EMPTY));
      try (LoadInput inserts = load.inserter();
          LoadInput deletes = load.deleter()) {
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

  /** Otherwise the old shard stays for it, and takes the room that it waits for. */
  @Test
  void aLoadThatIsHeldTakesItsFilesOutOfASplitShard(@TempDir Path folder) {
    try (LocalCluster cluster = new LocalCluster(folder)) {
      cluster.amend(new LayoutChange.AddFollower(0, "d"));
      cluster.start("d");
      Fiber.await(
          cluster.ledger.amend(
              new ShardingSettings(cluster.ledger.latest()).holding(List.of("d"))));
      BulkLoad load = Fiber.await(cluster.writer.beginLoad(Write.EMPTY));
      List<Quad> all =
          Stream.of(LEFT, RIGHT).flatMap(graph -> quads(graph, 0, 300).stream()).toList();
      try (LoadInput inserts = load.inserter()) {
        all.forEach(inserts::add);
      }
      CompletableFuture<Long> commit = load.commit();
      await(() -> hasUploads(cluster, 2));
      // The sender of that file looks for a split once more.
      Fiber.sleepNanos(500_000_000);
      cluster.amend(new LayoutChange.SplitShard(2));
      await(
          () -> {
            Fiber.await(
                cluster.ledger.amend(
                    new ShardingSettings(cluster.ledger.latest()).holding(List.of("d"))));
            return hasUploads(cluster, 3) && hasUploads(cluster, 4);
          });
      assertFalse(commit.isDone());
      Fiber.await(
          cluster.ledger.amend(new ShardingSettings(cluster.ledger.latest()).holding(List.of())));
      Fiber.await(commit);
      assertEquals(new HashSet<>(all), cluster.content("a"));
    }
  }

  @Test
  void aSmallLoadDoesNotWaitThroughOneHoldAfterAnother(@TempDir Path folder) {
    try (LocalCluster cluster = new LocalCluster(folder)) {
      Runnable hold =
          () ->
              Fiber.await(
                  cluster.ledger.amend(
                      new ShardingSettings(cluster.ledger.latest()).holding(List.of("a"))));
      hold.run();
      BulkLoad load = Fiber.await(cluster.writer.beginLoad(Write.EMPTY));
      try (LoadInput inserts = load.inserter()) {
        quads(RIGHT, 0, 300).forEach(inserts::add);
      }
      CompletableFuture<Long> commit = load.commit();
      try (var _ = ScaledTime.hurry(40)) {
        await(
            () -> {
              hold.run();
              return commit.isDone();
            });
      }
      Fiber.await(commit);
      assertEquals(new HashSet<>(quads(RIGHT, 0, 300)), cluster.content("a"));
    }
  }

  private static boolean hasUploads(LocalCluster cluster, int shard) {
    Path own = new ShardFolders(cluster.folderOf("a")).of(shard).path();
    return SharedDisk.children(own.resolve(StagedSegments.FOLDER)).findAny().isPresent();
  }

  @Test
  void aSmallWriteThatIsOutOfPatienceGetsATryAfterEachSplit(@TempDir Path folder) {
    try (LocalCluster cluster = new LocalCluster(folder)) {
      Queue<Runnable> splits = new ArrayDeque<>();
      for (int shard : List.of(2, 3, 5)) {
        splits.add(() -> cluster.amend(new LayoutChange.SplitShard(shard)));
      }
      Shard last =
          cluster
              .ledger
              .latest()
              .layout()
              .with(new LayoutChange.SplitShard(2))
              .with(new LayoutChange.SplitShard(3))
              .shard(5);
      List<Quad> own =
          quads(RIGHT, 0, 300).stream().filter(quad -> last.owns(quad.subject().hash())).toList();
      Fiber.await(upsetInEachRound(cluster, splits, 4_000).commit(insert(own)));
      assertEquals(0, splits.size());
      assertEquals(new HashSet<>(own), cluster.content("a"));
    }
  }

  @Test
  void soDoesOneWhoseStoreIsEmptiedAgainAndAgain(@TempDir Path folder) {
    try (LocalCluster cluster = new LocalCluster(folder)) {
      Term graph = Term.iri("urn:g");
      Write rival = insert(quads(graph, 0, 1)).withNewGraphStore("right");
      cluster.write(rival);
      Queue<Runnable> rivals = new ArrayDeque<>();
      for (int round = 0; round < 3; round++) {
        rivals.add(() -> cluster.write(rival.emptying(2)));
      }

      Fiber.await(upsetInEachRound(cluster, rivals, 1_600).commit(insert(quads(graph, 1, 2))));

      assertEquals(0, rivals.size());
      assertEquals(new HashSet<>(quads(graph, 0, 2)), cluster.content("a"));
    }
  }

  private static Committer upsetInEachRound(
      LocalCluster cluster, Queue<Runnable> upsets, long millisEach) {
    AtomicLong lostMillis = new AtomicLong();
    Clock timers =
        new Clock() {
          @Override
          public long nanos() {
            return LoopClock.CALLERS.nanos() + 1_000_000 * lostMillis.get();
          }

          @Override
          public Runnable after(long nanos, Runnable task) {
            return LoopClock.CALLERS.after(nanos, task);
          }
        };
    // Each round asks this once, after it has read the layout.
    CopyHolders upsetting =
        new CopyHolders() {
          @Override
          public boolean mayCopy(Store store) {
            if (!upsets.isEmpty()) {
              upsets.remove().run();
              lostMillis.addAndGet(millisEach);
            }
            return true;
          }
        };
    return new Committer(cluster.networks.start("other"), cluster.ledger, upsetting, timers, 1);
  }

  @Test
  void aNodeThatBothHalvesHaveLeftDoesNotFetchTheirParentAgain(@TempDir Path folder)
      throws IOException {
    try (LocalCluster cluster = new LocalCluster(folder)) {
      cluster.write(insert(quads(RIGHT, 0, 300)));
      cluster.stop("a");
      cluster.amend(new LayoutChange.SplitShard(2));
      cluster.amend(new LayoutChange.DropNode(3, "a"));
      cluster.amend(new LayoutChange.DropNode(4, "a"));
      Path parent = new ShardFolders(cluster.folderOf("a")).of(2).path();
      Folders.delete(parent);
      cluster.start("a");
      cluster.write(insert(quads(LEFT, 0, 300)));
      assertEquals(new HashSet<>(quads(LEFT, 0, 300)), cluster.content("a"));
      assertFalse(Files.exists(parent));
    }
  }
}
