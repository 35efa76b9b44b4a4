package dev.hindsight.operators.spill;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Sorts records, which are arrays of fields, by the bytes of their first field. Records with equal
 * keys keep their order. It holds two chunks: one that fills while the other is sorted and written.
 */
public final class ExternalSort implements AutoCloseable {
  private static final int BYTES_PER_ARRAY = 24;

  /** As it is given and as its chunk grows; and again as that is sorted and written. */
  private static final int COPIES_OF_RECORD = 4;

  /** Of the records that the merge hands over at a time. */
  private static final int PIECE_BYTES = 1 << 20;

  private interface Task {
    List<byte[][]> run() throws IOException;
  }

  /** A sorted list in the merge, and its next record. */
  private static final class Head implements Comparable<Head> {
    final int number;
    final SpillFile.Reader reader;
    byte[][] record;

    Head(int number, SpillFile.Reader reader, byte[][] record) {
      this.number = number;
      this.reader = reader;
      this.record = record;
    }

    @Override
    public int compareTo(Head other) {
      int order = Arrays.compareUnsigned(record[0], other.record[0]);
      return order != 0 ? order : Integer.compare(number, other.number);
    }
  }

  private final Path folder;
  private final long chunkBytes;
  private final MemoryAccount.Holding memory;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("spill").factory());
  private CompletableFuture<List<byte[][]>> pending = CompletableFuture.completedFuture(List.of());
  private Chunk filling = new Chunk();
  private Chunk writing = new Chunk();
  private @Nullable Iterator<byte[][]> piece;

  /** Of the chunk that is filling. */
  private long longestRecord;

  /** What the merge will hold for the chunks that were written. */
  private long mergeBytes;

  private long passingBytes;

  // Only the sort's thread touches these.
  private final List<SpillFile.Reader> written = new ArrayList<>();
  private final PriorityQueue<Head> heads = new PriorityQueue<>();
  private @Nullable SpillFile file;

  public ExternalSort(Path folder, long chunkBytes, MemoryAccount account) {
    memory = account.open();
    this.folder = folder;
    this.chunkBytes = chunkBytes;
  }

  /** Adds a record. None may be added once {@link #next} has been called. */
  public void add(byte[]... record) {
    longestRecord = Math.max(longestRecord, bytes(record));
    passingBytes = Math.max(passingBytes, COPIES_OF_RECORD * longestRecord);
    memory.resize(filling.bytesHeld() + writing.bytesHeld() + passingBytes);
    filling.add(record);
    if (filling.isFull(chunkBytes)) {
      mergeBytes += SpillFile.bytesToRead(longestRecord);
      longestRecord = 0;
      Chunk full = filling;
      start(
          () -> {
            file = file == null ? new SpillFile(folder) : file;
            written.add(file.write(full.sorted()));
            full.clear();
            return List.of();
          });
      filling = writing;
      writing = full;
    }
  }

  /** The next record in order, or null after the last. */
  public byte @Nullable [][] next() {
    if (piece == null) {
      Chunk last = filling;
      memory.resize(last.bytesHeld() + mergeBytes + passingBytes / 2);
      start(() -> beginMerge(last));
      writing = new Chunk();
      piece = Collections.emptyIterator();
    }
    if (!piece.hasNext()) {
      piece = start(this::merge).iterator();
    }
    return piece.hasNext() ? piece.next() : null;
  }

  /** Waits for the task before, starts this one, and returns what that one gave. */
  private List<byte[][]> start(Task task) {
    List<byte[][]> before = Fiber.await(pending);
    pending =
        CompletableFuture.supplyAsync(
            () -> {
              try {
                return task.run();
              } catch (IOException failure) {
                throw new HindsightException(
                    ErrorCode.MEMORY_LIMIT,
                    "the query does not fit in memory, and the gateway's disk failed it: "
                        + failure,
                    failure);
              }
            },
            thread);
    return before;
  }

  private List<byte[][]> beginMerge(Chunk last) throws IOException {
    written.add(last.sorted());
    for (SpillFile.Reader reader : written) {
      byte[][] first = reader.next();
      if (first != null) {
        heads.add(new Head(heads.size(), reader, first));
      }
    }
    return merge();
  }

  private List<byte[][]> merge() throws IOException {
    List<byte[][]> merged = new ArrayList<>();
    for (long bytes = 0; bytes < PIECE_BYTES && !heads.isEmpty(); ) {
      Head least = heads.remove();
      merged.add(least.record);
      bytes += bytes(least.record);
      byte[][] next = least.reader.next();
      if (next != null) {
        least.record = next;
        heads.add(least);
      }
    }
    return merged;
  }

  private static long bytes(byte[][] record) {
    long bytes = BYTES_PER_ARRAY;
    for (byte[] field : record) {
      bytes += BYTES_PER_ARRAY + field.length;
    }
    return bytes;
  }

  /** Frees the file, once any task that is under way has ended. */
  @Override
  public void close() {
    memory.close();
    pending = CompletableFuture.completedFuture(List.of());
    start(
        () -> {
          if (file != null) {
            file.close();
          }
          return List.of();
        });
    thread.shutdown();
  }
}
