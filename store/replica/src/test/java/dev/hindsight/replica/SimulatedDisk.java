package dev.hindsight.replica;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.storage.ShardView;
import dev.hindsight.writer.protocol.WritePart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A disk that loses what was not synced. Its data is the list of the commits applied. */
final class SimulatedDisk implements SurveyedShard {
  /** What outlives a process: flushed data, and the log. */
  record Platter(List<Commit> flushed, List<LogEntry> log) {
    static Platter blank() {
      return new Platter(new ArrayList<>(), new ArrayList<>());
    }

    Platter copy() {
      return new Platter(new ArrayList<>(flushed), new ArrayList<>(log));
    }
  }

  final List<Commit> data;
  private final Simulator simulator;
  private final Simulator.Host host;
  private final Platter platter;
  private final BiFunction<String, Integer, SimulatedDisk> peers;
  private final Map<WriteId, WritePart> staged = new HashMap<>();
  private final List<LogEntry> unsynced = new ArrayList<>();
  private CompletableFuture<Void> nextSync = new CompletableFuture<>();

  /** Whether a sync ends before it returns, as for a caller that blocks. */
  boolean syncsAtOnce;

  int copies;
  int syncs;

  SimulatedDisk(
      Simulator simulator,
      Simulator.Host host,
      Platter platter,
      BiFunction<String, Integer, SimulatedDisk> peers) {
    this.simulator = simulator;
    this.host = host;
    this.platter = platter;
    this.peers = peers;
    data = new ArrayList<>(platter.flushed());
    for (LogEntry entry : platter.log()) {
      entry.updateStaged(staged);
      if (entry instanceof LogEntry.Applied(Commit commit)
          && commit.link().previous() == applied()) {
        data.add(commit);
      }
    }
  }

  /** Flushes the data and forgets the history, so that a peer that is behind needs a copy. */
  void compact() {
    write();
    flush();
    Map<WriteId, WritePart> open = new LinkedHashMap<>();
    platter.log().forEach(entry -> entry.updateStaged(open));
    platter.log().clear();
    open.forEach((id, batch) -> platter.log().add(new LogEntry.Staged(id, batch)));
  }

  private void flush() {
    platter.flushed().clear();
    platter.flushed().addAll(data);
  }

  private void write() {
    platter.log().addAll(unsynced);
    unsynced.clear();
    CompletableFuture<Void> done = nextSync;
    nextSync = new CompletableFuture<>();
    done.complete(null);
  }

  @Override
  public CompletableFuture<Void> syncCaughtUp(List<String> peers) {
    return sync();
  }

  @Override
  public CompletableFuture<Void> nextSync() {
    return nextSync;
  }

  @Override
  public long applied() {
    return data.isEmpty() ? 0 : data.getLast().link().version();
  }

  @Override
  public Map<WriteId, WritePart> takeStaged() {
    return staged;
  }

  @Override
  public CompletableFuture<Void> stage(WriteId id, WritePart batch, List<String> nodes) {
    unsynced.add(new LogEntry.Staged(id, batch));
    return nextSync;
  }

  @Override
  public void drop(WriteId id) {
    unsynced.add(new LogEntry.Dropped(id));
  }

  @Override
  public CompletableFuture<Void> apply(Commit commit, List<String> nodes) {
    Runnable apply =
        () -> {
          data.add(commit);
          unsynced.add(new LogEntry.Applied(commit));
        };
    return CompletableFuture.runAsync(
        apply, simulator.random.nextInt(8) == 0 ? this::later : Runnable::run);
  }

  @Override
  public CompletableFuture<Void> sync() {
    syncs++;
    return CompletableFuture.runAsync(this::write, syncsAtOnce ? Runnable::run : this::later);
  }

  private void later(Runnable task) {
    host.after(simulator.delay(), task);
  }

  @Override
  public CompletableFuture<List<Commit>> history(long afterVersion) {
    List<Commit> commits = new ArrayList<>();
    long version = afterVersion;
    for (LogEntry entry : Stream.concat(platter.log().stream(), unsynced.stream()).toList()) {
      if (entry instanceof LogEntry.Applied(Commit commit)
          && commit.link().previous() == version
          && commits.size() < 16) {
        commits.add(commit);
        version = commit.link().version();
      }
    }
    return CompletableFuture.completedFuture(commits);
  }

  @Override
  public CompletableFuture<Void> copy(String node, int source, long leastVersion) {
    return simulator
        .call(
            host,
            node,
            "copy",
            1_000,
            ErrorCode.NODE_UNREACHABLE,
            () ->
                CompletableFuture.supplyAsync(
                    () -> peers.apply(node, source).lend(leastVersion), Runnable::run))
        .thenAccept(
            commits -> {
              copies++;
              data.clear();
              data.addAll(commits);
              flush();
            });
  }

  @Override
  public void readLog(Consumer<LogEntry> reader) {
    Stream.concat(platter.log().stream(), unsynced.stream()).forEach(reader);
  }

  @Override
  public ShardView view(long version) {
    return ShardView.empty();
  }

  @Override
  public void preview(WritePart batch, Consumer<ShardView> reader) {}

  private List<Commit> lend(long leastVersion) {
    if (applied() < leastVersion) {
      throw new HindsightException(ErrorCode.NOT_READY, "behind");
    }
    return List.copyOf(data);
  }
}
