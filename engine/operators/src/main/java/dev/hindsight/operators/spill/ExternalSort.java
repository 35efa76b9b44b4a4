package dev.hindsight.operators.spill;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.wire.Fiber;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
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

  /** However little room there is, the merge asks for enough to read several lists at once. */
  private static final int LEAST_READER_BYTES = 512 << 10;

  private final Path folder;
  private final long chunkBytes;
  private final Runnable pause;
  private final MemoryAccount.Holding memory;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("spill").factory());
  private CompletableFuture<List<byte[][]>> pending = CompletableFuture.completedFuture(List.of());
  private SortBuffer filling = new SortBuffer();
  private SortBuffer writing = new SortBuffer();
  private @Nullable Iterator<byte[][]> piece;

  /** Of the chunk that is filling. */
  private long longestRecord;

  /** What reading each written list will hold. */
  private final List<Long> readerBytes = new ArrayList<>();

  private long passingBytes;

  // Only the sort's thread touches these.
  private final List<SpillFile.Reader> written = new ArrayList<>();
  private SpillFile.Reader merge = () -> null;
  private @Nullable SpillFile file;

  /** A sort that calls {@code pause} between the steps of long work, which may throw to end it. */
  public ExternalSort(Path folder, long chunkBytes, MemoryAccount account, Runnable pause) {
    this.pause = pause;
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
      readerBytes.add(SpillFile.bytesToRead(longestRecord));
      longestRecord = 0;
      SortBuffer full = filling;
      start(
          () -> {
            written.add(write(full.sorted()));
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
      SortBuffer last = filling;
      long besideReaders = last.bytesHeld() + passingBytes / 2;
      writing = new SortBuffer();
      long room = memory.account().roomBytes() + memory.bytes() - besideReaders;
      combineLists(Math.max(LEAST_READER_BYTES, room / 2), besideReaders);
      memory.resize(besideReaders + sum(readerBytes));
      start(() -> beginMerge(last));
      piece = Collections.emptyIterator();
    }
    if (!piece.hasNext()) {
      piece = start(this::nextPiece).iterator();
    }
    return piece.hasNext() ? piece.next() : null;
  }

  /**
   * Merges neighbouring lists on disk, until all can be read at once in so much. A sort that had
   * little room has written many, and its caller needs room too.
   */
  private void combineLists(long mostBytes, long besideReaders) {
    for (int from = 0; readerBytes.size() > 2 && sum(readerBytes) > mostBytes; from++) {
      from = from < readerBytes.size() - 1 ? from : 0;
      int to = from + 2;
      long bytes = sum(readerBytes.subList(from, to));
      while (to < readerBytes.size() && bytes + readerBytes.get(to) <= mostBytes) {
        bytes += readerBytes.get(to++);
      }
      memory.resize(besideReaders + bytes);
      combine(from, to);
      pause.run();
    }
  }

  private void combine(int from, int to) {
    List<Long> sizes = readerBytes.subList(from, to);
    long largest = Collections.max(sizes);
    sizes.clear();
    sizes.add(largest);
    start(
        () -> {
          List<SpillFile.Reader> lists = written.subList(from, to);
          SpillFile.Reader combined = write(new Merge(lists));
          lists.clear();
          lists.add(combined);
          return List.of();
        });
    Fiber.await(pending);
  }

  private static long sum(List<Long> bytes) {
    return bytes.stream().mapToLong(Long::longValue).sum();
  }

  /** Waits for the task before, starts this one, and returns what that one gave. */
  private List<byte[][]> start(Supplier<List<byte[][]>> task) {
    List<byte[][]> before = Fiber.await(pending);
    pending = CompletableFuture.supplyAsync(task, thread);
    return before;
  }

  private SpillFile.Reader write(SpillFile.Reader records) {
    file = file == null ? new SpillFile(folder) : file;
    return file.write(records);
  }

  private List<byte[][]> beginMerge(SortBuffer last) {
    written.add(last.sorted());
    merge = new Merge(written);
    return nextPiece();
  }

  private List<byte[][]> nextPiece() {
    List<byte[][]> records = new ArrayList<>();
    long bytes = 0;
    for (byte[][] record; bytes < PIECE_BYTES && (record = merge.next()) != null; ) {
      records.add(record);
      bytes += bytes(record);
    }
    return records;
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
