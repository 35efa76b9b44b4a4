package dev.hindsight.operators.spill;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Lists of records in one temporary file, each to be read once.
 *
 * <p>A record is its number of fields, and for each how many bytes it shares with that field of the
 * record before, then the rest. Records fill blocks, whose places and checksums stay in memory.
 */
final class SpillFile implements AutoCloseable {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final byte[][] NO_RECORD = {};

  /** Gives records in the order that they were written, and then null. */
  interface Reader {
    byte @Nullable [][] next();
  }

  private record Block(long position, int length, long checksum) {}

  private final TemporaryFile file;

  SpillFile(Path folder) {
    file = new TemporaryFile(folder);
  }

  /**
   * What a reader holds: a block and a record. A block that a long record has filled is not kept.
   */
  static long bytesToRead(long longestRecord) {
    return 2 * BLOCK_BYTES + longestRecord;
  }

  Reader write(Reader records) {
    file.checkRoom();
    Deque<Block> blocks = new ArrayDeque<>();
    Encoder out = new Encoder(2 * BLOCK_BYTES);
    byte[][] previous = NO_RECORD;
    for (byte[][] record = records.next(); record != null; record = records.next()) {
      if (out.size() >= BLOCK_BYTES) {
        blocks.add(flush(out));
      }
      out.number(record.length);
      for (int i = 0; i < record.length; i++) {
        int differs = i < previous.length ? Arrays.mismatch(previous[i], record[i]) : 0;
        int shared = differs < 0 ? record[i].length : differs;
        int rest = record[i].length - shared;
        out.number(shared).number(rest).raw(record[i], shared, rest);
      }
      previous = record;
    }
    blocks.add(flush(out));
    return new BlockReader(blocks);
  }

  private Block flush(Encoder out) {
    Block block =
        new Block(
            file.append(out.array(), out.size()), out.size(), checksum(out.array(), out.size()));
    out.clear();
    return block;
  }

  private static long checksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return checksum.getValue();
  }

  @Override
  public void close() {
    file.close();
  }

  private final class BlockReader implements Reader {
    private final Deque<Block> blocks;
    private final Slice rest = new Slice();
    private Decoder in = new Decoder(new byte[0]);
    private byte[][] previous = NO_RECORD;

    BlockReader(Deque<Block> blocks) {
      this.blocks = blocks;
    }

    @Override
    public byte @Nullable [][] next() {
      while (!in.hasMore()) {
        if (blocks.isEmpty()) {
          return null;
        }
        in = new Decoder(read(blocks.removeFirst()));
      }
      byte[][] record = new byte[in.natural()][];
      for (int i = 0; i < record.length; i++) {
        int shared = in.natural();
        in.slice(rest);
        int length = shared + rest.length();
        record[i] = shared == 0 ? new byte[length] : Arrays.copyOf(previous[i], length);
        System.arraycopy(rest.array(), rest.offset(), record[i], shared, rest.length());
      }
      previous = record;
      if (!in.hasMore()) {
        in = new Decoder(new byte[0]);
        rest.set(new byte[0], 0, 0);
      }
      return record;
    }

    private byte[] read(Block block) {
      byte[] bytes = new byte[block.length];
      file.read(block.position, bytes, block.length);
      if (checksum(bytes, block.length) != block.checksum) {
        throw new HindsightException(ErrorCode.CORRUPT, "a temporary file of the query is damaged");
      }
      return bytes;
    }
  }
}
