package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PreparedLoadsTest {
  @TempDir Path scratch;

  @Test
  void aPreparedLoadIsAppliedWithoutLinkingWhateverCameInBetween() {
    try (ShardStore store = ShardStore.open(scratch.resolve("shard"))) {
      store.apply(1, Quads.loading(scratch, Quads.range(0, 2000)));
      Change first = Quads.loading(scratch, Quads.range(1000, 9000));
      Change second = Quads.loading(scratch, Quads.range(8000, 12_000));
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
      Change load = Quads.loading(scratch, Quads.range(11_000, 12_000));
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
