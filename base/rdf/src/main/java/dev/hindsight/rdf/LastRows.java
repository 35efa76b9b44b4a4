package dev.hindsight.rdf;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Checksums;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.RandomFile;
import dev.hindsight.core.Slice;
import dev.hindsight.core.TermTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.ToIntFunction;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Finds the highest rank that each distinct row was given, in bounded memory. Rows are partitioned
 * by hash into a scratch file, and each partition is then reduced in a table, or partitioned again
 * if it does not fit. A few megabytes never reach the disk. For one thread at a time.
 */
public final class LastRows implements AutoCloseable {
  private static final int PARTITION_BITS = 6;
  private static final int BLOCK_BYTES = 64 << 10;
  private static final long TABLE_BYTES = 8 << 20;

  /** What a table takes for each row, beyond its bytes. */
  private static final int ROW_OVERHEAD_BYTES = 28;

  /** Takes each distinct row once. The slice is valid during the call only. */
  public interface Visitor {
    void accept(Slice row, long rank);
  }

  /**
   * Takes each distinct row once, with the rank of the row that is nothing but this one's key, or
   * -1.
   */
  interface KeyedVisitor {
    void accept(Slice row, long rank, long rankOfKey);
  }

  private record Block(long offset, int length, int checksum) {}

  private static final class Partition {
    final List<Block> written = new ArrayList<>();
    Encoder held = new Encoder(256);
  }

  private final Path scratch;
  private final ToIntFunction<Slice> keyBytes;
  private final long tableBytes;

  /** So many of the hashes' highest bits are the same in all its rows. Tables use the lowest. */
  private final int usedBits;

  private final @Nullable Partition[] partitions = new Partition[1 << PARTITION_BITS];
  private final MemoryAccount.Holding memory = MemoryAccount.PROCESS.open();
  private final Slice key = new Slice();
  private @Nullable RandomFile file;
  private long fileBytes;
  private long heldBytes;

  /** Its file in the scratch folder has no name, so that no crash leaves it behind. */
  public LastRows(Path scratch) {
    this(scratch, Slice::length);
  }

  /** For rows that begin with a key, whose length the function gives. */
  LastRows(Path scratch, ToIntFunction<Slice> keyBytes) {
    this(scratch, keyBytes, TABLE_BYTES, 0);
  }

  LastRows(Path scratch, ToIntFunction<Slice> keyBytes, long tableBytes, int usedBits) {
    this.keyBytes = keyBytes;
    this.scratch = scratch;
    this.tableBytes = tableBytes;
    this.usedBits = usedBits;
  }

  /** Copies a row. No rank is negative. */
  public void add(Slice row, long rank) {
    int index = (int) ((keyOf(row).hash() << usedBits) >>> (Long.SIZE - PARTITION_BITS));
    Partition partition = partitions[index];
    if (partition == null) {
      partition = new Partition();
      partitions[index] = partition;
    } else {
      heldBytes -= partition.held.array().length;
    }
    Encoder held = partition.held.number(rank).slice(row);
    if (held.size() >= BLOCK_BYTES) {
      partition.written.add(write(held));
      held.clear();
      partition.held = held.array().length > 4 * BLOCK_BYTES ? new Encoder(256) : held;
    }
    heldBytes += partition.held.array().length;
    charge(heldBytes);
  }

  private Slice keyOf(Slice row) {
    return key.set(row.array(), row.offset(), keyBytes.applyAsInt(row));
  }

  private void charge(long bytes) {
    if (bytes > memory.bytes()) {
      memory.resizePatiently(bytes);
    }
  }

  private Block write(Encoder rows) {
    try {
      if (file == null) {
        file = RandomFile.temporary(Files.createDirectories(scratch), "rows-");
      }
      file.write(fileBytes, rows.array(), 0, rows.size());
    } catch (IOException failure) {
      throw diskFailed(failure);
    }
    fileBytes += rows.size();
    return new Block(fileBytes - rows.size(), rows.size(), Checksums.of(rows.array(), rows.size()));
  }

  private Decoder read(Block block) {
    try {
      byte[] bytes = new byte[block.length];
      requireNonNull(file).read(block.offset, bytes, 0, bytes.length);
      if (Checksums.of(bytes, bytes.length) != block.checksum) {
        throw new IOException("a scratch file in " + scratch + " was damaged");
      }
      return new Decoder(bytes);
    } catch (IOException failure) {
      throw diskFailed(failure);
    }
  }

  /** Another gateway may well take the request, or this one once it has room. */
  static HindsightException diskFailed(IOException cause) {
    return new HindsightException(
        ErrorCode.NOT_READY, "the disk for scratch files failed: " + cause.getMessage(), cause);
  }

  /** Hands over the rows, in no order, as if those whose rank does not count had not been added. */
  public void drain(LongPredicate counts, Visitor visitor) {
    drainReranked(
        rank -> counts.test(rank) ? rank : -1, (row, rank, _) -> visitor.accept(row, rank));
  }

  /**
   * Hands over the rows, in no order, as if each row had been given another rank. A negative one
   * does not count.
   */
  void drainReranked(LongUnaryOperator ranking, KeyedVisitor visitor) {
    for (Partition partition : partitions) {
      if (partition != null) {
        try (Table table = new Table()) {
          partition.written.forEach(block -> table.addAll(read(block), ranking));
          table.addAll(new Decoder(partition.held.array(), 0, partition.held.size()), ranking);
          table.drain(visitor);
        }
      }
    }
  }

  @Override
  public void close() {
    memory.close();
    IOUtils.closeQuietly(file);
  }

  /** The distinct rows of one partition. */
  private final class Table implements AutoCloseable {
    private final Slice row = new Slice();
    private TermTable rows = new TermTable();

    private long[] ranks = new long[16];
    private long bytes;

    /** Has all the rows once they have proved too many. */
    private @Nullable LastRows finer;

    void addAll(Decoder block, LongUnaryOperator ranking) {
      while (block.hasMore()) {

        long rank = ranking.applyAsLong(block.number());
        block.slice(row);
        if (rank >= 0) {
          if (finer == null) {
            add(rank);
          } else {
            finer.add(row, rank);
          }
        }
      }
      charge(heldBytes + 2 * bytes);
    }

    private void add(long rank) {
      int before = rows.size();
      int id = rows.intern(row.array(), row.offset(), row.length());
      if (id == ranks.length) {
        ranks = Arrays.copyOf(ranks, 2 * id);
      }

      ranks[id] = Math.max(ranks[id], rank);
      bytes += id > before ? row.length() + ROW_OVERHEAD_BYTES : 0;
      if (bytes > tableBytes && rows.size() > 1 && usedBits + PARTITION_BITS < Long.SIZE) {
        finer = new LastRows(scratch, keyBytes, tableBytes, usedBits + PARTITION_BITS);
        for (int each = 1; each <= rows.size(); each++) {
          rows.read(each, row);
          finer.add(row, ranks[each]);
        }
        rows = new TermTable();
      }
    }

    void drain(KeyedVisitor visitor) {
      if (finer != null) {
        memory.resize(heldBytes);
        finer.drainReranked(rank -> rank, visitor);
      }

      for (int id = 1; id <= rows.size(); id++) {
        rows.read(id, row);
        int length = keyBytes.applyAsInt(row);
        int ofKey = length == row.length() ? id : rows.find(row.array(), row.offset(), length);
        visitor.accept(row, ranks[id], ofKey > 0 ? ranks[ofKey] : -1);
      }
    }

    @Override
    public void close() {
      if (finer != null) {
        finer.close();
      }
    }
  }
}
