package dev.hindsight.replica;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.replica.folder.Commit;
import dev.hindsight.replica.folder.SharedDisk;
import dev.hindsight.replica.history.BackupMarks;
import dev.hindsight.replica.history.ChangeBudget;
import dev.hindsight.replica.history.ChangeLog;
import dev.hindsight.replica.history.HistoryFill;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.WritePart;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class ChangeLogTest {
  private static final long MIB = 1L << 20;
  private static final long GIB = 1L << 30;
  private static final Shard SHARD =
      Layout.EMPTY.with(new LayoutChange.AddStore("left", List.of(List.of("a")))).shard(0);

  private long nanos;
  private final HistoryFill fill = new HistoryFill(() -> nanos);
  private final ChangeBudget.Pool used = new ChangeBudget.Pool(fill);
  private long free = 900 * GIB;
  private final File disk =
      new File("") {
        @Override
        public long getTotalSpace() {
          return 1000 * GIB;
        }

        @Override
        public long getUsableSpace() {
          return free;
        }
      };

  @Test
  void theLargestLogGivesWayUntilAsMuchIsFreeAsAllTake() {
    ChangeBudget small = new ChangeBudget(disk, used, () -> 0);
    ChangeBudget large = new ChangeBudget(disk, used, () -> 0);
    free = 13 * GIB;
    small.allowance(GIB);
    assertEquals(9 * GIB, large.allowance(9 * GIB));
    assertEquals(5 * GIB, small.allowance(GIB));
  }

  @Test
  void aLoadOfMoreThanATenthOfTheDiskStaysWhileThereIsRoom() {
    free = 500 * GIB;
    assertTrue(new ChangeBudget(disk, used).allowance(250 * GIB) >= 250 * GIB);
  }

  @Test
  void aFullDiskTakesNothingOfTheirTenth() {
    free = 0;
    assertEquals(100 * GIB, new ChangeBudget(disk, used).allowance(9 * GIB));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void changesOfMoreThanATenthOutlastAFillingDisk() {
    free = 100 * GIB;
    assertTrue(new ChangeBudget(disk, used).allowance(250 * GIB) >= 250 * GIB);
  }

  @Test
  void readChangesGoFirstThenStatesAndUnreadChangesLast() {
    ChangeBudget read = new ChangeBudget(disk, used);
    ChangeBudget unread = new ChangeBudget(disk, used);
    read.allowance(60 * GIB);
    unread.noteUnread(90 * GIB);
    unread.allowance(90 * GIB);
    free = 0;
    assertEquals(10 * GIB, read.allowance(60 * GIB));
    assertTrue(unread.allowance(90 * GIB) >= 90 * GIB);
    assertFalse(read.statesMustYield(100 * GIB));

    unread.noteUnread(150 * GIB);
    assertEquals(150 * GIB, unread.allowance(150 * GIB));
    assertEquals(ChangeBudget.LEAST_BYTES, read.allowance(10 * GIB));
    assertTrue(read.statesMustYield(100 * GIB));
    assertFalse(read.statesMustYield(50 * GIB));

    unread.noteUnread(250 * GIB);
    assertEquals(200 * GIB, unread.allowance(250 * GIB), "the rest is for writes");
  }

  @Test
  void theAlertsLevelIsPassedBeforeAnythingGoesAndHeldAfterwards() {
    ChangeBudget budget = new ChangeBudget(disk, used);
    budget.allowance(GIB);
    assertEquals(0, fill.percent());
    free = 400 * GIB;
    assertTrue(budget.allowance(250 * GIB) > 250 * GIB);
    assertTrue(fill.percent() > 75);
    free = 100 * GIB;
    assertTrue(budget.allowance(250 * GIB) < 250 * GIB);
    budget.allowance(0);
    assertEquals(100, fill.percent());
    nanos += HistoryFill.HELD.toNanos() + 1;
    budget.statesMustYield(80 * GIB);
    assertEquals(80, fill.percent());
  }

  @Test
  void whatTheSlowestBackupHasNotReadOutlastsAFullDiskAndARestart(@TempDir Path folder)
      throws IOException {
    try (ChangeLog log = open(folder, 15 * MIB)) {
      log.backups.note(new BackupMarks.Mark(1, 5, 0));
      log.backups.note(new BackupMarks.Mark(1, 14, 0));
      log.backups.note(new BackupMarks.Mark(-2, 35, 0));
      fill(log, folder, 0);
    }
    free = 0;
    try (ChangeLog log = open(folder, 15 * MIB)) {
      log.maintain();
      assertEquals(15, log.read(after(14)).reached());
      assertThrows(HindsightException.class, () -> log.read(after(10)));
      log.backups.note(new BackupMarks.Mark(1, 40, 0));
      log.maintain();
      assertThrows(HindsightException.class, () -> log.read(after(14)));
    }
  }

  @Test
  void theMarkOfABackupThatHasStoppedLapses(@TempDir Path folder) throws IOException {
    try (ChangeLog log = open(folder, 0)) {
      log.backups.note(new BackupMarks.Mark(1, 5, 0));
      assertEquals(5, log.backups.savedByAll());
      log.backups.note(new BackupMarks.Mark(1, 6, ChangeLog.LONGEST.toMillis() + 1));
      assertEquals(Long.MAX_VALUE, log.backups.savedByAll());
    }
  }

  @Test
  void aFileThatTwoShardsShareCountsOnce() {
    ChangeBudget left = new ChangeBudget(disk, used);
    try (ChangeBudget right = new ChangeBudget(disk, used)) {
      right.charge(Map.of("parent's", 100L));
      assertEquals(57, left.charge(Map.of("parent's", 100L, "own", 7L)));
      assertEquals(50, right.charge(Map.of("parent's", 100L)));
    }
    assertEquals(107, left.charge(Map.of("parent's", 100L, "own", 7L)));
  }

  @Test
  void onAFullDiskOnlyTheLatestStayAndNoGapIsReadAcross(@TempDir Path folder) throws IOException {
    try (ChangeLog log = open(folder, 0)) {
      fill(log, folder, 38);
      assertEquals(1, log.read(after(0)).reached());
      free = 0;
      log.maintain();
      assertTrue(SharedDisk.exclusiveBytes(Stream.of(log.folder())) < 20 << 20);
      assertEquals(31, log.read(after(30)).reached());
      assertEquals(39, log.read(after(38)).reached());
      for (long version : List.of(0, 20, 37)) {
        assertEquals(
            ErrorCode.VERSION_GONE,
            assertThrows(HindsightException.class, () -> log.read(after(version))).code());
      }
    }
  }

  private ChangeLog open(Path folder, long assuredBytes) throws IOException {
    return new ChangeLog(
        folder, SHARD, 0, new ChangeBudget(disk, used, () -> assuredBytes), Runnable::run);
  }

  /** With 40 versions of 1 MiB each, but for one. */
  private static void fill(ChangeLog log, Path folder, long skipped) throws IOException {
    Random random = new Random(1);
    try (ShardStore store = ShardStore.open(folder.resolve("data-0"))) {
      for (long version = 1; version <= 40; version++) {
        byte[] noise = new byte[1 << 20];
        random.nextBytes(noise);
        Term text = Term.string(Base64.getEncoder().encodeToString(noise));
        ShardChange change =
            ShardChange.of(
                List.of(),
                List.of(),
                List.of(
                    new Quad(LocalCluster.LEFT, LocalCluster.PREDICATE, text, LocalCluster.LEFT)));
        Encoder encoded = new Encoder();
        change.encode(encoded);
        if (version != skipped) {
          log.add(
              new Commit(
                  new Link(version, version - 1, new WriteId(0, 0, version)),
                  new WritePart(encoded.toBytes(), List.of(), List.of())),
              change,
              store);
        }
        log.maintain();
      }
    }
  }

  private static ReplicaRequest.ReadChanges after(long version) {
    return new ReplicaRequest.ReadChanges(0, version, 40, 40, 1);
  }
}
