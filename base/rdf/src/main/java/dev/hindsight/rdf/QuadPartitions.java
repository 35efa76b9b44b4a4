package dev.hindsight.rdf;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Checksums;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.RandomFile;
import dev.hindsight.core.Slice;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Quads in a scratch file, partitioned by the hash of their subject. A few megabytes never reach
 * the disk. One thread at a time adds; afterwards any number may read.
 *
 * <pre>
 * partition = (term term term term)*
 * term      = shared rest     it begins with so many bytes of the term above it
 * </pre>
 */
final class QuadPartitions implements QuadSink, AutoCloseable {
  private static final int PARTITION_BITS = 10;
  static final int COUNT = 1 << PARTITION_BITS;

  /** The most rows that a reader is given at once. */
  static final int BATCH_ROWS = 64;

  private static final int TERMS = 4;
  private static final int BLOCK_BYTES = 8 << 10;
  private static final int MOST_SHARED_BYTES = 127;

  /** What a partition holds beside its block, and what the note of a written block takes. */
  private static final int PARTITION_BYTES = 768;

  private static final int NOTE_BYTES = 32;

  /** The most that the two lengths of a term take. */
  private static final int LENGTHS_BYTES = 6;

  private record Block(long offset, int length, int checksum) {}

  private static final class Partition {
    final List<Block> written = new ArrayList<>();
    final byte[] above = new byte[TERMS * MOST_SHARED_BYTES];
    final int[] aboveLengths = new int[TERMS];
    Encoder held = new Encoder(64);
    long quads;
    long termBytes;

    /** The length of its longest block, if that has a quad of over a block's usual length. */
    int longBlockBytes;

    void add(int column, Slice term) {
      int start = column * MOST_SHARED_BYTES;
      int kept = Math.min(term.length(), MOST_SHARED_BYTES);
      int mismatch =
          Arrays.mismatch(
              above,
              start,
              start + aboveLengths[column],
              term.array(),
              term.offset(),
              term.offset() + kept);
      int shared = mismatch < 0 ? kept : mismatch;
      int rest = term.length() - shared;
      held.number(shared).number(rest);
      if (rest > 0) {
        held.raw(term.array(), term.offset() + shared, rest);
        System.arraycopy(
            term.array(), term.offset() + shared, above, start + shared, kept - shared);
      }
      aboveLengths[column] = kept;
      termBytes += term.length();
    }
  }

  private final Path scratch;
  private final @Nullable Partition[] partitions = new Partition[COUNT];
  private final MemoryAccount.Holding memory = MemoryAccount.PROCESS.open();
  private final ScratchRoom disk;
  private @Nullable RandomFile file;
  private long fileBytes;
  private long heldBytes;
  private long quads;
  private boolean hasBlanks;
  private @Nullable Slice firstGraph;
  private boolean hasOtherGraph;

  QuadPartitions(Path scratch) {
    this(scratch, scratch.toFile()::getUsableSpace);
  }

  QuadPartitions(Path scratch, LongSupplier freeBytes) {
    this.scratch = scratch;
    disk = new ScratchRoom(freeBytes);
  }

  /** The graph must be given. */
  @Override
  public void accept(Slice subject, Slice predicate, Slice object, @Nullable Slice graph) {
    add(subject.hash(), subject, predicate, object, requireNonNull(graph));
  }

  /** Puts a quad in the partition of another hash than its subject's. */
  void add(long hash, Slice subject, Slice predicate, Slice object, Slice graph) {
    int index = (int) (hash >>> (Long.SIZE - PARTITION_BITS));
    Partition partition = partitions[index];
    if (partition == null) {
      partition = new Partition();
      partitions[index] = partition;
      heldBytes += PARTITION_BYTES;
    }
    int room = partition.held.array().length;
    int bytes = subject.length() + predicate.length() + object.length() + graph.length();
    if (bytes > BLOCK_BYTES) {
      int length = partition.held.size() + bytes + TERMS * LENGTHS_BYTES;
      memory.resizePatiently(heldBytes + length);
      partition.held = new Encoder(length).raw(partition.held.array(), 0, partition.held.size());
      partition.longBlockBytes = Math.max(partition.longBlockBytes, length);
    }
    partition.add(0, subject);
    partition.add(1, predicate);
    partition.add(2, object);
    partition.add(3, graph);
    hasOtherGraph = hasOtherGraph || !isFirst(graph);
    partition.quads++;
    quads++;
    hasBlanks |= BlankComponents.concerns(subject, object, graph);
    // A block that has just room for a usual quad is written, so that it need not grow.
    if (partition.held.size() >= BLOCK_BYTES - PARTITION_BYTES) {
      write(partition);
    }
    heldBytes += partition.held.array().length - room;
    if (heldBytes > memory.bytes() || bytes > BLOCK_BYTES) {
      memory.resizePatiently(heldBytes);
    }
  }

  private boolean isFirst(Slice graph) {
    if (firstGraph == null) {
      firstGraph = new Slice().set(graph.toTerm());
    }
    return Slice.compare(firstGraph, graph) == 0;
  }

