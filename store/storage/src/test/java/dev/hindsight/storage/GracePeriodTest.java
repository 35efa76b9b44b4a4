package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A query may come back for its version for a minute, and for longer if it says so. */
class GracePeriodTest {
  private static final int MANY = 2 * PastVersions.MOST_IN_MEMORY;

  @TempDir Path scratch;

  private final AtomicLong nanos = new AtomicLong();
  private final AtomicLong free = new AtomicLong(Long.MAX_VALUE);
  private ShardStore store;

  @BeforeEach
  void open() {
    open(scratch.resolve("shard"));
  }

  private void open(Path folder) {
    store = ShardStore.open(folder, new PastVersions(folder, nanos::get, free::get));
  }

  @AfterEach
  void close() {
    store.close();
  }

  /** Each adds the next ten quads, and the one before goes to disk in time. */
  private void load(int from, int to) {
    for (int version = from; version <= to; version++) {
      nanos.incrementAndGet();
      store.apply(version, Quads.loading(scratch, Quads.range(10 * version - 10, 10 * version)));
      store.flush();
    }
    store.awaitIdle();
  }

  private void pass(long moreNanos) {
    nanos.addAndGet(moreNanos);
    store.flush();
  }

  private void assertHolds(int version) {
    assertEquals(Set.copyOf(Quads.range(0, 10 * version)), Quads.all(store, version));
  }

  private void assertGone(long version) {
    assertEquals(
        ErrorCode.VERSION_GONE,
        assertThrows(HindsightException.class, () -> store.view(version)).code());
  }

  private List<Path> pastFiles() throws IOException {
    return Quads.files(scratch.resolve("shard").resolve(PastFiles.FOLDER));
  }

  private long versionsInMemory(int last) {
    return IntStream.rangeClosed(1, last)
        .filter(
            version -> {
              try (ShardView view = store.viewAtHand(version)) {
                return view != null;
              }
            })
        .count();
  }

  @Test
  void aVersionOutlastsAnyNumberOfLoadsAndFewStayInMemory() {
    load(1, MANY);
    assertNull(store.viewAtHand(1));
    IntStream.rangeClosed(1, MANY).forEach(this::assertHolds);
    assertEquals(PastVersions.MOST_IN_MEMORY + 1, versionsInMemory(MANY));
  }

  @Test
  void everyVersionOfDeltasThatLeftMemoryComesBackAsItWas() {
    Random random = new Random(1);
    List<Set<Quad>> history = new ArrayList<>(List.of(Set.of()));
    for (int version = 1; version <= 6 * MANY; version++) {
      List<Term> cleared =
          switch (random.nextInt(30)) {
            case 0 -> List.of(ShardChange.EVERY_GRAPH);
            case 1, 2, 3 -> List.of(graph(random));
            default -> List.of();
          };
      ShardChange change =
          ShardChange.of(cleared, some(random, 20), some(random, version % 50 == 0 ? 9000 : 20));
      Set<Quad> quads = new HashSet<>(history.getLast());
      quads.removeIf(
          quad -> cleared.contains(quad.graph()) || cleared.contains(ShardChange.EVERY_GRAPH));
      change.deletes().forEach(quads::remove);
      quads.addAll(change.inserts());
      history.add(quads);
      store.apply(version, change);
      if (version % 3 == 0) {
        store.flush();
      }
    }
    store.awaitIdle();
    // Without a collection they would be found in memory, not on disk.
    System.gc();
    List<Integer> versions = new ArrayList<>(IntStream.range(0, history.size()).boxed().toList());
    Collections.shuffle(versions, random);
    versions.forEach(version -> assertEquals(history.get(version), Quads.all(store, version)));
  }

  private static Term graph(Random random) {
    return Term.iri("urn:g" + random.nextInt(3));
  }

  private static List<Quad> some(Random random, int count) {
    return Stream.generate(() -> Quads.numbered(random.nextInt(100)))
        .map(quad -> new Quad(quad.subject(), quad.predicate(), quad.object(), graph(random)))
        .limit(count)
        .toList();
  }

  @Test
  void aVersionOutlastsTwentyFullDeltasOfSmallWrites() {
    int each = ReadableVersions.MAX_DELTA_ENTRIES / 4;
    for (int version = 1; version <= 80; version++) {
      nanos.incrementAndGet();
      store.apply(version, Quads.inserting(Quads.range(each * (version - 1), each * version)));
    }
    store.flush();
    assertNull(store.viewAtHand(2));
    assertEquals(Set.copyOf(Quads.range(0, 2 * each)), Quads.all(store, 2));
  }

  @Test
  void onlyAVersionThatIsAskedForOutlastsItsMinute() throws IOException {
    load(1, MANY);
    for (int round = 0; round < 10; round++) {
      store.keep(7);
      store.keep(MANY - 1);
      pass(PastVersions.GRACE_NANOS / 2);
    }
    assertGone(6);
    assertGone(8);
    assertNull(store.viewAtHand(MANY - 1), "one that nobody reads takes no memory");
    assertHolds(7);
    assertHolds(MANY - 1);
    assertTrue(pastFiles().size() > 0);

    pass(PastVersions.GRACE_NANOS);
    assertGone(7);
    assertEquals(List.of(), pastFiles());
  }

  @Test
  void aDiskThatRunsShortEndsFirstTheVersionsThatNobodyAsksFor() throws IOException {
    load(1, MANY);
    nanos.incrementAndGet();
    store.keep(3);

    free.set(pastBytes());
    pass(1);

    assertTrue(pastBytes() <= free.get() / 4);
    assertGone(4);
    assertHolds(3);
  }

  @Test
  void oldVersionsTakeNothingOfTheDisksReserve() throws IOException {
    store.close();
    File disk =
        new File("disk") {
          @Override
          public long getTotalSpace() {
            return 100L << 30;
          }

          @Override
          public long getUsableSpace() {
            return free.get();
          }
        };
    store = ShardStore.open(scratch.resolve("shard"), List::of, disk);
    free.set(4L << 30);
    load(1, MANY);
    assertHolds(3);

    free.set(3L << 30);
    store.flush();

    assertEquals(List.of(), pastFiles());
    assertGone(3);
    assertHolds(MANY);
  }

  /** They know each other only by their folders, as those of different processes do. */
  @Test
  void theShardsOnOneDiskShareTheQuarter() throws IOException {
    store.close();
    List<Path> folders = List.of(scratch.resolve("a"), scratch.resolve("b"), scratch.resolve("c"));
    List<ShardStore> shards = new ArrayList<>();
    try {
      for (Path folder : folders) {
        store =
            ShardStore.open(folder, new PastVersions(folder, nanos::get, free::get, () -> folders));
        shards.add(store);
        load(1, MANY);
      }
      free.set(pastBytes(folders));
      shards.forEach(ShardStore::flush);

      long left = pastBytes(folders);
      assertTrue(left > 0 && left <= free.get() / 4, left + " of " + free);
    } finally {
      shards.forEach(ShardStore::close);
    }
  }

  private static long pastBytes(List<Path> shards) throws IOException {
    long bytes = 0;
    for (Path shard : shards) {
      for (Path file : Quads.files(shard.resolve(PastFiles.FOLDER))) {
        bytes += Files.size(file);
      }
    }
    return bytes;
  }

  private long pastBytes() throws IOException {
    return pastBytes(List.of(scratch.resolve("shard")));
  }

  @Test
  void aVersionWhoseFilesAreDamagedIsGoneAndTheShardServesOn() throws IOException {
    load(1, MANY);
    for (Path file : pastFiles()) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, bytes);
    }
    assertGone(3);
    assertHolds(MANY);
  }
}
