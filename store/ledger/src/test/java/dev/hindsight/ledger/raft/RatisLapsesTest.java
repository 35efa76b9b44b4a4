package dev.hindsight.ledger.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Races inside Ratis that a test cannot time, played by a stand-in as its source has them. */
@Timeout(60)
final class RatisLapsesTest {
  private static final long LIFE = 7;

  private final StartGate gate = StartGate.ofFounder();
  private MemberFolder folder;
  private RaftMachine machine;

  @BeforeEach
  void open(@TempDir Path root) throws IOException {
    folder = new MemberFolder(root, MemberFolder.Room.OF_DISK, EarlierFormats.NONE);
    folder.prepare(1);
    machine = new RaftMachine(folder, TestLedger.newMachine(), gate::fail);
    machine.getLifeCycle().startAndTransition(() -> {});
  }

  @AfterEach
  void close() throws IOException {
    folder.close();
  }

  /** Its other methods give null. */
  private static <T> T standIn(Class<T> type, Map<String, Supplier<Object>> methods) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> methods.getOrDefault(method.getName(), () -> null).get()));
  }

  private RaftReceiver receiver(String method, Supplier<Object> answer) {
    return new RaftReceiver(
        standIn(
            RaftServer.class,
            Map.of(method, answer, "requestVote", RequestVoteReplyProto::getDefaultInstance)),
        machine,
        folder,
        gate,
        LIFE,
        () -> 1);
  }

  private CompletableFuture<byte[]> send(RaftReceiver to, LedgerRequest kind, Message message) {
    return to.handle(kind, new Decoder(new Encoder().bytes(message.toByteArray()).toBytes()));
  }

  private static void assertRefused(CompletableFuture<byte[]> reply) {
    assertEquals(
        ErrorCode.NOT_READY,
        assertThrows(HindsightException.class, () -> Fiber.await(reply)).code());
  }

  @Test
  void aSnapshotIsRefusedUntilTheOneBeforeItHasBeenLoaded() {
    AtomicInteger installed = new AtomicInteger();
    Supplier<Object> install =
        () -> {
          installed.incrementAndGet();
          machine.pause();
          return InstallSnapshotReplyProto.getDefaultInstance();
        };
    Message snapshot = InstallSnapshotRequestProto.newBuilder().setLeaderTerm(1).build();
    try (RaftReceiver receiver = receiver("installSnapshot", install)) {
      Fiber.await(send(receiver, LedgerRequest.RAFT_SNAPSHOT, snapshot));

      assertRefused(send(receiver, LedgerRequest.RAFT_SNAPSHOT, snapshot));

      machine.getLifeCycle().startAndTransition(() -> {});
      Fiber.await(send(receiver, LedgerRequest.RAFT_SNAPSHOT, snapshot));
      assertEquals(2, installed.get());
    }
  }

  @Test
  void aMemberThatWasNotToldToLoadItsSnapshotStartsAgain() {
    DivisionInfo info =
        standIn(
            DivisionInfo.class,
            Map.of(
                "isLeader", () -> false,
                "isCandidate", () -> false,
                "isAlive", () -> false,
                "getLastAppliedIndex", () -> 40L));
    RaftLog purged = standIn(RaftLog.class, Map.of("getLastCommittedIndex", () -> 80L));
    RaftServer.Division raft =
        standIn(
            RaftServer.Division.class, Map.of("getInfo", () -> info, "getRaftLog", () -> purged));

    try (RaftWatchdog vigil = new RaftWatchdog(raft, machine, 1)) {
      IOException stoppage =
          assertThrows(
              IOException.class,
              () -> {
                while (!Thread.interrupted()) {
                  vigil.check();
                  Fiber.sleepNanos(1_000_000);
                }
              });
      assertTrue(stoppage.getMessage().contains("entry 41"), stoppage::getMessage);
    }
  }

  @Test
  void anAppendThatIsNeverToldOfAFailedSyncHoldsUpNoOtherRequest() throws Exception {
    CountDownLatch appending = new CountDownLatch(1);
    Supplier<Object> neverAnswered =
        () -> {
          appending.countDown();
          return new CompletableFuture<>();
        };
    Message entries = AppendEntriesRequestProto.newBuilder().setLeaderTerm(1).build();
    try (RaftReceiver receiver = receiver("appendEntriesAsync", neverAnswered)) {
      CompletableFuture<byte[]> append = send(receiver, LedgerRequest.RAFT_APPEND, entries);
      CompletableFuture<byte[]> vote =
          send(
              receiver,
              LedgerRequest.RAFT_VOTE,
              RequestVoteRequestProto.newBuilder().setCandidateTerm(2).build());
      appending.await();

      machine.notifyLogFailed(new IOException("the sync failed"), null);

      assertRefused(vote);
      assertRefused(append);
    }
  }
}
