package dev.hindsight.replica.folder;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.folder.LogParts.Encoded;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A shard's staged batches and recent commits, on disk. It is the write-ahead log of the shard's
 * data, and the history that peers catch up from.
 *
 * <p>Any thread appends to a buffer. The log's own thread writes the buffer with one sync for all
 * who asked meanwhile. Entries that could not be written stay in the buffer for the next try.
 */
public final class StagingLog implements AutoCloseable {
  public static final String FOLDER = "log";
  private static final long FULL_BYTES = 16 << 20;

  private final LogParts parts;
  private final ExecutorService thread;
  private List<Encoded> buffer = new ArrayList<>();
  private long bufferBytes;
  private CompletableFuture<Void> nextSync = new CompletableFuture<>();
  private boolean syncDue;

  public StagingLog(Path folder, Consumer<LogEntry> replay) throws IOException {
    parts = new LogParts(folder, replay);
    thread =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("staging-log").factory());
  }

  /** Adds an entry, and gives the {@link #nextSync}, with which it becomes durable. */
  public CompletableFuture<Void> append(LogEntry entry) {
    Encoded encoded = new Encoded(entry, entry.encode());
    synchronized (this) {
      buffer.add(encoded);
      bufferBytes += encoded.payload().length;
      return nextSync;
    }
  }

  private synchronized CompletableFuture<Void> nextSync() {
    return nextSync;
  }

  /** Whether so much is unwritten that nothing should be added before a sync has succeeded. */
  public synchronized boolean isFull() {
    return bufferBytes >= FULL_BYTES;
  }

  /** Completes once every entry appended before the call is durable. */
  public CompletableFuture<Void> sync() {
    CompletableFuture<Void> synced;
    synchronized (this) {
      synced = nextSync;
      if (syncDue) {
        return synced;
      }
      syncDue = true;
    }
    try {
      thread.execute(() -> write(synced));
    } catch (RejectedExecutionException closed) {
      synced.completeExceptionally(closed());
    }
    return synced;
  }

  private void write(CompletableFuture<Void> synced) {
    List<Encoded> entries;
    synchronized (this) {
      entries = buffer;
      buffer = new ArrayList<>();
      nextSync = new CompletableFuture<>();
      syncDue = false;
    }
    try {
      if (!entries.isEmpty()) {
        parts.append(entries);
      }
      release(entries);
      synced.complete(null);
    } catch (IOException | RuntimeException | OutOfMemoryError failure) {
      keepForRetry(entries);
      synced.completeExceptionally(
          new HindsightException(
              ErrorCode.NOT_READY, "a replica cannot write its log: " + failure));
    }
  }

  private synchronized void release(List<Encoded> entries) {
    entries.forEach(encoded -> bufferBytes -= encoded.payload().length);
  }

  /** Stagers are told of the failure, so only their entries may be given up. */
  private synchronized void keepForRetry(List<Encoded> entries) {
    Map<Boolean, List<Encoded>> staged =
        entries.stream()
            .collect(Collectors.partitioningBy(e -> e.entry() instanceof LogEntry.Staged));
    release(staged.getOrDefault(true, List.of()));
    buffer.addAll(0, staged.getOrDefault(false, List.of()));
  }

  /** The unbroken run of commits after a version, up to the size of an answer to a peer. */
  public CompletableFuture<List<Commit>> history(long afterVersion) {
    return Blocking.call(
        thread,
        () -> {
          Chain chain = new Chain(afterVersion);
          parts.scan(afterVersion, chain::offer);
          unwritten().forEach(chain::offer);
          return chain.commits;
        });
  }

  private synchronized List<LogEntry> unwritten() {
    return buffer.stream().map(Encoded::entry).toList();
  }

  private static final class Chain {
    final List<Commit> commits = new ArrayList<>();
    private long version;
    private long bytes;

    Chain(long version) {
      this.version = version;
    }

    /** Returns whether there is room for more. */
    boolean offer(LogEntry entry) {
      if (bytes < PullResponse.FULL_BYTES
          && entry instanceof LogEntry.Applied(Commit commit)
          && commit.link().previous() == version) {
        commits.add(commit);
        version = commit.link().version();
        bytes += commit.batch().weight();
      }
      return bytes < PullResponse.FULL_BYTES;
    }
  }

  /** See {@link LogParts#surplus}. */
  public CompletableFuture<List<LogParts.Span>> surplus() {
    return Blocking.call(thread, parts::surplus);
  }

  public CompletableFuture<Void> delete(LogParts.Span span) {
    return Blocking.run(thread, () -> parts.delete(span.part()));
  }

  /** Fails as {@code CORRUPT} on finding damage. */
  public CompletableFuture<Void> scrub() {
    return Blocking.run(thread, parts::scrub);
  }

  private static HindsightException closed() {
    return new HindsightException(ErrorCode.NOT_READY, "the replica is stopping");
  }

  /** Writes what is buffered if it can, and waits for the log's thread to end. */
  @Override
  public void close() throws IOException {
    sync();
    thread.close();
    nextSync().completeExceptionally(closed());
    parts.close();
  }
}
