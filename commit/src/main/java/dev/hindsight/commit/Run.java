package dev.hindsight.commit;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.storage.SegmentBuilder;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/**
 * About one segment's worth of a shard's quads, waiting in a scratch file. Spilling them keeps the
 * heap that a load needs independent of the number of shards.
 *
 * <pre>
 * file  = (length:int32 block)*
 * block = (term term term term)*     an empty term repeats the one above it
 * </pre>
 *
 * The file never outlives the process's use of it, so it has no format version.
 */
final class Run {
  private static final int TERMS = 4;

  /** Gathers quads for one append. For one thread. */
  static final class Block {
    private final Encoder bytes = new Encoder(1024);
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
      bytes.clear();
      Arrays.fill(starts, 0);
      Arrays.fill(ends, 0);
      quads = 0;
    }
  }

  private final Path file;
  private long quads;

  Run(Path file) {
    this.file = file;
  }

  long quads() {
    return quads;
  }

  /** Writes a block and empties it. */
  void append(Block block) throws IOException {
    try (var output =
        Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      output.write(ByteBuffer.allocate(Integer.BYTES).putInt(block.size()).array());
      output.write(block.bytes.array(), 0, block.size());
    }
    quads += block.quads;
    block.clear();
  }

  /** Passes every quad on, and deletes the file. */
  void drainTo(SegmentBuilder builder) throws IOException {
    Slice[] terms = {new Slice(), new Slice(), new Slice(), new Slice()};
    Slice next = new Slice();
    Slice buffer = new Slice();
    try (DataInputStream input = new DataInputStream(Files.newInputStream(file))) {
      for (long left = quads; left > 0; ) {
        int length = input.readInt();
        input.readFully(buffer.reserve(length), 0, length);
        for (Decoder block = new Decoder(buffer.array(), 0, length); block.hasMore(); left--) {
          for (Slice term : terms) {
            if (block.slice(next).length() > 0) {
              term.set(next.array(), next.offset(), next.length());
            }
          }
          builder.add(terms[0], terms[1], terms[2], terms[3]);
        }
      }
    }
    Files.delete(file);
  }
}
