package dev.hindsight.writer;

import dev.hindsight.core.Checksums;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.RandomFile;
import dev.hindsight.core.Slice;
import dev.hindsight.storage.SegmentBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * About one segment's worth of a shard's quads, waiting in a scratch file. Spilling them keeps the
 * heap that a load needs independent of the number of shards. Blocks stay in the heap while the
 * process has room set aside, which spares a small load the file and its encryption.
 *
 * <pre>
 * file  = block*
 * block = (term term term term)*     an empty term repeats the one above it
 * </pre>
 *
 * The file never outlives the process's use of it, so it has no format version. Each block's length
 * and checksum stay in memory, so nothing that the disk changes can be loaded.
 */
final class SpilledQuads {
  private static final int TERMS = 4;

  /** A block does not keep the room that a long term has needed. */
  private static final int MAX_KEPT_BYTES = 1 << 20;

  /** Gathers quads for one append. For one thread. */
  static final class Block {
    private Encoder bytes = new Encoder(1024);
    private final int[] starts = new int[TERMS];
    private final int[] ends = new int[TERMS];
    private int quads;

    void add(Slice subject, Slice predicate, Slice object, Slice graph) {
      add(0, subject);
      add(1, predicate);
      add(2, object);
      add(3, graph);
      quads++;
    }

    private void add(int column, Slice term) {
      if (Arrays.equals(
          bytes.array(), starts[column], ends[column], term.array(), term.offset(), term.end())) {
        bytes.number(0);
      } else {
        ends[column] = bytes.slice(term).size();
        starts[column] = ends[column] - term.length();
      }
    }

    int size() {
      return bytes.size();
    }

    private void clear() {
      bytes = bytes.array().length > MAX_KEPT_BYTES ? new Encoder(1024) : bytes;
      bytes.clear();
      Arrays.fill(starts, 0);
      Arrays.fill(ends, 0);
      quads = 0;
    }
  }

  private record Written(int length, int checksum) {}

  private final Path file;
  private final List<Written> blocks = new ArrayList<>();
  private final List<byte[]> held = new ArrayList<>();
  private final Semaphore heldRoom;
  private boolean released;
  private long bytes;
  private long quads;

  /**
   * @param heldRoom the bytes that may stay in the heap, which all runs share
   */
  SpilledQuads(Path file, Semaphore heldRoom) {
    this.file = file;
    this.heldRoom = heldRoom;
  }

  long quads() {
    return quads;
  }

  /** Takes a block and empties it. */
  synchronized void append(Block block) throws IOException {
    if (!released && heldRoom.tryAcquire(block.size())) {
      held.add(block.bytes.toBytes());
    } else {
      try (RandomFile output = RandomFile.toWrite(file)) {
        output.write(bytes, block.bytes.array(), 0, block.size());
      }
      bytes += block.size();
      blocks.add(new Written(block.size(), Checksums.of(block.bytes.array(), block.size())));
    }
    quads += block.quads;
    block.clear();
  }

  /** Gives back its room in the heap, and the quads that were there. */
  synchronized void release() {
    released = true;
    dropHeld();
  }

  private void dropHeld() {
    held.forEach(block -> heldRoom.release(block.length));
    held.clear();
  }

  static IOException damaged(Path scratch) {
    return new IOException("the gateway's scratch file " + scratch.getFileName() + " was damaged");
  }

  /** Passes every quad on, and deletes the file. It fails once the run has been released. */
  synchronized void drainTo(SegmentBuilder builder) throws IOException {
    if (released) {
      throw new IOException("the load has ended");
    }
    held.forEach(block -> pass(block, block.length, builder));
    dropHeld();
    if (blocks.isEmpty()) {
      return;
    }
    Slice buffer = new Slice();
    try (RandomFile open = RandomFile.toRead(file)) {
      InputStream input = open.stream();
      for (Written written : blocks) {
        int length = written.length();
        if (input.readNBytes(buffer.reserve(length), 0, length) < length
            || Checksums.of(buffer.array(), length) != written.checksum()) {
          throw damaged(file);
        }
        pass(buffer.array(), length, builder);
      }
    }
    Files.delete(file);
  }

  private static void pass(byte[] bytes, int length, SegmentBuilder builder) {
    Slice[] terms = {new Slice(), new Slice(), new Slice(), new Slice()};
    Slice next = new Slice();
    for (Decoder block = new Decoder(bytes, 0, length); block.hasMore(); ) {
      for (Slice term : terms) {
        if (block.slice(next).length() > 0) {
          term.set(next.array(), next.offset(), next.length());
        }
      }
      builder.add(terms[0], terms[1], terms[2], terms[3]);
    }
  }
}
