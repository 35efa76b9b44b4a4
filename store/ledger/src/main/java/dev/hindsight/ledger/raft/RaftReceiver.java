package dev.hindsight.ledger.raft;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.protocol.LedgerRequest;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;

/** Passes other members' requests through the gate to Ratis, on one thread. */
final class RaftReceiver implements AutoCloseable {
  private static final long POLL_MILLIS = 100;

  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("ledger-raft").daemon().factory());
  private final RaftServer raft;
  private final RaftMachine machine;
  private final MemberFolder folder;
  private final StartGate gate;
  private final long life;
  private final LongSupplier term;
  private final AtomicLong received = new AtomicLong();
  private final AtomicLong answered = new AtomicLong();
  private volatile long appendedMillis = LeaderWatch.nowMillis();

  RaftReceiver(
      RaftServer raft,
      RaftMachine machine,
      MemberFolder folder,
      StartGate gate,
      long life,
      LongSupplier term) {
    this.machine = machine;
    this.raft = raft;
    this.folder = folder;
    this.gate = gate;
    this.life = life;
    this.term = term;
  }

  long received() {
    return received.get();
  }

  long answered() {
    return answered.get();
  }

  /** When a leader was last heard. */
  long appendedMillis() {
    return appendedMillis;
  }

  CompletableFuture<byte[]> handle(LedgerRequest kind, Decoder in) {
    received.incrementAndGet();
    try {
      return CompletableFuture.supplyAsync(() -> answer(kind, in), thread);
    } catch (RejectedExecutionException stopped) {
      throw notReady("it is stopping");
    }
  }

  private byte[] answer(LedgerRequest kind, Decoder in) {
    try {
      requireOpenGate();
      byte[] reply =
          switch (kind) {
            case RAFT_VOTE -> vote(RequestVoteRequestProto.parseFrom(in.bytes()));
            case RAFT_APPEND ->
                append(AppendEntriesRequestProto.parseFrom(in.bytes())).toByteArray();
            case RAFT_SNAPSHOT ->
                install(InstallSnapshotRequestProto.parseFrom(in.bytes())).toByteArray();
            case RAFT_STAND -> stand(StartLeaderElectionRequestProto.parseFrom(in.bytes()));
            default -> throw Decoder.malformed(kind + " is not for Raft");
          };
      requireOpenGate();
      return reply;
    } catch (IOException | IllegalStateException failure) {
      // Ratis throws the second kind while it is closing.
      throw notReady(failure.toString());
    } finally {
      answered.incrementAndGet();
    }
  }

  private byte[] vote(RequestVoteRequestProto request) throws IOException {
    if (!gate.mayVote(request.getCandidateTerm(), request.getPreVote())) {
      throw notReady("it may not vote yet");
    }
    return new Encoder().fixed(life).bytes(raft.requestVote(request).toByteArray()).toBytes();
  }

  /** The election is a plain one, less the trial vote, and its votes pass the gate as any do. */
  private byte[] stand(StartLeaderElectionRequestProto request) throws IOException {
    if (!gate.isTrusted()) {
      throw notReady("it may not stand yet");
    }
    return raft.startLeaderElection(request).toByteArray();
  }

  private AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    long lowest = gate.lowestLeaderTerm();
    appendedMillis = LeaderWatch.nowMillis();
    if (request.getLeaderTerm() < lowest) {
      return AppendEntriesReplyProto.newBuilder()
          .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
          .setTerm(lowest)
          .build();
    }
    AppendEntriesReplyProto reply = awaitSync(raft.appendEntriesAsync(request));
    if (request.getEntriesCount() > 0) {
      try {
        folder.syncNames();
      } catch (IOException failure) {
        gate.fail();
        throw failure;
      }
    }
    return reply;
  }

  /** If a sync fails, Ratis tells only the last of the entries that wait for it. */
  private <T> T awaitSync(CompletableFuture<T> reply) throws IOException {
    while (true) {
      try {
        return reply.get(POLL_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException notYet) {
        if (gate.hasFailed() || thread.isShutdown()) {
          throw new IOException("its log has failed or is closed", notYet);
        }
      } catch (ExecutionException | InterruptedException failure) {
        throw new IOException(failure);
      }
    }
  }

  private InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
      throws IOException {
    long lowest = gate.lowestLeaderTerm();
    if (machine.isPaused()) {
      // Ratis would take the end of that for the end of loading this one too.
      throw notReady("it is loading another snapshot");
    }
    if (request.getSnapshotChunk().getRequestIndex() == 0
        && request.getLeaderTerm() >= Math.max(lowest, term.getAsLong())) {
      folder.dropTransfers();
    }
    return request.getLeaderTerm() >= lowest
        ? raft.installSnapshot(request)
        : InstallSnapshotReplyProto.newBuilder()
            .setResult(InstallSnapshotResult.NOT_LEADER)
            .setTerm(lowest)
            .build();
  }

  private void requireOpenGate() {
    if (gate.hasFailed()) {
      throw notReady("its log has failed or is closed");
    }
  }

  private HindsightException notReady(String why) {
    return new HindsightException(ErrorCode.NOT_READY, raft.getId() + " is not ready: " + why);
  }

  @Override
  public void close() {
    thread.shutdown();
  }
}
