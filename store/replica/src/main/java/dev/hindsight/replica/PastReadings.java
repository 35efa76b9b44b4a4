package dev.hindsight.replica;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.storage.Extract;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.storage.StoredView;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.SegmentFile;
import dev.hindsight.writer.protocol.Timers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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

  private final Path folder;
  private final Shard shard;
  private final DataFolders data;
  private final KeptStates kept;

  /** Those that wait to be asked again. Whoever removes one owns it. */
  private final Map<Long, Reading> waiting = new ConcurrentHashMap<>();

  private volatile boolean closed;

  PastReadings(Path folder, Shard shard, DataFolders data, KeptStates kept) {
    this.folder = folder;
    this.shard = shard;
    this.data = data;
    this.kept = kept;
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
        reading.lapsesMillis = Timers.SYSTEM.nowMillis() + IDLE_MILLIS;
        waiting.put(request.reading(), reading);
      } else {
        reading.close();
      }
    }
  }

  private Reading open(ReplicaRequest.ReadKept request) throws IOException {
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
    long endMillis = Timers.SYSTEM.nowMillis() + ReplicaRequest.ReadKept.PATIENCE_MILLIS;
    Runnable check =
        () -> {
          if (closed || Timers.SYSTEM.nowMillis() > endMillis) {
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
    closeUntil(Timers.SYSTEM.nowMillis());
  }

  private void closeUntil(long millis) throws IOException {
    for (Map.Entry<Long, Reading> each : Map.copyOf(waiting).entrySet()) {
      if (each.getValue().lapsesMillis <= millis
          && waiting.remove(each.getKey(), each.getValue())) {
        each.getValue().close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    closed = true;
    closeUntil(Long.MAX_VALUE);
  }

  private static final class Reading {
    final @Nullable Path file;
    private final Path folder;
    volatile long lapsesMillis;

    Reading(@Nullable Path file, Path folder) {
      this.file = file;
      this.folder = folder;
    }

    void close() throws IOException {
      Folders.delete(folder);
    }
  }
}
