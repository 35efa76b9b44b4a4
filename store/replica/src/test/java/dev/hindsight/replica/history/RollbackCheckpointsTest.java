package dev.hindsight.replica.history;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Syncs;
import dev.hindsight.replica.folder.BorrowedFiles;
import dev.hindsight.replica.folder.Loans;
import dev.hindsight.replica.folder.PeerFiles;
import dev.hindsight.storage.Checkpoint;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RollbackCheckpointsTest {
  private static final long MIB = 1 << 20;
  private static final long GIB = 1 << 30;

  private static byte[] manifest;

  /** The file is sparse. */
  private static Path segment(Path state, String name, long bytes) throws IOException {
    Path file = Files.createDirectories(state).resolve(name);
    try (RandomAccessFile created = new RandomAccessFile(file.toFile(), "rw")) {
      created.setLength(bytes);
    }
    return file;
  }

  @Test
  void onAFullDiskAllShardsTogetherLeaveAsMuchFreeAsTheyHoldOfTheirOwn(@TempDir Path node)
      throws IOException {
    Path live = segment(node.resolve("data"), "live", 40 * MIB);
    Files.createLink(Files.createDirectories(node.resolve("a/7-7")).resolve("live"), live);
    segment(node.resolve("b/1-1"), "old", 6 * MIB);
    segment(node.resolve("c/2-2"), "older", 5 * MIB);
    Path shared = segment(node.resolve("c/3-3"), "old", 3 * MIB);
    Files.createLink(Files.createDirectories(node.resolve("c/4-4")).resolve("old"), shared);

    assertEquals("1", keptAt(node.resolve("b"), 15));
    assertEquals("2, 3, 4", keptAt(node.resolve("c"), 15));
    assertEquals("7", keptAt(node.resolve("a"), 10));
    assertEquals("3, 4", keptAt(node.resolve("c"), 10));
    assertEquals("7", keptAt(node.resolve("a"), 0));
    assertEquals("none", keptAt(node.resolve("c"), 2));
  }

  /** Whoever has taken the room may be a node in an unrelated folder, with old versions. */
  @ParameterizedTest
  @CsvSource({
    "17, 3600, 1",
    "12, 170, 1",
    "12, 190, none",
    "4, 8, 1",
    "4, 12, none",
    "2, 8, 1",
    "2, 12, none"
  })
  void roomThatOthersTakeEndsAStateOnlyOnceAllMustHaveYielded(
      long freeGib, int seconds, String left, @TempDir Path nodes) throws IOException {
    Path folder = nodes.resolve("one/replica/shard-0/kept");
    segment(folder.resolve("1-1"), "old", 30 * GIB);
    assertEquals(left, keptAfter(seconds, folder, freeGib * GIB));
  }

  @ParameterizedTest
  @CsvSource({
    "one/replica/shard-0/data-0, 50, 60, 1",
    "one/replica/shard-0/data-0, 50, 240, none",
    "one/replica/shard-0/data-0, 60, 2, none",
    "other/replica/shard-1/data-0, 60, 2, none",
    "one/replica/shard-0/data-0/past, 60, 240, 1",
    "other/replica/shard-3/data-2/past, 60, 240, 1",
    "one/replica/shard-1/loads/finished, 60, 240, 1",
    "other/replica/shard-1/loads/finished, 60, 240, 1",
    "one/replica/shard-1/loads/running, 60, 240, none",
    "one/replica/shard-1/loads/running, 65, 12, none"
  })
  void aStateGivesWayToTheShardsDataAndToNothingThatPasses(
      String taker, long gib, int seconds, String left, @TempDir Path nodes) throws IOException {
    Path folder = nodes.resolve("one/replica/shard-0/kept");
    segment(folder.resolve("1-1"), "old", 30 * GIB);
    segment(nodes.resolve(taker), "0", gib * GIB);
    if (taker.endsWith("finished")) {
      Files.createFile(nodes.resolve(taker).resolve("applied"));
    }
    assertEquals(left, keptAfter(seconds, folder, (70 - gib) * GIB));
  }

  @Test
  void aStateLastsSevenDaysOfRunningWhateverTheClockSays(@TempDir Path folder) throws IOException {
    segment(folder.resolve("1-1"), "old", 1);
    Files.setLastModifiedTime(folder.resolve("1-1"), FileTime.fromMillis(0));
    for (String left : List.of("1", "none")) {
      AtomicLong nanos = new AtomicLong();
      RollbackCheckpoints kept = new RollbackCheckpoints(folder, nanos::get);
      kept.maintain(() -> 90 * GIB, 100 * GIB);
      nanos.set(Duration.ofDays(4).toNanos());
      kept.maintain(() -> 90 * GIB, 100 * GIB);
      assertEquals(left, kept.describe());
    }
    assertEquals(List.of(), Folders.list(folder));
  }

  @Test
  void aStateOutlastsANearlyFullDisk(@TempDir Path folder) throws IOException {
    segment(folder.resolve("1-1"), "old", 1);
    assertEquals("1", keptAt(folder, 4));
  }

  @Test
  void statesThatTakeATenthOfTheDiskOutlastItsBeingFull(@TempDir Path nodes) throws IOException {
    Path folder = nodes.resolve("one/replica/shard-0/kept");
    segment(folder.resolve("1-1"), "older", 9 * GIB);
    segment(folder.resolve("2-2"), "old", 9 * GIB);
    assertEquals("2", keptAfter(600, folder, 0));
    Files.createDirectories(nodes.resolve("other/replica/shard-1"));
    assertEquals("none", keptAfter(600, folder, 0), "two nodes share that tenth");
  }

  @Test
  void theOldestStatesGiveWayToUnreadChanges(@TempDir Path nodes) throws IOException {
    Path folder = nodes.resolve("one/replica/shard-0/kept");
    segment(folder.resolve("1-1"), "older", 4 * GIB);
    segment(folder.resolve("2-2"), "old", 4 * GIB);
    RollbackCheckpoints kept = new RollbackCheckpoints(folder);
    kept.maintain(() -> 20 * GIB, 100 * GIB);
    kept.shedWhile(bytes -> bytes > 5 * GIB);
    assertEquals("2", kept.describe());
    Folders.delete(folder);
  }

  @BeforeAll
  static void makeManifest(@TempDir Path data) {
    try (ShardStore store = ShardStore.open(data);
        Checkpoint checkpoint = store.checkpoint()) {
      manifest = checkpoint.manifest();
    }
  }

  @Test
  void aStateIsDurableBeforeItsWriteIsApplied(@TempDir Path shard) throws IOException {
    Path folder = shard.resolve("kept");
    try (ShardStore store = ShardStore.open(shard.resolve("data"))) {
      assertEquals(
          List.of("draft/manifest", "draft/unsure", "draft", ""),
          Syncs.under(folder, () -> new RollbackCheckpoints(folder).keep(store, 1)));
    }
  }

  @Test
  void aPeersDamagedStateIsNotTakenOver(@TempDir Path folder) throws IOException {
    RollbackCheckpoints kept = new RollbackCheckpoints(folder);
    byte[] damaged = manifest.clone();
    damaged[8] ^= 4;
    adopt(kept, CompletableFuture.completedFuture(damaged));
    assertEquals("none", kept.describe());
  }

  /** Takes the state of an empty shard from a peer that answers so. */
  private static void adopt(RollbackCheckpoints kept, CompletableFuture<byte[]> answer)
      throws IOException {
    Network lender =
        new Network() {
          @Override
          public String self() {
            return "heir";
          }

          @Override
          public CompletableFuture<byte[]> call(
              String node, Service service, byte[] request, long timeoutMillis) {
            return answer;
          }
        };
    Loans.Offer loan =
        new Loans.Offer(
            1, 9, true, new byte[0], List.of(new Loans.Item("manifest", manifest.length)));
    kept.adoptWithData(
        new RollbackCheckpoints.Lent(3, 3, Duration.ZERO, Map.of("manifest", 0)),
        new BorrowedFiles(new PeerFiles(lender), "lender", 0, loan));
  }

  private static CompletableFuture<byte[]> failing(ErrorCode code) {
    return CompletableFuture.failedFuture(new HindsightException(code, "no file"));
  }

  @Test
  void aBrokenTransferFailsTheCopySoThatItIsTriedAgain(@TempDir Path folder) throws IOException {
    RollbackCheckpoints kept = new RollbackCheckpoints(folder);
    for (int i = 0; i < 100; i++) {
      assertThrows(
          HindsightException.class, () -> adopt(kept, failing(ErrorCode.NODE_UNREACHABLE)));
    }
    assertThrows(HindsightException.class, () -> adopt(kept, failing(ErrorCode.NOT_READY)));

    adopt(kept, CompletableFuture.completedFuture(manifest));

    assertEquals("3", kept.describe());
  }

  @Test
  void aStateThatItsLenderCanNeverReadDoesNotKeepAReplicaOut(@TempDir Path folder)
      throws IOException {
    RollbackCheckpoints kept = new RollbackCheckpoints(folder);
    for (int i = 1; i < RollbackCheckpoints.MOST_REFUSALS; i++) {
      assertThrows(HindsightException.class, () -> adopt(kept, failing(ErrorCode.NOT_READY)));
    }

    adopt(kept, failing(ErrorCode.NOT_READY));

    assertEquals("none", kept.describe());
  }

  /** As for states that are past what they are assured of. */
  private static String keptAt(Path folder, long freeMib) throws IOException {
    return keptAfter(20, folder, freeMib * MIB, false);
  }

  private static String keptAfter(int seconds, Path folder, long freeBytes) throws IOException {
    return keptAfter(seconds, folder, freeBytes, true);
  }

  private static String keptAfter(int seconds, Path folder, long freeBytes, boolean assured)
      throws IOException {
    AtomicLong nanos = new AtomicLong();
    RollbackCheckpoints kept = new RollbackCheckpoints(folder, nanos::get);
    for (int second = 0; second < seconds; second += 2) {
      nanos.addAndGet(Duration.ofSeconds(2).toNanos());
      if (assured) {
        kept.maintain(() -> freeBytes, 100 * GIB);
      } else {
        kept.maintain(() -> freeBytes, 100 * GIB, () -> 0);
      }
    }
    return kept.describe();
  }
}
