package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.KeyHashes;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardStoreTest {
  @TempDir Path scratch;

  private ShardStore open() {
    return ShardStore.open(scratch.resolve("shard"));
  }

  /** Version v holds the quads numbered from v - 50 up to v. */
  private static ShardChange slide(int version) {
    return ShardChange.of(
        List.of(),
        version > 50 ? Quads.range(version - 51, version - 50) : List.of(),
        Quads.range(version - 1, version));
  }

  private static Set<Quad> window(long version) {
    return Set.copyOf(Quads.range((int) Math.max(0, version - 50), (int) version));
  }

  @Test
  void readersSeeWholeVersionsWhileChangesFlushesAndMergesGoOn() {
    try (ShardStore store = open()) {
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () ->
                  IntStream.rangeClosed(1, 40_000)
                      .forEach(version -> store.apply(version, slide(version))));
      do {
        long version = Math.max(0, store.appliedVersion() - ThreadLocalRandom.current().nextInt(3));
        assertEquals(window(version), Quads.all(store, version));
      } while (!writer.isDone());
      writer.join();
      store.flush();
      store.awaitIdle();
      assertTrue(store.diskBytes() < 10_000, "deleted quads and their terms are gone");
    }
  }

  @Test
  void anOldVersionIsRightUntilARestartAndAnOpenViewLasts() {
    Path folder = scratch.resolve("shard");
    PastVersions timeless = new PastVersions(folder, () -> 0, () -> Long.MAX_VALUE);
    try (ShardStore store = ShardStore.open(folder, timeless)) {
      store.apply(1, slide(1));
      store.flush();
      try (ShardView held = store.view(1)) {
        for (int version = 2; version <= 60; version++) {
          store.apply(version, slide(version));
          store.flush();
        }
        store.awaitIdle();
        assertEquals(window(1), Quads.all(held));
      }
      for (int version = 1; version <= 60; version++) {
        assertEquals(window(version), Quads.all(store, version));
      }
    }
    try (ShardStore store = open()) {
      assertEquals(
          ErrorCode.VERSION_GONE,
          assertThrows(HindsightException.class, () -> store.view(59)).code());
    }
  }

  @Test
  void aViewDoesNotFindTermsThatCameLater() {
    try (ShardStore store = open()) {
      store.apply(1, slide(1));
      try (ShardView view = store.view(100)) {
        store.apply(101, slide(2));
        assertEquals(ShardView.ANY, Quads.find(view, Quads.numbered(1).object()));
      }
    }
  }

  @Test
  void smallChangesLeaveTheBigSegmentAloneAndAClearFreesIt() throws IOException {
    try (ShardStore store = open()) {
      store.apply(1, Quads.loading(scratch, Quads.range(0, 30_000)));
      store.flush();
      List<Path> before = Quads.files(scratch.resolve("shard"));
      for (int version = 2; version <= 40; version++) {
        store.apply(version, slide(50 + version));
        store.flush();
      }
      store.awaitIdle();
      List<Path> after = Quads.files(scratch.resolve("shard"));
      assertTrue(after.containsAll(before));
      assertEquals(before.size() + 1, after.size());

      store.apply(41, ShardChange.of(List.of(Quads.GRAPH), List.of(), List.of()));
      store.flush();
      store.awaitIdle();
      assertEquals(0, store.diskBytes());
    }
  }

  @Test
  void anEmptyChangeBecomesDurable() {
    try (ShardStore store = open()) {
      store.apply(7, ShardChange.NONE);
      assertEquals(7, store.flush());
    }
    try (ShardStore store = open()) {
      assertEquals(7, store.appliedVersion());
      assertThrows(IllegalArgumentException.class, () -> store.apply(7, ShardChange.NONE));
    }
  }

  @Test
  void aCheckpointOutlivesMergesAndStartsAPeer() throws IOException {
    try (ShardStore store = open()) {
      store.apply(1, Quads.inserting(Quads.range(0, 100)));
      try (Checkpoint checkpoint = store.checkpoint()) {
        store.apply(2, Quads.inserting(Quads.range(100, 200)));
        store.flush();
        store.awaitIdle();
        Path folder = Files.createDirectory(scratch.resolve("peer"));
        for (Path file : checkpoint.files()) {
          Files.copy(file, folder.resolve(file.getFileName()));
        }
        ShardStore.install(folder, checkpoint.manifest());
        try (ShardStore peer = ShardStore.open(folder)) {
          assertEquals(1, checkpoint.version());
          assertEquals(1, peer.appliedVersion());
          assertEquals(Set.copyOf(Quads.range(0, 100)), Quads.all(peer, 1));
        }
      }
      assertEquals(2, Quads.files(scratch.resolve("shard")).size());
    }
  }

  @Test
  void openingRemovesWhatACrashLeftBehind() throws IOException {
    try (ShardStore store = open()) {
      store.apply(1, slide(1));
      assertEquals(1, store.checkpoint().version());
    }
    Files.writeString(Segment.newPath(scratch.resolve("shard")), "half a segment");
    try (ShardStore store = open()) {
      assertEquals(window(1), Quads.all(store, 1));
      assertEquals(2, Quads.files(scratch.resolve("shard")).size());
    }
  }

  @Test
  void keepingARangeOfSubjectsDropsTheRestForGood() {
    Set<Quad> upper =
        Quads.range(0, 4000).stream()
            .filter(quad -> quad.subject().hash() < 0)
            .collect(Collectors.toSet());
    try (ShardStore store = open()) {
      store.apply(1, Quads.loading(scratch, Quads.range(0, 3900)));
      store.apply(2, Quads.inserting(Quads.range(3900, 4000)));
      store.keepSubjects(1L << 31, 1L << 32);
      assertEquals(upper, Quads.all(store, 2));
    }
    try (ShardStore store = open()) {
      assertEquals(upper, Quads.all(store, 2));
    }
  }

  @Test
  void hugeTermsAndHugeChangesRoundTrip() {
    List<Quad> quads = new ArrayList<>(Quads.range(0, 140_000));
    for (String end : List.of("a", "b")) {
      quads.add(
          new Quad(Quads.GRAPH, Quads.GRAPH, Term.string("x".repeat(17 << 20) + end), Quads.GRAPH));
    }
    try (ShardStore store = open()) {
      store.apply(1, Quads.inserting(quads));
      store.flush();
      store.awaitIdle();
      assertTrue(new HashSet<>(quads).equals(Quads.all(store, 1)));
    }
  }

  @Test
  void keyHashesAreThoseOfTheView() {
    Term predicate = Quads.numbered(0).predicate();
    try (ShardStore store = open()) {
      store.apply(1, Quads.loading(scratch, Quads.range(0, 9000)));
      store.apply(2, ShardChange.of(List.of(), Quads.range(0, 100), Quads.range(8000, 9100)));
      List<Quad> quads =
          Quads.range(100, 9100).stream().filter(it -> it.predicate().equals(predicate)).toList();
      List<Long> subjects = new ArrayList<>();
      List<Long> objects = new ArrayList<>();
      try (ShardView view = store.view(2)) {
        KeyHashes.ofSubjects(view, predicate, subjects::add);
        KeyHashes.ofObjects(view, predicate, objects::add);
      }
      assertEquals(
          quads.stream().map(it -> it.subject().hash()).distinct().sorted().toList(),
          subjects.stream().sorted().toList());
      assertEquals(
          quads.stream().map(it -> it.object().hash()).sorted().toList(),
          objects.stream().sorted().toList());
    }
  }
}
