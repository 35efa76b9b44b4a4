package dev.hindsight.ledger.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Members whose disks fill up, and what they leave on them. */
final class LedgerDiskTest {
  private static final String SNAPSHOT = "snapshot\\.\\d+_\\d+";

  @TempDir Path root;

  @Test
  void aMemberWhoseLogFailsAnswersReadersAndStartsAgainOnceItHasRoom() throws IOException {
    try (TestLedger ledger = new TestLedger(root, 3)) {
      String failing = ledger.followers().getFirst();
      String leader = ledger.leader();
      ledger.full.add(failing);
      Path log = ledger.files(failing, "log_.*").getFirst().getParent();
      // A new term begins a new file, which then cannot be made.
      for (int index = 1; index < TestLedger.ENTRIES_PER_SNAPSHOT; index++) {
        Path next = log.resolve("log_inprogress_" + index);
        if (Files.notExists(next)) {
          Files.createSymbolicLink(next, root.resolve("missing/file"));
        }
      }
      ledger.stop(leader);
      ledger.awaitState(failing, "room on its disk");
      assertEquals(0, ledger.read().version());

      ledger.start(leader);
      ledger.full.clear();
      Change marker = new Change.Setting("marker", "set");
      TestLedger.await(
          () -> ledger.client.amend(marker).handle((_, failure) -> failure == null).join());

      TestLedger.await(
          () -> ledger.files(failing, "log_.*").stream().anyMatch(LedgerDiskTest::hasMarker));
      ledger.awaitReady();
    }
  }

  private static boolean hasMarker(Path file) {
    try {
      return Files.readString(file, ISO_8859_1).contains("marker");
    } catch (IOException gone) {
      return false;
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aSnapshotThatDoesNotFitLeavesNothingAndIsNotTriedAgainAtOnce() throws IOException {
    try (TestLedger ledger = new TestLedger(root, 1)) {
      Path snapshots = ledger.files("l0", "sm").getFirst();
      List<Path> seed = ledger.files("l0", SNAPSHOT);
      int traps = 2 * TestLedger.ENTRIES_PER_SNAPSHOT;
      for (int index = 0; index < traps; index++) {
        Files.createSymbolicLink(
            snapshots.resolve("snapshot.2_" + index + ".tmp"), Path.of("/dev/full"));
      }

      ledger.write(TestLedger.ENTRIES_PER_SNAPSHOT + 20);

      assertEquals(seed, ledger.files("l0", SNAPSHOT));
      assertEquals(traps - 1, ledger.files("l0", "snapshot.*tmp").size());
    }
  }

  @Test
  void restartsLeaveNoOldSnapshotsOrTransfers() throws IOException {
    try (TestLedger ledger = new TestLedger(root, 1)) {
      Path transfer =
          ledger.files("l0", "sm").getFirst().resolveSibling("tmp").resolve("snapshot-broken");
      Files.createDirectories(transfer);
      for (int restart = 0; restart < 4; restart++) {
        ledger.write(1);
        ledger.stop("l0");
        ledger.start("l0");
        ledger.awaitReady();
      }

      assertEquals(4, ledger.versionsWritten());
      assertTrue(ledger.files("l0", SNAPSHOT).size() <= 2);
      assertFalse(Files.exists(transfer));
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFolderThatTheDiskWillNotWriteToIsKeptAndUsedOnceItWill() throws IOException {
    try (TestLedger ledger = new TestLedger(root, 3)) {
      ledger.write(5);
      Path lock = ledger.files("l0", "in_use.lock").getFirst();
      ledger.stop("l0");
      Files.deleteIfExists(lock);
      Files.createSymbolicLink(lock, Path.of("/dev/full"));
      long checks = ledger.roomChecks.get();
      ledger.start("l0");
      TestLedger.await(() -> ledger.roomChecks.get() > checks + 4);

      assertFalse(Files.exists(ledger.folder("l0").resolve("damaged")));
      Files.deleteIfExists(lock);
      ledger.awaitReady();
      assertEquals(5, ledger.versionsWritten());
    }
  }

  @Test
  void theLogsFolderIsSyncedBeforeAnEntryInANewFileCounts() throws IOException {

    Path events = root.resolve("syncs.jfr");
    List<Path> logFolders = new ArrayList<>();
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      try (TestLedger ledger = new TestLedger(root, 3)) {
        String leader = ledger.leader();
        ledger.names.stream()
            .filter(name -> !name.equals(leader))
            .forEach(name -> logFolders.add(ledger.files(name, "current").getFirst()));
        // A new term begins a new file.
        ledger.stop(leader);
        ledger.write(1);
        recording.dump(events);
      }
    }
    List<Path> synced =
        RecordingFile.readAllEvents(events).stream()
            .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
            .sorted(Comparator.comparing(RecordedEvent::getStartTime))
            .map(event -> Path.of(event.getString("path")))
            .toList();
    for (Path folder : logFolders) {
      List<Path> logs =
          synced.stream()
              .filter(file -> file.startsWith(folder) && file.toString().contains("log_inprogress"))
              .distinct()
              .toList();
      Path lastButOne = logs.get(logs.size() - 2);
      assertTrue(synced.lastIndexOf(folder) > synced.lastIndexOf(lastButOne), synced::toString);
    }
  }
}
