package dev.hindsight.ledger.raft;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Decoder;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/**
 * Carries Ratis' requests over the node's network, blocking Ratis' own threads, and keeps it from
 * relying on what a member said before it lost its disk. {@link RaftReceiver} is the other end.
 */
final class RaftSender implements RaftServerRpc {
  /** What the member knows beyond Raft's own messages. The defaults leave Ratis to itself. */
  interface Advice {
    default boolean isCandidateIn(long term) {
      return true;
    }

    /** See {@link Succession#holdsBack}. */
    default boolean holdsBack() {
      return false;
    }

    default boolean isWorking(String member) {
      return false;
    }
  }

  /** Runs now and then while a reply is awaited, and may end the wait. */
  private interface Meanwhile {
    void run() throws IOException;
  }

  private record Follower(LeaderState leader, FollowerInfo info) {}

  private static final long POLL_MILLIS = 25;
  private static final long VOTE_TIMEOUT_MILLIS = 1_000;
  private static final long LATE_VOTE_MILLIS = 300;
  private static final long APPEND_TIMEOUT_MILLIS = 10_000;
  private static final long SNAPSHOT_TIMEOUT_MILLIS = 60_000;

  static final long SNAPSHOT_RETRY_MILLIS = 250;

  private final Peers peers;
  private final MemberCalls members;
  private final StartGate gate;
  private final Map<String, Follower> followers = new ConcurrentHashMap<>();
  private final Map<String, Long> livesOfVoters = new HashMap<>();
  private final SlowElection election = new SlowElection();
  private volatile Advice advice = new Advice() {};
  private long electionTerm;

  RaftSender(Peers peers, StartGate gate) {
    this.peers = peers;
    members = peers.members();
    this.gate = gate;
  }

  SlowElection election() {
    return election;
  }

  void follow(Advice given) {
    advice = given;
  }

