package dev.hindsight.ledger.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Change;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.SealedFile;
import dev.hindsight.ledger.keeper.StatusRequest;
import dev.hindsight.ledger.leader.LogStateMachine;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Faults after which Ratis would not go on by itself. A ledger that stays stuck hangs the test. */
@Timeout(90)
final class LedgerRecoveryTest {
  private static final String SNAPSHOT = "snapshot\\.\\d+_\\d+";

  @TempDir Path root;

  @Test
  void membersThatCouldNotSaveTheirVotesElectALeaderOnceTheyCan() throws IOException {
    try (TestLedger ledger = new TestLedger(root, 3)) {
      ledger.write(3);
      List<String> followers = ledger.followers();
      String leader = ledger.leader();
      long term = ledger.admin.statuses().getFirst().term();
      List<Path> drafts =
          followers.stream()
              .map(name -> ledger.files(name, "current").getFirst().resolve("raft-meta.tmp"))
              .toList();
      for (Path draft : drafts) {
        Files.createDirectories(draft.resolve("in-the-way"));
      }
      ledger.stop(leader);
      TestLedger.await(() -> ledger.admin.statuses().stream().allMatch(s -> s.term() > term));
      // Time for the second to stand too.
      Fiber.sleepNanos(TimeUnit.SECONDS.toNanos(3));

      for (Path draft : drafts) {
        Folders.delete(draft);
      }

      awaitCommit(ledger);
    }
  }

  @Test
  void emptiedVoteFilesCostNoLogAndBringNoTermBack() throws IOException {
    try (TestLedger ledger = new TestLedger(root, 3)) {
      ledger.write(5);
      long era = ledger.admin.statuses().getFirst().era();
      ledger.names.forEach(ledger::stop);
      for (String name : ledger.names) {
        Files.write(ledger.files(name, "raft-meta").getFirst(), new byte[0]);
      }

      ledger.names.forEach(ledger::start);
      ledger.awaitReady();

      assertEquals(5, ledger.written());
      assertTrue(ledger.admin.statuses().stream().allMatch(status -> status.era() > era));

      // Within an era, the terms go on.
      String follower = ledger.followers().getFirst();
      long term = ledger.server(follower).status().term();
      ledger.stop(follower);
      Files.write(ledger.files(follower, "raft-meta").getFirst(), new byte[0]);
      ledger.start(follower);
      ledger.awaitReady();
      assertTrue(ledger.server(follower).status().term() > term);
      assertEquals(5, ledger.written());
    }
  }

  @Test
  void aFollowerCatchesUpPastDamageInTheLeadersLog() throws IOException {
    try (TestLedger ledger = new TestLedger(root, 3, 1_000)) {
      String away = ledger.followers().getFirst();
      ledger.stop(away);
      List<String> others = ledger.names.stream().filter(name -> !name.equals(away)).toList();
      // Each term begins a file, and only the last few stay in memory.
      for (int term = 0; term < 6; term++) {
        ledger.write(3);
        String leader = ledger.leader();
        ledger.networks.isolate(leader);
        ledger.awaitState(leader, "without a leader");
        ledger.networks.heal();
        awaitCommit(ledger);
      }
      for (String name : others) {
        damage(closedLogs(ledger, name).get(1));
      }

      ledger.start(away);
      ledger.awaitReady();

      assertEquals(
          1, ledger.admin.statuses().stream().map(MemberStatus::version).distinct().count());
    }
  }

  @Test
  void aLaterReleasesSnapshotIsNotSetAside() throws IOException {
    try (TestLedger ledger = new TestLedger(root, 1)) {
      ledger.stop("l0");
      List<Path> snapshots = ledger.files("l0", "snapshot\\.\\d+_\\d+");
      for (Path snapshot : snapshots) {
        new SealedFile("hindsight-ledger", 99).write(snapshot, _ -> {});
      }
      ledger.start("l0");

      CompletableFuture<?> report =
          ledger
              .networks
              .start("asker")
              .call("l0", Service.LEDGER, StatusRequest.LOOK.encode().toBytes(), 60_000);

      assertEquals(
          ErrorCode.TOO_NEW,
          assertThrows(HindsightException.class, () -> Fiber.await(report)).code());
      assertTrue(snapshots.stream().allMatch(Files::exists));
    }
  }

