package dev.hindsight.replica;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.replica.folder.Commit;
import dev.hindsight.replica.folder.LogEntry;
import dev.hindsight.replica.folder.Provenance;
import dev.hindsight.simulation.Simulator;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.WritePart;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * An open shard's folder, which loses what was not synced. Its data is the list of the commits
 * applied.
 */
final class SimulatedDisk implements ShardDisk {
  /** What outlives a process: flushed data, the log, and the note of what they are of. */
  static final class Platter {
    final List<Commit> flushed = new ArrayList<>();
    final List<LogEntry> log = new ArrayList<>();
    Provenance provenance;

    Platter copy() {
      Platter copy = new Platter();
      copy.flushed.addAll(flushed);
      copy.log.addAll(log);
      copy.provenance = provenance;
      return copy;
    }

    List<ShardCommits.Link> links() {
      return commitsIn(log.stream()).map(Commit::link).toList();
    }

    long lastCommit() {
      return links().stream().map(ShardCommits.Link::version).reduce(versionOf(flushed), Math::max);
    }

    Map<WriteId, WritePart> staged() {
      Map<WriteId, WritePart> staged = new LinkedHashMap<>();
      log.forEach(entry -> entry.updateStaged(staged));
      return staged;
    }
  }

  final List<Commit> data;
  private final SimulatedNode node;
  private final Simulator.Host host;
  private final Platter platter;
  private final Consumer<Commit> onApply;
  private final List<LogEntry> unsynced = new ArrayList<>();
  private boolean closed;

  SimulatedDisk(SimulatedNode node, Platter platter, Consumer<Commit> onApply) {
    this.node = node;
    this.platter = platter;
    this.onApply = onApply;
    host = node.host();
    data = new ArrayList<>(platter.flushed);
    commitsIn(platter.log.stream())
        .filter(commit -> commit.link().previous() == applied())
        .forEach(data::add);
  }

  static long versionOf(List<Commit> commits) {
    return commits.isEmpty() ? 0 : commits.getLast().link().version();
  }

  private static Stream<Commit> commitsIn(Stream<LogEntry> log) {
    return log.flatMap(
        entry ->
            entry instanceof LogEntry.Applied(Commit commit) ? Stream.of(commit) : Stream.empty());
  }

  /** Flushes the data and forgets the history, so that a peer that is behind needs a copy. */
  void compact() {
    write();
    flush();
    Map<WriteId, WritePart> open = platter.staged();
    platter.log.clear();
    open.forEach((id, batch) -> platter.log.add(new LogEntry.Staged(id, batch)));
  }

  void close() {
    write();
    closed = true;
  }

  private void requireOpen() {
    if (closed) {
      throw new HindsightException(ErrorCode.NOT_READY, "the folder is closed");
    }
  }

  private void flush() {
    requireOpen();
    platter.flushed.clear();
    platter.flushed.addAll(data);
  }

  private void write() {
    requireOpen();
    platter.log.addAll(unsynced);
    unsynced.clear();
  }

  @Override
  public long applied() {
    return versionOf(data);
  }

  @Override
  public Map<WriteId, WritePart> takeStaged() {
    return platter.staged();
  }

  @Override
  public CompletableFuture<Void> stage(WriteId id, WritePart batch, List<String> peers) {
    unsynced.add(new LogEntry.Staged(id, batch));
    return batch.hasFiles()
        ? sync()
            .thenRunAsync(() -> {}, task -> host.afterMicros(1_000 * node.preparingMillis, task))
        : sync();
  }

  @Override
  public void drop(WriteId id) {
    unsynced.add(new LogEntry.Dropped(id));
  }

  @Override
  public CompletableFuture<Void> apply(Commit commit, List<String> peers) {
    onApply.accept(commit);
    long began = host.nowMicros();
    Runnable apply =
        () -> {
          node.onApplied.accept(host.nowMicros() - began);
          data.add(commit);
          unsynced.add(new LogEntry.Applied(commit));
        };
    if (commit.batch().hasFiles()) {
      return CompletableFuture.runAsync(
          apply, task -> host.afterMicros(1_000 * node.applyingMillis, task));
    }
    return CompletableFuture.runAsync(
        apply, node.random().nextInt(8) == 0 ? host::soon : Runnable::run);
  }

  @Override
  public CompletableFuture<Void> sync() {
    return CompletableFuture.runAsync(this::write, host::soon);
  }

  @Override
  public CompletableFuture<Void> syncCaughtUp(List<String> peers) {
    return sync();
  }

  @Override
  public CompletableFuture<List<Commit>> history(long afterVersion) {
    List<Commit> commits = new ArrayList<>();
    commitsIn(Stream.concat(platter.log.stream(), unsynced.stream()))
        .filter(commit -> commit.link().previous() == Math.max(afterVersion, versionOf(commits)))
        .limit(16)
        .forEach(commits::add);
    return CompletableFuture.completedFuture(commits);
  }

  @Override
  public CompletableFuture<Void> copy(String peer, int source, ReplicaRequest.Borrow request) {
    return node.borrow(peer, source, request)
        .thenAccept(
            commits -> {
              data.clear();
              data.addAll(commits);
              flush();
            });
  }
}