  void leads(LeaderState leader, FollowerInfo follower) {
    followers.put(follower.getId().toString(), new Follower(leader, follower));
    // Ratis allows for the first replies from the election on, however long it then took to start.
    follower.updateLastRpcResponseTime();
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    if (!gate.mayVote(request.getCandidateTerm(), request.getPreVote())) {
      throw new IOException("this member may not stand yet");
    }
    String voter = addressee(request.getServerRequest());
    // A member that hears from a rival or a leader answers only when its own election has ended.
    Meanwhile endIfOver =
        () -> {
          if (!advice.isCandidateIn(request.getCandidateTerm()) || Thread.interrupted()) {
            throw new IOException("the election is over");
          }
        };
    if (request.getPreVote()) {
      election.beginsTrial(request.getCandidateTerm());
    }
    while (request.getPreVote() && advice.holdsBack()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS));
      endIfOver.run();
    }
    return request.getPreVote()
        ? trialVote(voter, request, endIfOver)
        : vote(voter, request, endIfOver);
  }

  private RequestVoteReplyProto trialVote(
      String voter, RequestVoteRequestProto request, Meanwhile endIfOver) throws IOException {
    long term = request.getCandidateTerm();
    CompletableFuture<RequestVoteReplyProto> granted = election.trialOf(voter, term);
    if (granted == null) {
      RequestVoteReplyProto reply = ask(voter, request, endIfOver);
      if (!reply.getServerReply().getSuccess() || reply.getTerm() > term) {
        election.forgetVoters();
        return reply;
      }
      RequestVoteRequestProto early =
          request.toBuilder().setPreVote(false).setCandidateTerm(term + 1).build();
      granted =
          election.holdBack(
              voter,
              term,
              reply,
              () -> peers.send(voter, LedgerRequest.RAFT_VOTE, early, APPEND_TIMEOUT_MILLIS));
    }
    RequestVoteReplyProto reply = await(voter, granted, endIfOver);
    election.passedTrial(term);
    return reply;
  }

  private RequestVoteReplyProto vote(
      String voter, RequestVoteRequestProto request, Meanwhile endIfOver) throws IOException {
    long term = request.getCandidateTerm();
    long beganMillis = LeaderWatch.nowMillis();
    election.asked(term);
    try {
      return ask(voter, request, endIfOver);
    } catch (IOException failure) {
      if (LeaderWatch.nowMillis() - beganMillis >= LATE_VOTE_MILLIS
          && advice.isCandidateIn(term)
          && advice.isWorking(voter)) {
        election.wasLate(voter, term);
      }
      throw failure;
    }
  }

  private RequestVoteReplyProto ask(
      String voter, RequestVoteRequestProto request, Meanwhile endIfOver) throws IOException {
    Decoder in =
        new Decoder(call(voter, LedgerRequest.RAFT_VOTE, request, VOTE_TIMEOUT_MILLIS, endIfOver));
    long life = in.fixed();
    RequestVoteReplyProto reply = RequestVoteReplyProto.parseFrom(in.bytes());
    if (reply.getServerReply().getSuccess() && !request.getPreVote() && members.majority() > 2) {
      checkThatVotersLive(request.getCandidateTerm(), voter, life);
    }
    // Ratis discards votes from empty logs. The gate has the stricter rule.
    return reply.toBuilder().clearLastEntry().build();
  }

  /**
   * With five members, a voter could restart and be let in by three that have not yet heard of this
   * election, then vote again. So each vote counts only if all so far come from lives that go on.
   */
  private void checkThatVotersLive(long term, String voter, long life) throws IOException {
    Map<String, Long> lives;
    synchronized (livesOfVoters) {
      if (term < electionTerm) {
        throw new IOException("the election is over");
      }
      if (term > electionTerm) {
        livesOfVoters.clear();
        electionTerm = term;
      }
      livesOfVoters.put(voter, life);
      lives = Map.copyOf(livesOfVoters);
    }
    if (lives.size() > 1
        && !lives.equals(
            members.statuses(List.copyOf(lives.keySet()), VOTE_TIMEOUT_MILLIS).stream()
                .collect(Collectors.toMap(MemberStatus::name, MemberStatus::life)))) {
      throw new IOException("a voter has stopped since it voted");
    }
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    if (gate.hasFailed()) {
      throw new IOException("a leader that cannot write its log falls silent");
    }
    String name = addressee(request.getServerRequest());
    FollowerInfo follower = requireNonNull(followers.get(name)).info;
    Meanwhile countAsPresent =
        () -> {
          // Ratis would step down over slow syncs, and the election would need several more.
          if (advice.isWorking(name)) {
            follower.updateLastRpcResponseTime();
          }
        };
    AppendEntriesReplyProto reply =
        AppendEntriesReplyProto.parseFrom(
            call(name, LedgerRequest.RAFT_APPEND, request, APPEND_TIMEOUT_MILLIS, countAsPresent));
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER) {
      throw deposed(name, reply.getTerm());
    }
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
        && reply.getNextIndex() <= follower.getMatchIndex()) {
      // Its log went backwards. This is the one call that lowers Ratis' match index.
      follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
    }
    return reply;
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    String name = addressee(request.getServerRequest());
    InstallSnapshotReplyProto reply;
    try {
      reply =
          InstallSnapshotReplyProto.parseFrom(
              call(name, LedgerRequest.RAFT_SNAPSHOT, request, SNAPSHOT_TIMEOUT_MILLIS, () -> {}));
    } catch (IOException failure) {
      // Ratis rests between appends, but would read and offer the snapshot again at once.
      Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(SNAPSHOT_RETRY_MILLIS));
      throw failure;
    }
    if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
      throw deposed(name, reply.getTerm());
    }
    return reply;
  }

  /**
   * Given the reply itself, Ratis' appender would take the server's lock to report it. A leader
   * that is already stepping down holds that lock while it waits for its appenders, so the member
   * could neither vote nor follow until that wait timed out, after five seconds.
   */
  private IOException deposed(String name, long term) {
    Follower follower = requireNonNull(followers.get(name));
    follower.leader.onFollowerTerm(follower.info, term);
    return new IOException(name + " has gone on to term " + term);
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    String successor = addressee(request.getServerRequest());
    return StartLeaderElectionReplyProto.parseFrom(
        call(successor, LedgerRequest.RAFT_STAND, request, VOTE_TIMEOUT_MILLIS, () -> {}));
  }

  private static String addressee(RaftRpcRequestProto request) {
    return request.getReplyId().toStringUtf8();
  }

  private byte[] call(
      String member,
      LedgerRequest kind,
      MessageLite message,
      long timeoutMillis,
      Meanwhile meanwhile)
      throws IOException {
    return await(member, peers.send(member, kind, message, timeoutMillis), meanwhile);
  }

  private static <T> T await(String member, Future<T> reply, Meanwhile meanwhile)
      throws IOException {
    while (true) {
      try {
        return reply.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException notYet) {
        meanwhile.run();
      } catch (ExecutionException failure) {
        throw new IOException(failure.getCause());
      } catch (InterruptedException interrupted) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("stopped waiting for " + member);
      }
    }
  }

  @Override
  public RpcType getRpcType() {
    return new RaftOverWire();
  }

  /** Ratis only prints it. Nothing listens there. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  // The network owns addresses and connections, which leaves nothing for the rest to do.

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

  @Override
  public void close() {}
}