  @Test
  void damageToLogThatASnapshotCoversCostsNothing() throws IOException {
    try (TestLedger ledger = new TestLedger(root, 3, 1_000)) {
      long era = writeInTerms(ledger);
      damage(closedLogs(ledger, "l0").get(1));

      try (MemberFolder folder =
          new MemberFolder(ledger.folder("l0"), MemberFolder.Room.OF_DISK, EarlierFormats.NONE)) {
        assertEquals(9, folder.read().orElseThrow().state().catalog().settings().size());
        LogStateMachine machine = TestLedger.newMachine();
        openAlone(ledger, "mended", folder, era, machine).stop();
        assertEquals(9, machine.catalog().settings().size());
      }
    }
  }

  /** Leaves l0 stopped, with a closed log file for each of several terms. Gives the era. */
  private static long writeInTerms(TestLedger ledger) {
    for (int term = 0; term < 3; term++) {
      ledger.write(3);
      String leader = ledger.leader();
      ledger.stop(leader);
      ledger.start(leader);
      ledger.awaitReady();
    }
    long era = ledger.server("l0").status().era();
    ledger.stop("l0");
    return era;
  }

  private static EraGroup openAlone(
      TestLedger ledger, String name, MemberFolder folder, long era, LogStateMachine machine)
      throws IOException {
    return new EraGroup(
        new Peers(
            new MemberCalls(ledger.networks.start(name), List.of(name)), era, machine.guard()),
        folder,
        new StartGate(0),
        machine,
        new SnapshotInterval(1_000, SnapshotInterval.USUAL.commands()),
        _ -> new CompletableFuture<>());
  }

  @Test
  void aLeaderWritesItsDamagedSnapshotAnewForAFollowerThatNeedsIt() throws IOException {
    try (TestLedger ledger = new TestLedger(root, 3)) {
      // A new term closes the first log file, so that it can be purged.
      String away = ledger.leader();
      ledger.stop(away);
      ledger.wipe(away);
      awaitCommit(ledger);
      String leader = ledger.leader();
      while (!ledger.files(leader, "log_2-.*").isEmpty()) {
        ledger.write(1);
      }
      for (Path snapshot : ledger.files(leader, SNAPSHOT)) {
        damage(snapshot);
      }

      ledger.start(away);
      ledger.awaitReady();

      assertFalse(Files.exists(ledger.folder(away).resolve("damaged")));
    }
  }

  @Test
  void aDamagedDigestDoesNotKeepOldSnapshots() throws IOException {
    try (TestLedger ledger = new TestLedger(root, 1)) {
      ledger.write(TestLedger.ENTRIES_PER_SNAPSHOT + 5);
      Files.write(ledger.files("l0", ".*\\.md5").getFirst(), new byte[] {'?'});

      ledger.write(3 * TestLedger.ENTRIES_PER_SNAPSHOT);

      assertTrue(ledger.files("l0", SNAPSHOT).size() <= RaftSettings.KEPT_SNAPSHOTS + 1);
    }
  }

  /** Each such thread holds 16 MB. */
  @Test
  void aLogThatDoesNotOpenLeavesNoThreadBehind() throws IOException {
    try (TestLedger ledger = new TestLedger(root, 3, 1_000)) {
      long era = writeInTerms(ledger);
      Files.delete(closedLogs(ledger, "l0").get(1));
      for (Path snapshot : ledger.files("l0", SNAPSHOT)) {
        Files.delete(snapshot);
      }

      try (MemberFolder folder =
          new MemberFolder(ledger.folder("l0"), MemberFolder.Room.OF_DISK, EarlierFormats.NONE)) {
        assertThrows(
            IOException.class,
            () -> openAlone(ledger, "gapped", folder, era, TestLedger.newMachine()));
      }

      TestLedger.await(
          () ->
              Thread.getAllStackTraces().keySet().stream()
                  .noneMatch(thread -> thread.getName().startsWith("gapped@")));
    }
  }

  private static List<Path> closedLogs(TestLedger ledger, String member) {
    return ledger.files(member, "log_\\d+-\\d+").stream()
        .sorted(
            Comparator.comparingLong(
                file -> Long.parseLong(file.getFileName().toString().replaceAll(".*-", ""))))
        .toList();
  }

  static void damage(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  static void awaitCommit(TestLedger ledger) {
    Change marker = new Change.Setting("marker", "here");
    TestLedger.await(
        () -> ledger.client.amend(marker).handle((_, failure) -> failure == null).join());
  }
}
