package dev.hindsight.ledger.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.ledger.protocol.MemberStatus;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Isolated("It finds threads by their names")
@Timeout(90)
final class LostThreadTest {
  @TempDir Path root;

  /** An interrupt ends either thread as any error would, and Ratis still counts as alive. */
  @ParameterizedTest
  @ValueSource(strings = {"-LeaderStateImpl", "-FollowerState"})
  void aMemberThatLosesTheThreadOfItsRoleStartsAgain(String role) {
    try (TestLedger ledger = new TestLedger(root, 3)) {
      ledger.write(3);
      List<Long> lives = ledger.admin.statuses().stream().map(MemberStatus::life).toList();

      Thread.getAllStackTraces().keySet().stream()
          .filter(thread -> thread.getName().contains(role))
          .findAny()
          .orElseThrow()
          .interrupt();

      TestLedger.await(
          () -> ledger.admin.statuses().stream().anyMatch(each -> !lives.contains(each.life())));
      ledger.awaitReady();
      LedgerRecoveryTest.awaitCommit(ledger);
      assertEquals(3 + 1, ledger.written(), "the writes, and the marker");
    }
  }
}
