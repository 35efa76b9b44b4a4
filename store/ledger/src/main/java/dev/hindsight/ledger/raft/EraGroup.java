package dev.hindsight.ledger.raft;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.leader.LogStateMachine;
import dev.hindsight.ledger.log.Proposal;
import dev.hindsight.ledger.member.Consensus;
import dev.hindsight.ledger.protocol.LedgerRequest;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of Ratis, in one era's group, and all that watches over it. */
final class EraGroup implements Consensus.Group {
  private static final Logger LOG = LoggerFactory.getLogger(EraGroup.class);

  /** A write waits for little more than one sync that takes so long. */
  private static final long FROZEN_MILLIS = 4_000;

  /** For so long, Ratis joins further requests for a snapshot to the one that is open. */
  private static final long SNAPSHOT_REQUEST_MILLIS = 30_000;

  private final long life = ThreadLocalRandom.current().nextLong();
  private final ClientId clientId = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();
  private final Peers peers;
  private final MemberFolder folder;
  private final StartGate gate;
  private final LogStateMachine machine;
  private final RaftMachine feeder;
  private final long commandsPerSnapshot;
  private final Function<EraGroup, CompletableFuture<?>> stopper;
  private final RaftServer server;
  private final RaftServer.Division raft;
  private final RaftReceiver receiver;
  private final LeaderWatch watch;
  private final RaftWatchdog vigil;
  private final DiskProbe pulse;
  private volatile boolean stopped;
  private boolean tidied;

  /**
   * Starts Ratis, which takes a while.
   *
   * @param stopper has {@link #stop} called where it may block
   */
  EraGroup(
      Peers peers,
      MemberFolder folder,
      StartGate gate,
      LogStateMachine machine,
      SnapshotInterval snapshots,
      Function<EraGroup, CompletableFuture<?>> stopper)
      throws IOException {
    this.peers = peers;
    this.folder = folder;
    this.gate = gate;
    this.machine = machine;
    this.stopper = stopper;
    commandsPerSnapshot = snapshots.commands();
    feeder = new RaftMachine(folder, machine, gate::fail);
    RaftSender sender = new RaftSender(peers, gate);
    Parameters parameters = new Parameters();
    parameters.put(RaftOverWire.SENDER, sender, RaftSender.class);
    RaftGroupId id = MemberFolder.groupOf(peers.era());
    server =
        RaftWatchdog.start(
            RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(peers.members().self()))
                .setGroup(
                    RaftGroup.valueOf(
                        id,
                        peers.members().names().stream()
                            .map(name -> RaftPeer.newBuilder().setId(name).setAddress(name).build())
                            .toList()))
                .setProperties(RaftSettings.of(folder.prepare(peers.era()), snapshots.entries()))
                .setParameters(parameters)
                .setStateMachine(feeder)
                .setOption(RaftStorage.StartupOption.RECOVER));
    try {
      raft = server.getDivision(id);
      requireNoGap(feeder.getLastAppliedTermIndex().getIndex());
      folder.syncNames();
    } catch (IOException | RuntimeException failure) {
      server.close();
      throw failure;
    }
    receiver = new RaftReceiver(server, feeder, folder, gate, life, this::term);
    watch = new LeaderWatch(raft, peers, gate, receiver, sender.election());
    sender.follow(watch);
    vigil = new RaftWatchdog(raft, feeder, RaftWatchdog.STEP_MILLIS);
    pulse = new DiskProbe(folder::isWritable, raft.getRaftLog()::getFlushIndex);
  }

  /** Ratis starts with a log that does not meet its snapshot, and then never catches up. */
  private void requireNoGap(long applied) throws IOException {
    TermIndex last = raft.getRaftLog().getLastEntryTermIndex();
    if (last != null
        && (raft.getRaftLog().getStartIndex() > applied + 1 || last.getIndex() < applied)) {
      throw new IOException("the log does not meet the snapshot, which ends at entry " + applied);
    }
  }

  @Override
  public long life() {
    return life;
  }

  @Override
  public long term() {
    return raft.getInfo().getCurrentTerm();
  }

  @Override
  public String leader() {
    return Objects.toString(raft.getInfo().getLeaderId(), "");
  }

  @Override
  public boolean leads() {
    return raft.getInfo().isLeaderReady() && gate.isTrusted() && !watch.isHandingOver();
  }

  @Override
  public Consensus.Condition condition() {
    if (stopped) {
      return Consensus.Condition.STOPPED;
    }
    if (gate.hasFailed()) {
      return Consensus.Condition.FAILED;
    }
    if (Math.max(watch.diskWaitMillis(), pulse.waitMillis()) > FROZEN_MILLIS) {
      return Consensus.Condition.FROZEN;
    }
    return watch.diskWaitMillis() > 0 ? Consensus.Condition.STALLED : Consensus.Condition.SOUND;
  }

  /**
   * Its chores, which may block. A member whose log has failed goes on answering readers for as
   * long as it could not start again.
   */
  void tend() {
    try {
      vigil.check();
      if (gate.hasFailed() ? folder.isWritable() : !raft.getInfo().isAlive()) {
        throw new IOException("Ratis has stopped");
      }
    } catch (IOException failure) {
      LOG.error("The ledger member failed, and starts again: {}", failure.getMessage());
      stopped = true;
    }
    if (feeder.commandsSinceSnapshot() >= commandsPerSnapshot) {
      requestSnapshot();
    }
    if (!tidied && gate.isTrusted() && machine.view().hasBegun()) {
      tidied = true;
      try {
        folder.dropReplaced();
      } catch (IOException failure) {
        LOG.warn("A folder that the ledger no longer needs stays: {}", failure.toString());
      }
    }
  }

  /** Ratis counts only entries, and one may hold thousands of commands. */
  private void requestSnapshot() {
    server.snapshotManagementAsync(
        SnapshotManagementRequest.newCreate(
            clientId,
            raft.getId(),
            raft.getMemberId().getGroupId(),
            calls.incrementAndGet(),
            SNAPSHOT_REQUEST_MILLIS,
            /* creationGap= */ 1));
  }

  @Override
  public CompletableFuture<?> propose(Proposal proposal) {
    Encoder entry = proposal.encode(new Encoder(proposal.commands().length + 64));
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(raft.getId())
            .setGroupId(raft.getMemberId().getGroupId())
            .setCallId(calls.incrementAndGet())
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(
                Message.valueOf(UnsafeByteOperations.unsafeWrap(entry.array(), 0, entry.size())))
            .build();
    try {
      return server
          .submitClientRequestAsync(request)
          .thenCompose(
              reply ->
                  reply.isSuccess()
                      ? CompletableFuture.completedFuture(reply)
                      : CompletableFuture.failedFuture(reply.getException()));
    } catch (IOException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  @Override
  public void trust() {
    gate.trust();
  }

  @Override
  public CompletableFuture<byte[]> handle(LedgerRequest kind, Decoder in) {
    if (in.number() != peers.era()) {
      throw new HindsightException(ErrorCode.NOT_READY, raft.getId() + " is in another era");
    }
    return kind == LedgerRequest.HEALTH
        ? CompletableFuture.completedFuture(watch.health().toBytes())
        : receiver.handle(kind, in);
  }

  @Override
  public CompletableFuture<?> close() {
    gate.fail();
    return stopper.apply(this);
  }

  /** Returns once Ratis has let go of its files. */
  void stop() throws IOException {
    gate.fail();
    vigil.close();
    pulse.close();
    watch.close();
    receiver.close();
    server.close();
  }
}
