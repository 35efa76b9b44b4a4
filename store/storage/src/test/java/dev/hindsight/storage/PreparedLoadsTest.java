package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Quad;
import dev.hindsight.core.ScaledTime;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PreparedLoadsTest {
  @TempDir Path scratch;

  private PastVersions past() {
    return new PastVersions(scratch, System::nanoTime, scratch.toFile()::getUsableSpace);
  }

  @Test
  void aPreparedLoadIsAppliedWithoutLinkingWhateverCameInBetween() {
    try (ShardStore store = ShardStore.open(scratch.resolve("shard"))) {
      store.apply(1, Quads.loading(scratch, Quads.range(0, 2000)));
      ShardChange first = Quads.loading(scratch, Quads.range(1000, 9000));
      ShardChange second = Quads.loading(scratch, Quads.range(8000, 12_000));
      store.prepare(second);
      store.prepare(first);
      assertEquals(2000, Quads.all(store, 1).size());
      store.apply(2, first);
      store.flush();
      store.awaitIdle();
      int[] ids = ids(store, 2);
      assertTrue(Arrays.stream(ids).allMatch(id -> id != ShardView.ANY));
      assertEquals(9000, Quads.all(store, 2).size());

      try (ShardView before = store.view(2)) {
        store.apply(3, second);
        assertEquals(9000, Quads.all(before).size());
      }

      assertEquals(new HashSet<>(Quads.range(0, 12_000)), Quads.all(store, 3));
    }
  }

  @Test
  void aSmallLastLoadIsMergedIntoTheRestOnlyOnceLoadsHaveEnded() throws IOException {
    Path folder = scratch.resolve("shard");
    try (ShardStore store = ShardStore.open(folder)) {
      store.apply(1, Quads.loading(scratch, Quads.range(0, 20_000)));
      store.apply(2, Quads.loading(scratch, Quads.range(20_000, 21_000)));
      store.flush();
      store.awaitIdle();
      assertEquals(2, segmentsIn(folder));

      store.settle();
      store.awaitIdle();

      assertEquals(1, segmentsIn(folder));
      assertEquals(new HashSet<>(Quads.range(0, 21_000)), Quads.all(store, 2));
    }
  }

  @Test
  void patchesLeaveASettledShardAloneUntilTheyComeToAnEighthOfIt() throws IOException {
    Path folder = scratch.resolve("shard");
    try (ShardStore store = ShardStore.open(folder)) {
      store.apply(1, Quads.loading(scratch, Quads.range(0, 40_000)));
      settle(store);
      for (int patch = 0; patch < 3; patch++) {
        store.apply(2 + patch, patch(1000 * patch, 40_000 + 1000 * patch));
        settle(store);
        assertEquals(patch < 2 ? 2 : 1, segmentsIn(folder));
      }
      assertEquals(new HashSet<>(Quads.range(3000, 43_000)), Quads.all(store, 4));
    }
  }

  @Test
  void aPatchIsMergedWhileTheLoadsBeforeItRest() throws IOException {
    Path folder = scratch.resolve("shard");
    try (ShardStore store = ShardStore.open(folder)) {
      store.apply(1, Quads.loading(scratch, Quads.range(0, 70_000)));
      store.apply(2, Quads.loading(scratch, Quads.range(70_000, 140_000)));
      store.apply(3, patch(0, 140_000));
      store.flush();
      store.awaitIdle();

      assertEquals(3, segmentsIn(folder));
      assertEquals(new HashSet<>(Quads.range(1000, 141_000)), Quads.all(store, 3));
    }
  }

  /** Deletes a thousand quads, and adds as many. */
  private ShardChange patch(int firstDeleted, int firstAdded) {
    return ShardChange.NONE.withSegments(
        Quads.loading(scratch, Quads.range(firstDeleted, firstDeleted + 1000)).addedSegments(),
        Quads.loading(scratch, Quads.range(firstAdded, firstAdded + 1000)).addedSegments());
  }

  private static void settle(ShardStore store) {
    store.flush();
    store.awaitIdle();
    store.settle();
    store.awaitIdle();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(60)
  void loadsThatWaitAreLinkedTogetherUnlessOneIsDamaged(boolean damaged) throws Exception {
    Path folder = Files.createDirectory(scratch.resolve("shard"));
    ReadableVersions timeline = new ReadableVersions(0, List.of(), past());
    PreparedLoads loads = new PreparedLoads(folder, timeline);
    ShardChange own = Quads.loading(scratch, Quads.range(0, 100));
    ShardChange other = Quads.loading(scratch, Quads.range(50, 150));
    if (damaged) {
      Files.write(other.addedSegments().getFirst(), new byte[100]);
    }
    FutureTask<PreparedLoads.Load> taken = new FutureTask<>(() -> loads.take(other));
    synchronized (timeline.renumbering) {
      Thread waiter = Thread.ofPlatform().start(taken);
      while (Stream.of(waiter.getStackTrace()).limit(1).noneMatch(PreparedLoadsTest::isPreparing)
          || waiter.getState() != Thread.State.BLOCKED) {
        Thread.onSpinWait();
      }
      timeline.apply(1, own, loads.take(own));
      assertEquals(!damaged, loads.isPrepared(other));
    }
    if (damaged) {
      assertThrows(ExecutionException.class, taken::get);
    } else {
      timeline.apply(2, other, taken.get());
    }
    try (ShardView view = timeline.hold(2).view(2)) {
      assertEquals(new HashSet<>(Quads.range(0, damaged ? 100 : 150)), Quads.all(view));
    }
    assertEquals(
        own.addedSegments().size() + (damaged ? 0 : other.addedSegments().size()),
        segmentsIn(folder));
    timeline.close();
  }

  private static boolean isPreparing(StackTraceElement frame) {
    return frame.getMethodName().equals("prepare");
  }

  private static long segmentsIn(Path folder) throws IOException {
    return Quads.files(folder).stream()
        .filter(file -> file.toString().endsWith(".segment"))
        .count();
  }

  @Test
  void aLoadThatIsAppliedWhileAMergeIsBeingSwappedInIsKept() throws IOException {
    Path folder = Files.createDirectory(scratch.resolve("shard"));
    Path file = Quads.build(scratch, 1 << 26, Quads.range(0, 100)).files().getFirst();
    Segment old = Segment.open(file, false);
    Segment merged = Segment.open(file, false);
    ReadableVersions timeline = new ReadableVersions(1, List.of(old), past());
    ShardChange load = Quads.loading(scratch, Quads.range(50, 150));
    PreparedLoads.Load prepared = new PreparedLoads(folder, timeline).take(load);
    Renumbering swap = Renumbering.replacing(timeline, List.of(old), List.of(merged));
    swap.draft();
    Generation stale = timeline.hold(1);

    timeline.apply(2, load, prepared);

    assertFalse(timeline.swap(stale, stale.restacked(stale.sealed)));
    swap.publish();
    assertSame(merged, timeline.sealed().layers[0]);
    try (ShardView view = timeline.hold(2).view(2)) {
      assertEquals(new HashSet<>(Quads.range(0, 150)), Quads.all(view));
    }
    stale.release();
    timeline.close();
    old.release();
    merged.release();
  }

  @Test
  void loadsWhoseTablesLieOutsideTheHeapAreReadAndMerged() {
    try (ShardStore store = ShardStore.open(scratch.resolve("shard"))) {
      for (int load = 0; load < 3; load++) {
        List<Quad> quads =
            IntStream.range(20_000 * load, 20_000 * load + 80_000)
                .mapToObj(PreparedLoadsTest::withOwnTerm)
                .toList();
        store.apply(
            load + 1,
            ShardChange.NONE.withSegments(List.of(), Quads.build(scratch, 1 << 26, quads).files()));
      }
      try (ShardView unmerged = store.view(3)) {
        store.flush();
        store.awaitIdle();
        Set<Quad> all =
            IntStream.range(0, 120_000)
                .mapToObj(PreparedLoadsTest::withOwnTerm)
                .collect(Collectors.toSet());
        assertEquals(all, Quads.all(unmerged));
        assertEquals(all, Quads.all(store, 3));
      }
    }
  }

  @Test
  @Timeout(120)
  void aLargeMergeWaitsItsTurnWhileWritesGoOnAndTheShardCanClose() throws IOException {
    Path folder = scratch.resolve("shard");
    int half = LargeMerges.LEAST_TERMS / 2;
    int turns = LargeMerges.TURNS.drainPermits();
    try (var _ = ScaledTime.hurry(10);
        ShardStore store = ShardStore.open(folder)) {
      for (int load = 0; load < 2; load++) {
        List<Quad> quads =
            IntStream.range(half * load, half * load + half)
                .mapToObj(PreparedLoadsTest::withOwnTerm)
                .toList();
        store.apply(
            load + 1,
            ShardChange.NONE.withSegments(List.of(), Quads.build(scratch, 1 << 27, quads).files()));
      }
      store.flush();
      while (!LargeMerges.TURNS.hasQueuedThreads()) {
        store.scrub();
      }
      store.apply(3, Quads.inserting(List.of(withOwnTerm(-1))));
      store.flush();
    } finally {
      LargeMerges.TURNS.release(turns);
    }
    assertEquals(4, Quads.files(folder).size(), "three segments and the manifest");

    try (ShardStore store = ShardStore.open(folder)) {
      store.scrub();
      store.awaitIdle();
      assertEquals(2 * half + 1, Quads.all(store, 3).size());
    }
    assertEquals(2, Quads.files(folder).size());
    assertEquals(turns, LargeMerges.TURNS.availablePermits());
  }

  @Test
  @Timeout(60)
  void aLargeLoadWaitsForAMergeWhileTablesTakeTooMuchMemory() throws InterruptedException {
    try (ShardStore store = ShardStore.open(scratch.resolve("shard"));
        Arena arena = Arena.ofConfined()) {
      System.setProperty(SegmentMemory.BUDGET_MIB, "64");
      SegmentMemory.allocateTable(65 << 20, arena);
      LargeMerges.TURNS.acquire();
      assertOnlyALargeLoadWaits(store, 1);
    } finally {
      System.clearProperty(SegmentMemory.BUDGET_MIB);
    }
  }

  @Test
  @Timeout(60)
  void aLargeLoadWaitsWhileItsShardHasManySegmentsToMerge() throws InterruptedException {
    List<Path> files = ownTerms(LargeMerges.LEAST_TERMS, 1 << 19).addedSegments();
    assertTrue(files.size() > Maintenance.MOST_SEGMENTS_UNDER_LOADS);
    try (ShardStore store = ShardStore.open(scratch.resolve("shard"))) {
      int turns = LargeMerges.TURNS.drainPermits();
      store.apply(1, ShardChange.NONE.withSegments(List.of(), files));
      store.flush();
      assertOnlyALargeLoadWaits(store, turns);
    }
  }

  @Test
  void aBulkDeleteIsMergedAtOnceThoughTheLoadBelowItRests() throws IOException {
    Path folder = scratch.resolve("shard");
    List<Path> files = ownTerms(70_000, 1 << 27).addedSegments();
    try (ShardStore store = ShardStore.open(folder)) {
      for (int version = 1; version <= 2; version++) {
        store.apply(version, ShardChange.NONE.withSegments(List.of(), files));
        store.flush();
        store.awaitIdle();
      }
      assertEquals(3, Quads.files(folder).size(), "two segments and the manifest");

      store.apply(3, ShardChange.NONE.withSegments(files, List.of()));
      store.flush();
      store.awaitIdle();
      assertEquals(0, store.diskBytes());
    }
  }

  private ShardChange ownTerms(int count, long builderBytes) {
    List<Quad> quads = IntStream.range(0, count).mapToObj(PreparedLoadsTest::withOwnTerm).toList();
    return ShardChange.NONE.withSegments(
        List.of(), Quads.build(scratch, builderBytes, quads).files());
  }

  /** Until some turns, which the caller holds, are given back. */
  private void assertOnlyALargeLoadWaits(ShardStore store, int turns) throws InterruptedException {
    ShardChange large = ownTerms(200_000, 1 << 27);
    Thread loader = Thread.ofPlatform().start(() -> store.prepare(large));
    try {
      while (loader.isAlive() && loader.getState() != Thread.State.TIMED_WAITING) {
        Thread.onSpinWait();
      }
      store.prepare(Quads.loading(scratch, Quads.range(0, 5)));
      assertFalse(store.isPrepared(large));
    } finally {
      LargeMerges.TURNS.release(turns);
    }
    loader.join();
    assertTrue(store.isPrepared(large));
  }

  private static Quad withOwnTerm(int number) {
    return new Quad(Term.integer(number), Quads.GRAPH, Quads.GRAPH, Quads.GRAPH);
  }

  /** Of subjects that only the second load has. */
  private static int[] ids(ShardStore store, long version) {
    try (ShardView view = store.view(version)) {
      return Quads.range(11_000, 12_000).stream()
          .mapToInt(quad -> Quads.find(view, quad.subject()))
          .toArray();
    }
  }

  @Test
  void aPreparedLoadWhoseFilesAreDeletedLeavesNothing() throws IOException {
    Path folder = scratch.resolve("shard");
    try (ShardStore store = ShardStore.open(folder)) {
      ShardChange load = Quads.loading(scratch, Quads.range(11_000, 12_000));
      store.prepare(load);
      store.apply(1, Quads.inserting(Quads.range(0, 5)));
      Files.delete(load.addedSegments().getFirst());

      store.scrub();
      store.awaitIdle();

      assertTrue(Arrays.stream(ids(store, 1)).allMatch(id -> id == ShardView.ANY));
      assertEquals(new HashSet<>(Quads.range(0, 5)), Quads.all(store, 1));
      assertEquals(List.of(folder.resolve(Manifest.NAME)), Quads.files(folder));
    }
  }
}
