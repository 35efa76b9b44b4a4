package dev.hindsight.replica;

import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.replica.folder.Blocking;
import dev.hindsight.replica.folder.Commit;
import dev.hindsight.replica.folder.Loans;
import dev.hindsight.replica.folder.LogEntry;
import dev.hindsight.replica.folder.LogParts;
import dev.hindsight.replica.folder.PeerFiles;
import dev.hindsight.replica.folder.StagedSegments;
import dev.hindsight.replica.folder.StagingLog;
import dev.hindsight.replica.history.RetainedHistory;
import dev.hindsight.storage.DiskReserve;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.storage.StoredView;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LoopClock;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.protocol.BulkMark;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.SegmentFile;
import dev.hindsight.writer.protocol.WritePart;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * A shard's folder: {@link DataFolders data}, the {@link StagingLog}, the {@link RetainedHistory}
 * and the {@link StagedSegments}.
 */
public final class LocalShard implements ShardDisk, AutoCloseable {
  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  /** A larger batch would hold up the event loop that delivered it. */
  private static final int INLINE_BYTES = 16 << 10;

  private static final int ROUNDS_PER_LOG_SCRUB = 5;

  private final Path folder;
  private final PeerFiles peers;
  private final CompletableFuture<HindsightException> failure = new CompletableFuture<>();
  private final Loans loans = new Loans();
  private final StagedSegments shelf;
  private final DataFolders data;
  private final StagingLog log;
  private final RetainedHistory past;
  private final PastReadings readings;

  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("shard-files-", 0).factory());

  /**
   * A load may be applied or dropped while it is still being prepared. Its late record must not be
   * the last, or the log would be kept for it.
   */
  private final Set<WriteId> undecidedLoads = new HashSet<>();

  private Map<WriteId, WritePart> staged = new HashMap<>();
  private volatile long lastLoadVersion;
  private volatile boolean awaitsLoad;
  private int rounds;

  /** Opens or makes the folder, and applies the log's commits that the data lacks. It blocks. */
  public LocalShard(Path folder, Shard shard, long history, Network network) throws IOException {

    this.folder = folder;
    peers = new PeerFiles(network);
    shelf = new StagedSegments(folder.resolve(StagedSegments.FOLDER), shard.id(), peers);
    Folders.delete(folder.resolve("readings"));
    past = new RetainedHistory(folder, shard, history, peers, this::applied, threads);
    data = new DataFolders(folder, shard, failure::complete, past.changes::save);
    readings =
        new PastReadings(
            folder.resolve("readings"), shard, data, past.kept, LoopClock.CALLERS::nowMillis);
    try {
      log = new StagingLog(folder.resolve(StagingLog.FOLDER), this::replay);
    } catch (IOException | RuntimeException cause) {
      data.close();
      throw cause;
    }
    staged.forEach(this::pin);
  }

  private void replay(LogEntry entry) {
    entry.updateStaged(staged);
    if (entry instanceof LogEntry.Applied(Commit commit)
        && commit.link().previous() == applied()
        && hasFiles(commit.batch())) {
      store(commit, decode(commit.batch()));
    }
  }

  private boolean hasFiles(WritePart batch) {
    try {
      shelf.obtain(batch.files(), List.of());
      return true;
    } catch (IOException | HindsightException missing) {
      return false;
    }
  }

  private void pin(WriteId id, WritePart batch) {
    if (batch.hasFiles()) {
      shelf.pin(id, batch.files());
    }
  }

  /** Completes with the cause once the folder must be opened anew. */
  CompletableFuture<HindsightException> failure() {
    return failure;
  }

  StoredView view(long version) {
    return data.view(version);
  }

  /** Opens a view of a version without blocking. */
  CompletableFuture<StoredView> open(long version) {
    StoredView atHand = data.viewAtHand(version);
    return atHand != null
        ? CompletableFuture.completedFuture(atHand)
        : Blocking.call(threads, () -> view(version));
  }

  /** Of its data, and of the loads that have yet to commit. It blocks. */
  long bytes() {
    return store().diskBytes() + shelf.pendingBytes();
  }

  boolean isInRange() {
    return data.isInRange();
  }

  DataFolders data() {
    return data;
  }

  ShardStore store() {
    return data.store();
  }

  @Override
  public long applied() {
    return store().appliedVersion();
  }

  @Override
  public Map<WriteId, WritePart> takeStaged() {
    Map<WriteId, WritePart> taken = staged;
    staged = Map.of();
    return taken;
  }

  @Override
  public CompletableFuture<Void> stage(WriteId id, WritePart batch, List<String> nodes) {
    if (!batch.hasFiles()) {
      return log.append(new LogEntry.Staged(id, batch));
    }
    pin(id, batch);
    synchronized (undecidedLoads) {
      undecidedLoads.add(id);
    }
    return Blocking.run(threads, () -> prepare(batch, nodes))
        .thenCompose(_ -> logStaged(id, batch));
  }

  /** The slow part of a load. After its commit, every query on the shard would wait for it. */
  private void prepare(WritePart batch, List<String> nodes) throws IOException {
    shelf.obtain(batch.files(), nodes);
    store().prepare(changeOf(batch));
  }

  /** Whether the next commit is a load that is still being fetched or prepared here. */
  boolean awaitsLoad() {
    return awaitsLoad;
  }

  private CompletableFuture<Void> logStaged(WriteId id, WritePart batch) {
    CompletableFuture<Void> held;
    synchronized (undecidedLoads) {
      held = log.append(new LogEntry.Staged(id, batch));
      if (!undecidedLoads.contains(id)) {
        log.append(new LogEntry.Dropped(id));
      }
    }
    log.sync();
    return held;
  }

  private void logDecision(WriteId id, LogEntry entry) {
    synchronized (undecidedLoads) {
      undecidedLoads.remove(id);
      log.append(entry);
    }
  }

  @Override
  public void drop(WriteId id) {
    logDecision(id, new LogEntry.Dropped(id));
    shelf.unpin(id);
  }

  @Override
  public CompletableFuture<Void> apply(Commit commit, List<String> nodes) {
    WritePart batch = commit.batch();
    if (!batch.hasFiles() && batch.change().length <= INLINE_BYTES && !log.isFull()) {
      Decoded small = decode(batch);
      if (small.bulk.equals(BulkMark.NEVER) && small.change.clearedGraphs().isEmpty()) {
        storeAndLog(commit, small);
        return DONE;
      }
    }
    pin(commit.link().id(), batch);
    return Blocking.run(
        threads,
        () -> {
          if (log.isFull()) {
            Fiber.await(log.sync());
          }
          if (batch.hasFiles()) {
            awaitsLoad = !store().isPrepared(changeOf(batch));
            shelf.obtain(batch.files(), nodes);
          }
          storeAndLog(commit, decode(batch));
          shelf.unpin(commit.link().id());
        });
  }

  private void storeAndLog(Commit commit, Decoded decoded) {

    try {
      store(commit, decoded);
      logDecision(commit.link().id(), new LogEntry.Applied(commit));
    } catch (RuntimeException | Error cause) {
      failure.complete(HindsightException.of(cause));
      throw cause;
    }
  }

  private void store(Commit commit, Decoded decoded) {

    if (commit.batch().hasFiles()) {
      lastLoadVersion = commit.link().version();
      shelf.committed(commit.batch().files());
    }
    past.apply(commit, decoded.change, decoded.bulk, store());
    awaitsLoad = false;
  }

  private ShardChange changeOf(WritePart batch) {
    return decode(batch).change;
  }

  private record Decoded(ShardChange change, BulkMark bulk) {}

  private Decoded decode(WritePart batch) {
    Decoder in = new Decoder(batch.change());
    ShardChange change = ShardChange.decode(in);
    if (batch.hasFiles()) {
      change =
          change.withSegments(
              batch.subtracted().stream().map(shelf::path).toList(),
              batch.added().stream().map(shelf::path).toList());
    }
    return new Decoded(change, BulkMark.decode(in));
  }

  @Override
  public CompletableFuture<Void> sync() {
    return log.sync();
  }

  @Override
  public CompletableFuture<Void> syncCaughtUp(List<String> nodes) {
    return CompletableFuture.allOf(past.awaitLenders(nodes), syncData(nodes));
  }

  private CompletableFuture<Void> syncData(List<String> nodes) {
    return data.isFilling()
        ? Blocking.run(threads, () -> shelf.inherit(nodes))
            .thenCompose(_ -> sync())
            .thenCompose(_ -> Blocking.run(threads, data::endFilling))
        : sync();
  }

  @Override
  public CompletableFuture<List<Commit>> history(long afterVersion) {
    return log.history(afterVersion).whenComplete((_, cause) -> noteDamage(cause));
  }

  @Override
  public CompletableFuture<Void> copy(String node, int source, ReplicaRequest.Borrow request) {
    return Blocking.run(
        threads,
        () -> {
          data.copy(peers, node, source, request, past);
          awaitsLoad = false;
        });
  }

  CompletableFuture<Void> receive(ReplicaRequest.Upload upload) {
    return Blocking.run(
        threads,
        () -> {
          shelf.receive(upload);
          if (upload.offset() == 0) {
            store().expectLoad();
          }
        });
  }

  Path loadFile(SegmentFile file) {
    shelf.keep(file.load(), true);
    return shelf.path(file);
  }

  CompletableFuture<byte[]> uploads() {
    return Blocking.call(threads, shelf::uploads);
  }

  void keep(ReplicaRequest.LoadState load) {
    shelf.keep(load.load(), load.running());
  }

  CompletableFuture<byte[]> read(ReplicaRequest.ReadSegment request) {
    return Blocking.call(threads, () -> shelf.read(request.file(), request.offset()));
  }

  CompletableFuture<byte[]> lend(ReplicaRequest.Borrow request) {
    return Blocking.call(
        threads, () -> data.lend(loans, request.leastVersion(), past.kept).encode());
  }

  CompletableFuture<byte[]> read(ReplicaRequest.ReadCheckpoint request) {
    return Blocking.call(threads, () -> loans.read(request));
  }

  CompletableFuture<byte[]> read(ReplicaRequest.ReadKept request) {
    return past.readKept(() -> readings.read(request));
  }

  RetainedHistory past() {
    return past;
  }

  /** Looks for damage, and deletes what is no longer needed. It blocks; one thread at a time. */
  public void maintain(boolean caughtUp) throws IOException {
    try {
      store().scrub();
      readings.expire();
      shelf.noteFinished(() -> DiskReserve.spareBytes(folder.toFile()));

      if (caughtUp) {
        data.tidy();
      }
      // A peer that is copying will want the history that follows its checkpoint.
      if (!loans.expire()) {
        shelf.sweep(this::flushLoads);

        if (++rounds % ROUNDS_PER_LOG_SCRUB == 0) {
          trimLog();
          Fiber.await(log.scrub());
        }
      }
    } catch (HindsightException cause) {
      noteDamage(cause);
      throw cause;
    }
  }

  private void trimLog() {
    for (LogParts.Span span : Fiber.await(log.surplus())) {
      if (span.newestVersion() <= store().durableVersion()
          || span.newestVersion() <= store().flush()) {
        Fiber.await(log.delete(span));
      }
    }
  }

  /** Flushes only if it must, so that a full disk can shed the files of failed loads. */
  private void flushLoads() {
    if (store().durableVersion() < lastLoadVersion) {
      store().flush();
    }
  }

  private void noteDamage(@Nullable Throwable cause) {
    if (cause != null && HindsightException.of(cause).code() == ErrorCode.CORRUPT) {
      failure.complete(HindsightException.of(cause));
    }
  }

  /** Waits until nothing more is written to the folder. */
  @Override
  public void close() throws IOException {
    peers.stop();
    past.stop();
    threads.close();
    loans.close();
    readings.close();
    try {
      // If the log is what was damaged, the data may be the only record of the latest commits.
      if (failure.isDone() && !store().failure().isDone()) {
        store().flush();
      }
    } finally {
      data.close();
      past.changes.close();
      log.close();
    }
  }
}
