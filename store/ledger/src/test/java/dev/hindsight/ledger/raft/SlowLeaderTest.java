package dev.hindsight.ledger.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.catalog.Change;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.wire.Fiber;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.raftlog.segmented.StallingLogs;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each fault lasts until a write has committed, so a ledger that waits for it hangs the test. */
@Isolated("Ratis' hooks are global")
@Timeout(120)
final class SlowLeaderTest {
  private static final String LEADER_STARTS = "LeaderState.placeholder";
  private static final String VOTE_IS_ASKED = "RaftServerImpl.requestVote";

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void writesGoOnWhileTheLeadersDiskIsFrozen(int members) {
    StallingLogs logs = new StallingLogs();
    try (TestLedger ledger = new TestLedger(root, members);
        logs) {
      ledger.write(3);
      String frozen = ledger.leader();
      logs.freeze(frozen);

      awaitCommit(ledger);

      assertNotEquals(frozen, ledger.leader());
      assertEquals("set", ledger.read().settings().get("marker"));
    }
  }

  /** It would tell a replica that it has missed nothing, and knows no newer layout. */
  @Test
  void aFollowerWhoseDiskIsFrozenSendsReplicasOnToAnother() {
    StallingLogs logs = new StallingLogs();
    try (TestLedger ledger = new TestLedger(root, 3);
        logs) {
      String frozen = ledger.followers().getFirst();
      logs.freeze(frozen);
      awaitCommit(ledger);

      ledger.awaitState(frozen, "falling behind");

      MemberCalls members = new MemberCalls(ledger.networks.start("replica"), ledger.names);
      byte[] lookUp = LedgerRequest.LAYOUT.begin().signed(-1).number(0).toBytes();
      assertEquals(
          ErrorCode.NOT_READY,
          assertThrows(
                  HindsightException.class, () -> Fiber.await(members.call(frozen, lookUp, 60_000)))
              .code());
    }
  }

  @Test
  void aLeaderThatTakesLongerThanAnElectionTimeoutToStartIsKept() {
    try (TestLedger ledger = new TestLedger(root, 5)) {
      CodeInjectionForTesting.put(
          LEADER_STARTS,
          (_, _, _) ->
              new CompletableFuture<Boolean>()
                  .completeOnTimeout(true, 1_200, TimeUnit.MILLISECONDS)
                  .join());
      ledger.stop(ledger.leader());

      awaitCommit(ledger);
    } finally {
      CodeInjectionForTesting.remove(LEADER_STARTS);
    }
  }

  /** Saving a new term takes each voter longer than Ratis waits for votes. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aLeaderIsElectedWhileAllVotersAreSlowToSaveTheirVotes(int members) {
    try (TestLedger ledger = new TestLedger(root, members)) {
      ledger.write(1);
      Map<String, Long> saved = new ConcurrentHashMap<>();
      ledger.admin.statuses().forEach(status -> saved.put(status.name(), status.term()));
      CodeInjectionForTesting.put(
          VOTE_IS_ASKED,
          (voter, _, arguments) -> {
            long term = (Long) arguments[0];
            if (term > saved.get(voter.toString())) {
              saved.put(voter.toString(), term);
              Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(1_200));
            }
            return true;
          });
      ledger.stop(ledger.leader());

      awaitCommit(ledger);
    } finally {
      CodeInjectionForTesting.remove(VOTE_IS_ASKED);
    }
  }

  @Test
  void aLeaderThatCannotSyncDoesNotCountAsTakingCommands() {
    StallingLogs logs = new StallingLogs();
    try (TestLedger ledger = new TestLedger(root, 1);
        logs) {
      ledger.write(1);
      logs.freeze("l0");
      ledger.client.amend(new Change.Setting("marker", "set")).exceptionally(_ -> 0L).join();

      assertFalse(ledger.client.takesCommands().join());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void membersWhoseLogWorkersMeetAnErrorStartAgain(int members) {
    StallingLogs logs = new StallingLogs();
    try (TestLedger ledger = new TestLedger(root, members);
        logs) {
      ledger.write(1);
      ledger.names.forEach(logs::crash);

      awaitCommit(ledger);
    }
  }

  @Test
  void disksThatFreezeWhileNothingIsWrittenAreNoticedOnceTheyAreAMajority() {
    try (TestLedger ledger = new TestLedger(root, 3)) {
      List<String> followers = ledger.followers();
      try {
        for (String frozen : followers) {
          TestLedger.await(() -> ledger.client.takesCommands().join());
          ledger.frozen.add(frozen);
          ledger.awaitState(frozen, "waiting for its disk");
          assertFalse(ledger.server(frozen).isServing());
        }
        assertFalse(ledger.client.takesCommands().join());
      } finally {
        ledger.frozen.clear();
      }
      TestLedger.await(() -> ledger.client.takesCommands().join());
    }
  }

  private static void awaitCommit(TestLedger ledger) {
    Change marker = new Change.Setting("marker", "set");
    TestLedger.await(
        () -> ledger.client.amend(marker).handle((_, failure) -> failure == null).join());
  }
}
