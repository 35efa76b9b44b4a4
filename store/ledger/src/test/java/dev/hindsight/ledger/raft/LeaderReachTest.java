package dev.hindsight.ledger.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Change;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Lease;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.NoMajority;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LocalNetworks;
import java.nio.file.Path;
import java.util.Base64;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Clients that reach only some members, or die. */
@Timeout(60)
final class LeaderReachTest {
  @TempDir Path root;

  private static LedgerClient reaching(TestLedger ledger, Predicate<String> reached) {
    return RemoteLedger.connect(
        LocalNetworks.filtered(ledger.networks.start("cut"), (node, _, _) -> reached.test(node)),
        ledger.names);
  }

  @Test
  void aClientThatIsCutOffFromTheLeaderWritesThroughAFollower() {
    try (TestLedger ledger = new TestLedger(root, 3)) {
      String leader = ledger.leader();
      LedgerClient client = reaching(ledger, node -> !node.equals(leader));

      Change marker = new Change.Setting("marker", "set");
      TestLedger.await(() -> client.amend(marker).handle((_, failure) -> failure == null).join());

      assertEquals(1, ledger.written());
    }
  }

  @Test
  void aCommandIsGivenUpAsSoonAsNoMajorityAnswers() {
    try (TestLedger ledger = new TestLedger(root, 3)) {
      ledger.write(1);
      TestLedger.await(() -> ledger.client.takesCommands().join());
      ledger.names.forEach(ledger.networks::isolate);

      HindsightException failure =
          assertThrows(
              HindsightException.class,
              () -> Fiber.await(ledger.client.submit(new Command.Recall("key"))));

      assertInstanceOf(
          NoMajority.class,
          failure.code() == ErrorCode.WRITE_OUTCOME_UNKNOWN ? failure.getCause() : failure);
      assertFalse(ledger.client.takesCommands().join());
    }
  }

  @Test
  void aMemberWithoutALeaderDoesNotCountAsServing() {
    try (TestLedger ledger = new TestLedger(root, 3)) {
      String lonely = ledger.followers().getFirst();
      TestLedger.await(() -> ledger.server(lonely).isServing());
      ledger.networks.isolate(lonely);

      ledger.awaitState(lonely, "without a leader");

      assertTrue(ledger.server(lonely).status().serves());
      assertFalse(ledger.server(lonely).isServing());
    }
  }

  @Test
  void aLeaseThatItsOwnerLeftBehindIsRemoved() {
    try (TestLedger ledger = new TestLedger(root, 1)) {
      String lease = Base64.getEncoder().encodeToString(new Lease(0, 1, 1_000).encode().toBytes());
      Fiber.await(ledger.client.amend(new Change.Setting(Lease.SETTING, lease)));

      TestLedger.await(
          () -> !Fiber.await(ledger.client.snapshot()).settings().containsKey(Lease.SETTING));
    }
  }
}
