package dev.hindsight.ledger.raft;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.client.impl.ClientProtoUtils;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices when Ratis has stopped working and still counts as alive. Each of its roles rests on one
 * thread, which ends for good at an error such as a vote that cannot be saved.
 */
final class RaftWatchdog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftWatchdog.class);
  static final long STEP_MILLIS = 250;

  /** Far longer than it takes to load a snapshot. */
  private static final int MOST_STEPS_WITHOUT_NEXT_ENTRY = 120;

  private static final int STEPS_PER_SNAPSHOT_CHECK = 20;
  private static final String LOG_WORKER = "SegmentedRaftLogWorker";

  private final RaftServer.Division raft;
  private final RaftMachine machine;
  private volatile @Nullable String stoppage;
  private volatile boolean closed;
  private int stepsWithoutNextEntry;

  RaftWatchdog(RaftServer.Division raft, RaftMachine machine, long stepMillis) {
    this.raft = raft;
    this.machine = machine;
    Thread.ofPlatform().name("ledger-vigil").daemon().start(() -> run(stepMillis));
  }

  /**
   * Starts a server, or else closes it. If its log does not open, Ratis leaves a thread behind that
   * holds the log's buffer, and a start is tried every second while a disk is full.
   */
  static RaftServer start(RaftServer.Builder builder) throws IOException {
    ThreadGroup group = new ThreadGroup("ledger");
    FutureTask<RaftServer> start = new FutureTask<>(() -> started(builder.build()));
    Thread.ofPlatform().group(group).name("ledger-start").daemon().start(start);
    try {
      return start.get();
    } catch (ExecutionException | InterruptedException failure) {
      threads(group, "-cacheEviction-").forEach(Thread::interrupt);
      throw new IOException(requireNonNullElse(failure.getCause(), failure));
    }
  }

  private static RaftServer started(RaftServer server) throws IOException {
    try {
      server.start();
      return server;
    } catch (IOException | RuntimeException failure) {
      server.close();
      throw failure;
    }
  }

  private static List<Thread> threads(ThreadGroup group, String namePart) {
    Thread[] threads = new Thread[2 * group.activeCount() + 16];
    return Arrays.stream(threads, 0, group.enumerate(threads))
        .filter(thread -> thread.getName().contains(namePart))
        .toList();
  }

  /** Throws if only a new start will help. */
  void check() throws IOException {
    String why = stoppage;
    if (why != null) {
      throw new IOException("Ratis " + why);
    }
  }

  private void run(long stepMillis) {
    for (long step = 0; !closed; step++) {
      Fiber.sleepNanos(TimeUnit.MILLISECONDS.toNanos(stepMillis));
      try {
        watchRole();
        watchApplying();
        watchLogWorker();
        if (step % STEPS_PER_SNAPSHOT_CHECK == 0 && offersSnapshot()) {
          machine.mendSnapshot();
        }
      } catch (IOException | RuntimeException failure) {
        LOG.debug("The disk is failing, or this life of the member is ending", failure);
      }
    }
  }

  private void watchRole() throws IOException {
    if (!hasLostItsThread()) {
      return;
    }
    if (raft.getInfo().isCandidate()) {
      withdraw();
    }
    if (hasLostItsThread()) {
      stoppage = "has lost the thread of its role, " + raft.getInfo().getCurrentRole();
    }
  }

  /** Ratis changes roles, and starts their threads, under this lock. */
  private boolean hasLostItsThread() {
    synchronized (raft) {
      DivisionInfo info = raft.getInfo();
      String wanted =
          info.isLeader()
              ? "-LeaderStateImpl"
              : info.isCandidate() ? "-LeaderElection" : "-FollowerState";
      return info.isAlive() && threads(raft.getThreadGroup(), wanted).isEmpty();
    }
  }

  /**
   * Asked for its vote, a candidate becomes a follower, whose timer runs again. It asks in its own
   * name and with an empty log, so nobody gains a vote. A new start would do too, but the ledger
   * would then wait for every absent member.
   */
  private void withdraw() throws IOException {
    LOG.warn("The ledger member {} could not save its vote, and stands again", raft.getId());
    raft.getRaftServer()
        .requestVote(
            RequestVoteRequestProto.newBuilder()
                .setServerRequest(
                    ClientProtoUtils.toRaftRpcRequestProtoBuilder(raft.getMemberId(), raft.getId()))
                .setCandidateTerm(raft.getInfo().getCurrentTerm())
                .build());
  }

  /** Ratis forgets to load a snapshot that arrives just as it finishes loading another. */
  private void watchApplying() {
    long next = raft.getInfo().getLastAppliedIndex() + 1;
    boolean lacking =
        next <= raft.getRaftLog().getLastCommittedIndex()
            && raft.getRaftLog().getTermIndex(next) == null;
    stepsWithoutNextEntry = lacking ? stepsWithoutNextEntry + 1 : 0;
    if (stepsWithoutNextEntry > MOST_STEPS_WITHOUT_NEXT_ENTRY) {
      stoppage = "waits for entry " + next + ", which its log does not hold";
    }
  }

  /**
   * An error that is no exception ends the work on the log, and nothing is told. Its thread then
   * waits idle in its pool, which is under the group that {@link #start} made.
   */
  private void watchLogWorker() {
    boolean idle =
        threads(raft.getThreadGroup().getParent().getParent(), LOG_WORKER).stream()
            .filter(thread -> thread.getState() == Thread.State.WAITING)
            .map(Thread::getStackTrace)
            .anyMatch(
                stack ->
                    stack.length > 0
                        && Arrays.stream(stack)
                            .noneMatch(frame -> frame.getClassName().contains(LOG_WORKER)));
    if (idle) {
      stoppage = "has lost the worker that writes its log";
    }
  }

  private boolean offersSnapshot() {
    var snapshot = machine.getLatestSnapshot();
    long[] wanted = raft.getInfo().getFollowerNextIndices();
    return snapshot != null
        && wanted != null
        && Arrays.stream(wanted).anyMatch(next -> next <= snapshot.getIndex());
  }

  @Override
  public void close() {
    closed = true;
  }
}
