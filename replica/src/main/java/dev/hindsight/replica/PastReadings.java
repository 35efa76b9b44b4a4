package dev.hindsight.replica;

import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.storage.ShardView;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.Timers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Reads a shard at earlier versions for rollbacks, a page at a time. Methods block. */
final class PastReadings implements AutoCloseable {
  private static final int MOST_OPEN = 4;
  private static final int PAGE_BYTES = 1 << 20;
  private static final int ROWS = 1024;
  private static final long IDLE_MILLIS = 120_000;

  private final Path folder;
  private final Shard shard;
  private final DataFolders data;
  private final KeptStates kept;

  /** Those that wait to be asked again. Whoever removes one owns it. */
  private final Map<Long, Reading> waiting = new ConcurrentHashMap<>();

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
      Encoder quads = new Encoder(PAGE_BYTES);
      more = reading.fill(quads);
      return new Encoder(8).bool(more).followedBy(quads);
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
    try {
      return new Reading(data.view(request.version()), null, own);
    } catch (HindsightException failure) {
      if (failure.code() != ErrorCode.VERSION_GONE) {
        throw failure;
      }
    }
    try {
      if (!kept.install(request.version(), own)) {
        throw new HindsightException(
            ErrorCode.NOT_FOUND,
            "version %d is not kept; from before bulk writes there are: %s"
                .formatted(request.version(), kept.describe()));
      }
      ShardStore store = ShardStore.open(own);
      ShardView view = store.view(store.appliedVersion());
      return new Reading(
          shard.parent() == Shard.NO_PARENT ? view : new RangeView(view, shard), store, own);
    } catch (IOException | RuntimeException failure) {
      Folders.delete(own);
      throw failure;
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
    closeUntil(Long.MAX_VALUE);
  }

  private static final class Reading {
    private final ShardView view;
    private final @Nullable ShardStore store;
    private final Path folder;
    private final ShardView.Cursor cursor;
    private final int[][] columns = new int[4][ROWS];
    private int row = ROWS;
    private int rows = ROWS;
    volatile long lapsesMillis;

    Reading(ShardView view, @Nullable ShardStore store, Path folder) {
      this.view = view;
      this.store = store;
      this.folder = folder;
      cursor = view.cursor();
      cursor.seekQuads(ShardView.ANY, ShardView.ANY, ShardView.ANY, null);
    }

    /** Says whether more may follow. */
    boolean fill(Encoder page) {
      Slice term = new Slice();
      while (page.size() < PAGE_BYTES) {
        if (row == ROWS) {
          rows = cursor.next(columns[0], columns[1], columns[2], columns[3], 0, ROWS);
          row = 0;
          view.warmReads(columns[2].clone(), rows);
        }
        if (row == rows) {
          return false;
        }
        for (int[] column : columns) {
          view.read(column[row], term);
          page.slice(term);
        }
        row++;
      }
      return true;
    }

    void close() throws IOException {
      view.close();
      if (store != null) {
        store.close();
      }
      Folders.delete(folder);
    }
  }
}
