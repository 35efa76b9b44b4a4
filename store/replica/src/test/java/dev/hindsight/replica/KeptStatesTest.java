package dev.hindsight.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Syncs;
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

class KeptStatesTest {
  private static final long GIB = 1 << 30;

  private static final KeptStates.Lent LENT =
      new KeptStates.Lent(3, 3, Duration.ZERO, Map.of("manifest", 0));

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
  void aFullDiskEndsOnlyTheStatesBeforeWritesThatChangedLittle(@TempDir Path folder)
      throws IOException {
    for (String state : List.of("1-1", "2-2", "3-5")) {
      segment(folder.resolve(state), "old", 30 * GIB);
    }
    Files.createFile(folder.resolve("2-2").resolve(Impact.MINOR.mark()));
    AtomicLong nanos = new AtomicLong();
    KeptStates kept = new KeptStates(folder, nanos::get);
    kept.maintain(() -> 30 * GIB);
    assertEquals("1, 2, 3 to 5", kept.describe());
    for (int hour = 0; hour < 3; hour++) {
      nanos.addAndGet(Duration.ofHours(1).toNanos());
      kept.maintain(() -> 0);
    }
    assertEquals("1, 3 to 5", kept.describe());

    kept.dropBefore(5);
    assertEquals("3 to 5", kept.describe());
    assertFalse(kept.wants(new KeptStates.Lent(1, 1, Duration.ZERO, Map.of())));
  }

  @Test
  void aStateLastsSevenDaysOfRunningWhateverTheClockSays(@TempDir Path folder) throws IOException {
    segment(folder.resolve("1-1"), "old", 1);
    Files.setLastModifiedTime(folder.resolve("1-1"), FileTime.fromMillis(0));
    for (String left : List.of("1", "none")) {
      AtomicLong nanos = new AtomicLong();
      KeptStates kept = new KeptStates(folder, nanos::get);
      kept.maintain(() -> 90 * GIB);
      nanos.set(Duration.ofDays(4).toNanos());
      kept.maintain(() -> 90 * GIB);
      assertEquals(left, kept.describe());
    }
    assertEquals(List.of(), Folders.list(folder));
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
          Syncs.under(folder, () -> new KeptStates(folder).keep(store, 1)));
    }
  }

  @Test
  void aPeersDamagedStateIsNotTakenOver(@TempDir Path folder) throws IOException {
    KeptStates kept = new KeptStates(folder);
    byte[] damaged = manifest.clone();
    damaged[8] ^= 4;
    adopt(kept, CompletableFuture.completedFuture(damaged));
    assertEquals("none", kept.describe());
  }

  /** Takes the state of an empty shard from a peer that answers so. */
  private static void adopt(KeptStates kept, CompletableFuture<byte[]> answer) throws IOException {
    kept.adoptWithData(LENT, filesOf(manifest.length, answer));
  }

  @Test
  void aStateThatDoesNotFitDoesNotCountAsTakenOver(@TempDir Path folder) {
    BorrowedFiles huge = filesOf(1L << 60, CompletableFuture.completedFuture(manifest));
    assertThrows(IOException.class, () -> new KeptStates(folder).adopt(LENT, huge));
  }

  private static BorrowedFiles filesOf(long bytes, CompletableFuture<byte[]> answer) {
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
        new Loans.Offer(1, 9, true, new byte[0], List.of(new Loans.Item("manifest", bytes)));
    return new BorrowedFiles(new PeerFiles(lender), "lender", 0, loan);
  }

  private static CompletableFuture<byte[]> failing(ErrorCode code) {
    return CompletableFuture.failedFuture(new HindsightException(code, "no file"));
  }

  @Test
  void aBrokenTransferFailsTheCopySoThatItIsTriedAgain(@TempDir Path folder) throws IOException {
    KeptStates kept = new KeptStates(folder);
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
    KeptStates kept = new KeptStates(folder);
    for (int i = 1; i < KeptStates.MOST_REFUSALS; i++) {
      assertThrows(HindsightException.class, () -> adopt(kept, failing(ErrorCode.NOT_READY)));
    }

    adopt(kept, failing(ErrorCode.NOT_READY));

    assertEquals("none", kept.describe());
  }
}
