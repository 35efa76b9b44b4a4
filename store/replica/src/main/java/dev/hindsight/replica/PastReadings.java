package dev.hindsight.replica;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.replica.folder.RangeView;
import dev.hindsight.replica.history.RollbackCheckpoints;
import dev.hindsight.storage.Extract;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.storage.StoredView;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.SegmentFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes a shard at an earlier version as one segment, and hands that to a rollback page by page.
 * Methods block.
 */
final class PastReadings implements AutoCloseable {
  private static final int MOST_OPEN = 4;
  private static final int PAGE_BYTES = 1 << 20;
  private static final long RETRY_NANOS = 200_000_000;
  private static final long IDLE_MILLIS = 120_000;

  /**
   * A rollback asks for page after page, and says nothing if it is cancelled. A reading that is
   * idle for this long gives way to another, whose rollback waits twice as long.
   */
  private static final long ABANDONED_MILLIS = 5_000;

  private final Path folder;
  private final Shard shard;
  private final DataFolders data;
  private final RollbackCheckpoints kept;
  private final LongSupplier millis;

  /** Those that wait to be asked again. Whoever removes one owns it. */
  private final Map<Long, Reading> waiting = new ConcurrentHashMap<>();

  private volatile boolean closed;

  PastReadings(
      Path folder, Shard shard, DataFolders data, RollbackCheckpoints kept, LongSupplier millis) {
    this.folder = folder;
    this.shard = shard;
    this.data = data;
    this.kept = kept;
    this.millis = millis;
  }

  byte[] read(ReplicaRequest.ReadKept request) throws IOException {
    Reading reading = request.page() == 0 ? open(request) : waiting.remove(request.reading());
    if (reading == null) {
      throw new HindsightException(ErrorCode.NOT_READY, "the reading of a kept version has lapsed");
    }
    boolean more = false;
    try {
      byte[] page =
          reading.file == null
              ? new byte[0]
              : SegmentFile.readChunk(reading.file, request.page() * PAGE_BYTES, PAGE_BYTES);
      more = page.length == PAGE_BYTES;
      return new Encoder(page.length + 8).bool(more).bytes(page).toBytes();
    } finally {
      if (more) {
        reading.usedMillis = millis.getAsLong();
        waiting.put(request.reading(), reading);
      } else {
        reading.close();
      }
    }
  }

  private Reading open(ReplicaRequest.ReadKept request) throws IOException {
    closeUnusedSince(
        millis.getAsLong() - ABANDONED_MILLIS, Math.max(0, waiting.size() + 1 - MOST_OPEN));
    if (waiting.size() >= MOST_OPEN) {
      throw new HindsightException(ErrorCode.OVERLOADED, "too many rollbacks are under way");
    }
    Path own = folder.resolve(Long.toHexString(request.reading()));
    try (StoredView view = viewAt(request.version(), own)) {
      return new Reading(extract(view, Files.createDirectories(own.resolve("extract"))), own);
    } catch (IOException | RuntimeException failure) {
      Folders.delete(own);
      throw failure;
    }
  }

  private StoredView viewAt(long version, Path scratch) throws IOException {
    try {
      return data.view(version);
    } catch (HindsightException failure) {
      if (failure.code() != ErrorCode.VERSION_GONE) {
        throw failure;
      }
    }
    if (!kept.install(version, scratch)) {
      throw new HindsightException(
          ErrorCode.NOT_FOUND,
          "version %d is not kept; from before bulk writes there are: %s"
              .formatted(version, kept.describe()));
    }
    // Closing the store ends its merges, and leaves the view readable.
    try (ShardStore store = ShardStore.open(scratch)) {
      return RangeView.of(store.view(store.appliedVersion()), shard);
    }
  }

  /** Waits while the node writes other large extracts. Null for no quads. */
  private @Nullable Path extract(StoredView view, Path into) throws IOException {
    long endMillis = millis.getAsLong() + ReplicaRequest.ReadKept.PATIENCE_MILLIS;
    Runnable check =
        () -> {
          if (closed || millis.getAsLong() > endMillis) {
            throw new HindsightException(
                ErrorCode.NOT_READY, "a kept version was not read in time");
          }
        };
    while (true) {
      check.run();
      try {
        return view.extract(new Extract(_ -> true, _ -> true, check), into).orElse(null);
      } catch (HindsightException failure) {
        if (failure.code() != ErrorCode.OVERLOADED) {
          throw failure;
        }
        Fiber.sleepNanos(RETRY_NANOS);
      }
    }
  }

  /** Closes the readings that nobody has asked about for long. */
  void expire() throws IOException {
    closeUnusedSince(millis.getAsLong() - IDLE_MILLIS, Integer.MAX_VALUE);
  }

  /** Closes up to so many, the longest unused first. */
  private void closeUnusedSince(long since, int most) throws IOException {
    record Unused(long id, Reading reading, long millis) {}
    for (Unused each :
        waiting.entrySet().stream()
            .map(it -> new Unused(it.getKey(), it.getValue(), it.getValue().usedMillis))
            .filter(it -> it.millis <= since)
            .sorted(Comparator.comparingLong(Unused::millis))
            .limit(most)
            .toList()) {
      if (waiting.remove(each.id, each.reading)) {
        each.reading.close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    closed = true;
    closeUnusedSince(Long.MAX_VALUE, Integer.MAX_VALUE);
  }

  private static final class Reading {
    final @Nullable Path file;
    private final Path folder;
    volatile long usedMillis;

    Reading(@Nullable Path file, Path folder) {
      this.file = file;
      this.folder = folder;
    }

    void close() throws IOException {
      Folders.delete(folder);
    }
  }
}
