package dev.hindsight.ledger.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.MemberGuard;
import dev.hindsight.ledger.protocol.MemberIdentity;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.junit.jupiter.api.Test;

final class RaftSenderTest {
  private static final RaftRpcRequestProto TO_L1 =
      RaftRpcRequestProto.newBuilder().setReplyId(RaftPeerId.valueOf("l1").toByteString()).build();

  private final StartGate gate = StartGate.ofFounder();

  /** A slower machine only makes the rest longer. */
  @Test
  void aFailedSnapshotTransferIsNotRepeatedAtOnce() {
    try (LocalNetworks networks = new LocalNetworks()) {
      RaftSender sender = sender(networks);
      long beganNanos = System.nanoTime();
      for (int offer = 0; offer < 4; offer++) {
        assertThrows(
            IOException.class,
            () -> sender.installSnapshot(InstallSnapshotRequestProto.getDefaultInstance()));
      }

      assertTrue(
          System.nanoTime() - beganNanos
              >= TimeUnit.MILLISECONDS.toNanos(4 * RaftSender.SNAPSHOT_RETRY_MILLIS));
    }
  }

  /** Given the reply, the appender would wait for a lock whose holder may be waiting for it. */
  @Test
  void aHigherTermIsReportedToTheLeaderAndNotToItsAppender() {
    try (LocalNetworks networks = new LocalNetworks()) {
      byte[] refusal =
          AppendEntriesReplyProto.newBuilder()
              .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
              .setTerm(7)
              .build()
              .toByteArray();
      networks
          .start("l1")
          .serve(Service.LEDGER, _ -> CompletableFuture.completedFuture(fromL1(refusal)));
      RaftSender sender = sender(networks);
      List<Object> terms = new ArrayList<>();
      sender.leads(
          fake(LeaderState.class, (_, _, arguments) -> terms.add(arguments[1])),
          fake(FollowerInfo.class, (_, _, _) -> RaftPeerId.valueOf("l1")));

      assertThrows(
          IOException.class,
          () ->
              sender.appendEntries(
                  AppendEntriesRequestProto.newBuilder().setServerRequest(TO_L1).build()));

      assertEquals(List.of(7L), terms);
    }
  }

  @Test
  void anElectionThatIsOverDoesNotWaitForASilentVoter() {
    try (LocalNetworks networks = new LocalNetworks()) {
      networks.start("l1").serve(Service.LEDGER, _ -> new CompletableFuture<>());
      RaftSender sender = sender(networks);
      sender.follow(
          new RaftSender.Advice() {
            @Override
            public boolean isCandidateIn(long term) {
              return false;
            }
          });
      RequestVoteRequestProto vote =
          RequestVoteRequestProto.newBuilder().setServerRequest(TO_L1).setCandidateTerm(1).build();

      assertEquals(
          "the election is over",
          assertThrows(IOException.class, () -> sender.requestVote(vote)).getMessage());
    }
  }

  /** Ratis stops only for a failed command, and not if the first entry of its term fails. */
  @Test
  void aLeaderWhoseLogHasFailedSendsNoHeartbeat() {
    try (LocalNetworks networks = new LocalNetworks()) {
      networks
          .start("l1")
          .serve(Service.LEDGER, _ -> CompletableFuture.completedFuture(fromL1(new byte[0])));
      RaftSender sender = sender(networks);
      sender.leads(
          fake(LeaderState.class, (_, _, _) -> true),
          fake(FollowerInfo.class, (_, _, _) -> RaftPeerId.valueOf("l1")));
      gate.fail();

      assertThrows(
          IOException.class,
          () ->
              sender.appendEntries(
                  AppendEntriesRequestProto.newBuilder().setServerRequest(TO_L1).build()));
    }
  }

  /** A member's reply begins with its identity. */
  private static byte[] fromL1(byte[] reply) {
    return MemberIdentity.first("l1").encode(new Encoder()).bytes(reply).toBytes();
  }

  private RaftSender sender(LocalNetworks networks) {
    return new RaftSender(
        new Peers(
            new MemberCalls(networks.start("l0"), List.of("l0", "l1")),
            1,
            new MemberGuard(1, MemberIdentity.first("l0"))),
        gate);
  }

  private static <T> T fake(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
