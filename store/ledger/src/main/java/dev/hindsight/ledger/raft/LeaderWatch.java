package dev.hindsight.ledger.raft;

import dev.hindsight.core.Time;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.client.impl.ClientProtoUtils;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds a member's {@link Succession} with its own waits and the others' {@link Health}, and hands
 * the lead over when that says so. Neither its thread nor its answers touch the disk or wait for
 * Ratis' server lock, which is held across syncs.
 */
final class LeaderWatch implements RaftSender.Advice, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderWatch.class);
  private static final long ANSWER_TIMEOUT_MILLIS = 2_000;
  private static final long HAND_OVER_TIMEOUT_MILLIS = 1_500;
  private static final long HAND_OVER_REST_MILLIS = 1_000;

  /** Every member stops applying now and then, to take a snapshot. */
  private static final long SNAPSHOT_MILLIS = 750;

  /** How long some work has stood still. */
  private static final class Stall {
    private long position;
    private boolean waited;
    private long sinceMillis;

    long millis(long done, long wanted, long nowMillis) {
      if (!waited || done != position) {
        sinceMillis = nowMillis;
      }
      position = done;
      waited = done < wanted;
      return waited ? nowMillis - sinceMillis : 0;
    }
  }

  private final RaftServer.Division raft;
  private final Peers peers;
  private final MemberCalls members;
  private final StartGate gate;
  private final RaftReceiver receiver;
  private final SlowElection election;
  private final Succession succession;
  private final Stall syncing = new Stall();
  private final Stall applying = new Stall();
  private final Stall answering = new Stall();
  private final Thread thread =
      Thread.ofPlatform().name("ledger-watch").daemon().unstarted(this::run);
  private volatile boolean closed;
  private volatile @Nullable String heir;
  private volatile long diskWaitMillis;
  private volatile long restUntilMillis = nowMillis();
  private volatile long termBeganMillis = nowMillis();
  private long term;

  LeaderWatch(
      RaftServer.Division raft,
      Peers peers,
      StartGate gate,
      RaftReceiver receiver,
      SlowElection election) {
    this.election = election;
    this.raft = raft;
    this.peers = peers;
    members = peers.members();
    this.gate = gate;
    this.receiver = receiver;
    succession = new Succession(members.self(), members.names());
    thread.start();
  }

  static long nowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(Time.nanos());
  }

  Health health() {
    DivisionInfo info = raft.getInfo();
    return new Health(
        info.isLeader() && !gate.hasFailed() && !isHandingOver() ? info.getCurrentTerm() : 0,
        gate.isTrusted(),
        receiver.answered() < receiver.received(),
        raft.getRaftLog().getFlushIndex(),
        succession.lagMillis(),
        succession.worstLagMillis(),
        isBeingElected());
  }

  private boolean isBeingElected() {
    return raft.getInfo().isCandidate() && election.awaitsDisks(raft.getInfo().getCurrentTerm());
  }

  long diskWaitMillis() {
    return diskWaitMillis;
  }

  boolean isHandingOver() {
    return heir != null;
  }

  @Override
  public boolean isCandidateIn(long electionTerm) {
    return raft.getInfo().isCandidate() && raft.getInfo().getCurrentTerm() == electionTerm;
  }

  @Override
  public boolean holdsBack() {
    long nowMillis = nowMillis();
    long quietMillis = nowMillis - Math.max(termBeganMillis, receiver.appendedMillis());
    return succession.awaitsRival(isBeingElected(), quietMillis, nowMillis)
        || (!isBeingElected()
            && succession.holdsBack(
                raft.getInfo().getCurrentTerm(),
                raft.getRaftLog().getLastCommittedIndex(),
                quietMillis,
                nowMillis));
  }

  @Override
  public boolean isWorking(String member) {
    return succession.isWorking(member, nowMillis());
  }

  private void run() {
    while (!closed) {
      try {
        tick(nowMillis());
      } catch (IOException | RuntimeException stopped) {
        LOG.debug("Ratis or its log has stopped, so this life of the member is ending", stopped);
      }
      for (String member : members.names()) {
        if (succession.ask(member, nowMillis())) {
          peers
              .health(member, ANSWER_TIMEOUT_MILLIS)
              .whenComplete((health, _) -> succession.hear(member, health, nowMillis()));
        }
      }
      Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(Succession.TICK_MILLIS));
    }
  }

  private void tick(long nowMillis) throws IOException {
    DivisionInfo info = raft.getInfo();
    RaftLog log = raft.getRaftLog();
    if (info.getCurrentTerm() != term) {
      term = info.getCurrentTerm();
      termBeganMillis = nowMillis;
    }
    long committed = log.getLastCommittedIndex();
    long syncMillis = syncing.millis(log.getFlushIndex(), log.getNextIndex() - 1, nowMillis);
    long applyMillis = applying.millis(info.getLastAppliedIndex(), committed, nowMillis);
    long answerMillis = answering.millis(receiver.answered(), receiver.received(), nowMillis);
    diskWaitMillis = Math.max(Math.max(syncMillis, answerMillis), applyMillis - SNAPSHOT_MILLIS);
    succession.tick(diskWaitMillis, nowMillis);
    if (info.isLeader() && nowMillis >= restUntilMillis) {
      String chosen = heir;
      String successor = chosen != null ? chosen : succession.successor(committed).orElse(null);
      if (successor != null) {
        if (chosen == null) {
          handOver(successor);
        }
        urge(successor);
      }
    }
  }

  /** Ratis stops taking entries, and tells the successor to stand once that has them all. */
  private void handOver(String successor) throws IOException {
    LOG.warn(
        "The ledger member {} waits {} ms for its disk or the network, and hands the lead to {}",
        members.self(),
        succession.lagMillis(),
        successor);
    var handed =
        raft.getRaftServer()
            .transferLeadershipAsync(
                new TransferLeadershipRequest(
                    ClientId.randomId(),
                    raft.getId(),
                    raft.getMemberId().getGroupId(),
                    0,
                    RaftPeerId.valueOf(successor),
                    HAND_OVER_TIMEOUT_MILLIS));
    heir = successor;
    handed.whenComplete(
        (_, _) -> {
          restUntilMillis = nowMillis() + HAND_OVER_REST_MILLIS;
          heir = null;
        });
  }

  /**
   * Ratis says it once, a round trip after the last entry, when a slow network may have made the
   * successor a candidate, which refuses. It also refuses a word that is early or of an old term.
   */
  private void urge(String successor) {
    TermIndex last = raft.getRaftLog().getLastEntryTermIndex();
    if (last != null) {
      StartLeaderElectionRequestProto word =
          StartLeaderElectionRequestProto.newBuilder()
              .setServerRequest(
                  ClientProtoUtils.toRaftRpcRequestProtoBuilder(
                      raft.getMemberId(), RaftPeerId.valueOf(successor)))
              .setLeaderLastEntry(last.toProto())
              .build();
      peers.send(successor, LedgerRequest.RAFT_STAND, word, HAND_OVER_TIMEOUT_MILLIS);
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