  /** Whether the quads of some of these are in different graphs. */
  static boolean spanGraphs(List<QuadPartitions> all) {
    return all.stream().anyMatch(each -> each.hasOtherGraph)
        || all.stream()
                .flatMap(each -> Stream.ofNullable(each.firstGraph))
                .map(Slice::toTerm)
                .distinct()
                .count()
            > 1;
  }

  private void write(Partition partition) {
    Encoder held = partition.held;
    try {
      if (file == null) {
        file = RandomFile.temporary(Files.createDirectories(scratch), "quads-");
      }
      disk.require(fileBytes + held.size());
      file.write(fileBytes, held.array(), 0, held.size());
    } catch (IOException failure) {
      throw LastRows.diskFailed(failure);
    }
    partition.written.add(
        new Block(fileBytes, held.size(), Checksums.of(held.array(), held.size())));
    fileBytes += held.size();
    heldBytes += NOTE_BYTES;
    held.clear();
    partition.held = held.array().length > 2 * BLOCK_BYTES ? new Encoder(64) : held;
  }

  /** With repeats. */
  long quads() {
    return quads;
  }

  long quads(int index) {
    Partition partition = partitions[index];
    return partition == null ? 0 : partition.quads;
  }

  long termBytes(int index) {
    Partition partition = partitions[index];
    return partition == null ? 0 : partition.termBytes;
  }

  boolean hasBlanks() {
    return hasBlanks;
  }

  /** What {@link #read} takes for a block and two batches, if a partition has long quads. */
  long bytesToRead(int index) {
    Partition partition = partitions[index];
    return partition == null ? 0 : 3L * partition.longBlockBytes;
  }

  /** Takes quads as {@link QuadRows} has them. They are valid during the call only. */
  interface Rows {
    /** Row {@code i} lies between {@code bounds[i]} and {@code bounds[i + 1]}. */
    void accept(byte[] bytes, int[] bounds, int count);
  }

  /** Gives a partition's quads. */
  void read(int index, Rows rows) {
    Partition partition = partitions[index];
    if (partition == null) {
      return;
    }
    RowDecoder decoder = new RowDecoder(rows, partition.longBlockBytes);
    Slice buffer = new Slice();
    buffer.reserve(partition.longBlockBytes);
    for (Block block : partition.written) {
      byte[] bytes = buffer.reserve(block.length);
      try {
        requireNonNull(file).read(block.offset, bytes, 0, block.length);
        if (Checksums.of(bytes, block.length) != block.checksum) {
          throw new IOException("a scratch file in " + scratch + " was damaged");
        }
      } catch (IOException failure) {
        throw LastRows.diskFailed(failure);
      }
      decoder.decode(new Decoder(bytes, 0, block.length));
    }
    decoder.decode(new Decoder(partition.held.array(), 0, partition.held.size()));
  }

  /** The same, one quad at a time. */
  void pass(int index, QuadSink sink) {
    QuadRows terms = new QuadRows();
    Slice row = new Slice();
    try (MemoryAccount.Holding buffers = MemoryAccount.PROCESS.open()) {
      buffers.resizePatiently(bytesToRead(index));
      read(
          index,
          (bytes, bounds, count) -> {
            for (int at = 0; at < count; at++) {
              terms.pass(row.set(bytes, bounds[at], bounds[at + 1] - bounds[at]), sink);
            }
          });
    }
  }

  private static final class RowDecoder {
    private final Rows rows;
    private final Slice rest = new Slice();
    private final int[] bounds = new int[BATCH_ROWS + 1];

    /** Where the terms of the last row begin. */
    private final int[] starts = new int[TERMS];

    private Encoder batch;
    private Encoder lastBatch;

    RowDecoder(Rows rows, int longBlockBytes) {
      this.rows = rows;
      int room =
          longBlockBytes == 0 ? 512 : longBlockBytes + BATCH_ROWS * TERMS * MOST_SHARED_BYTES;
      batch = new Encoder(room);
      lastBatch = new Encoder(room);
    }

    void decode(Decoder block) {
      while (block.hasMore()) {
        Encoder next = lastBatch;
        lastBatch = batch;
        batch = next;
        next.clear();
        int count = 0;
        for (; count < BATCH_ROWS && block.hasMore(); bounds[++count] = next.size()) {
          decodeRow(block, count == 0 ? lastBatch : next);
        }
        rows.accept(next.array(), bounds, count);
      }
    }

    private void decodeRow(Decoder block, Encoder above) {
      for (int column = 0; column < TERMS; column++) {
        int shared = block.natural();
        block.slice(rest);
        int start = batch.number(shared + rest.length()).size();
        batch.raw(above.array(), starts[column], shared);
        if (rest.length() > 0) {
          batch.raw(rest.array(), rest.offset(), rest.length());
        }
        starts[column] = start;
      }
    }
  }

  @Override
  public void close() {
    memory.close();
    disk.close();
    IOUtils.closeQuietly(file);
  }
}
