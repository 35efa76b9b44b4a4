package dev.hindsight.ledger.raft;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Folders;
import dev.hindsight.core.Time;
import dev.hindsight.ledger.leader.LogStateMachine;
import dev.hindsight.ledger.log.Proposal;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds a {@link LogStateMachine} from Ratis. An entry is a proposal, and a snapshot is an image.
 */
final class RaftMachine extends BaseStateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(RaftMachine.class);

  /** After a failed snapshot Ratis asks again with every entry, and each try holds up writes. */
  private static final long SNAPSHOT_REST_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final SimpleStateMachineStorage storage =
      new SimpleStateMachineStorage() {
        @Override
        public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) throws IOException {
          RaftFiles.dropOldSnapshots(requireNonNull(getSnapshotFile(0, 0).toPath().getParent()));
        }
      };
  private final MemberFolder folder;
  private final LogStateMachine machine;
  private final Runnable onLogFailure;
  private final AtomicLong commandsSinceSnapshot = new AtomicLong();
  private volatile @Nullable SnapshotInfo latestSnapshot;
  private long restUntilNanos = Time.nanos();

  RaftMachine(MemberFolder folder, LogStateMachine machine, Runnable onLogFailure) {
    this.folder = folder;
    this.machine = machine;
    this.onLogFailure = onLogFailure;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, group, raftStorage);
    storage.init(raftStorage);
    load();
  }

  /** It comes before the append fails. Ratis never writes this log again. */
  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    onLogFailure.run();
  }

  /** Ratis pauses the machine before it puts a leader's snapshot in place. */
  @Override
  public synchronized void pause() {
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public void reinitialize() throws IOException {
    load();
  }

  private synchronized void load() throws IOException {
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    if (snapshot != null) {
      Path file = snapshot.getFile().getPath();
      machine.restore(MemberFolder.readSnapshot(file));
      // Ratis does not sync a snapshot that it has received.
      Folders.sync(file);
      Folders.sync(requireNonNull(file.getParent()));
      // With a digest from now, a follower refuses the file if it is damaged later.
      latestSnapshot =
          new SingleFileSnapshotInfo(
              new FileInfo(file, MD5FileUtil.computeMd5ForFile(file.toFile())),
              snapshot.getTermIndex());
      setLastAppliedTermIndex(snapshot.getTermIndex());
      commandsSinceSnapshot.set(0);
    }
    getLifeCycle().startAndTransition(() -> {});
  }

  @Override
  public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    syncNamesIfLeading(transaction);
    LogEntryProto entry = transaction.getLogEntry();
    commandsSinceSnapshot.addAndGet(
        machine.commit(entry.getTerm(), Proposal.decode(StoredLog.contentOf(entry))));
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  /** A leader counts its own log towards a commit. Followers sync before they acknowledge. */
  private void syncNamesIfLeading(TransactionContext transaction) {
    try {
      if (transaction.getServerRole() == RaftPeerRole.LEADER) {
        folder.syncNames();
      }
    } catch (IOException failure) {
      onLogFailure.run();
    }
  }

  /** Whether Ratis has put a leader's snapshot in place, and has yet to load it. */
  boolean isPaused() {
    return getLifeCycleState() != LifeCycle.State.RUNNING;
  }

  long commandsSinceSnapshot() {
    return commandsSinceSnapshot.get();
  }

  /** Ratis would offer a damaged snapshot for ever. */
  void mendSnapshot() throws IOException {
    SnapshotInfo snapshot = requireNonNull(latestSnapshot);
    try {
      MemberFolder.readSnapshot(snapshot.getFiles().getFirst().getPath());
    } catch (IOException damaged) {
      LOG.warn("The ledger's snapshot is written anew: {}", damaged.toString());
      takeSnapshot();
    }
  }

  /** It holds up applying, and no reader. */
  @Override
  public synchronized long takeSnapshot() throws IOException {
    if (Time.nanos() - restUntilNanos < 0 || isPaused()) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    try {
      return writeSnapshot();
    } catch (IOException failure) {
      restUntilNanos = Time.nanos() + SNAPSHOT_REST_NANOS;
      throw failure;
    }
  }

  private long writeSnapshot() throws IOException {
    TermIndex last = getLastAppliedTermIndex();
    File file = storage.getSnapshotFile(last.getTerm(), last.getIndex());
    MemberFolder.writeSnapshot(file.toPath(), machine.image());
    latestSnapshot =
        new SingleFileSnapshotInfo(
            new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file)), last);
    commandsSinceSnapshot.set(0);
    return last.getIndex();
  }

  /** Ratis asks on every append, and its storage lists the folder each time that it has none. */
  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return latestSnapshot;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }
}
