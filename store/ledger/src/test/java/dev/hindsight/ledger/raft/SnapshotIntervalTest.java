package dev.hindsight.ledger.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SnapshotIntervalTest {
  private static final int COMMANDS = 60;

  private static long lastSnapshot(TestLedger ledger, String member) {
    return ledger.files(member, "snapshot\\.\\d+_\\d+").stream()
        .mapToLong(file -> RaftFiles.endOf(file).getIndex())
        .max()
        .orElse(0);
  }

  @Test
  void commandsBringASnapshotHoweverFewTheEntries(@TempDir Path root) {
    try (TestLedger ledger = new TestLedger(root, 3, new SnapshotInterval(1_000_000, COMMANDS))) {
      for (int round = 0; round < 2; round++) {
        long before =
            ledger.names.stream().mapToLong(name -> lastSnapshot(ledger, name)).max().orElseThrow();
        ledger.write(2 * COMMANDS);
        TestLedger.await(
            () -> ledger.names.stream().allMatch(name -> lastSnapshot(ledger, name) > before));
      }
      ledger.names.forEach(ledger::stop);
      ledger.names.forEach(ledger::start);
      ledger.awaitReady();

      assertEquals(4 * COMMANDS, ledger.written());
    }
  }
}
