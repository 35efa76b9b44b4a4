package dev.hindsight.storage;

import dev.hindsight.core.Encoder;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The texts of a dictionary's block, which wait until the header that goes before them is known.
 * Sixteen terms may take 256 MiB, so all but the start waits in a temporary file.
 */
final class BlockText implements Closeable {
  private static final int MOST_IN_HEAP = 256 << 10;

  private final Path directory;
  private final Encoder start = new Encoder();
  private @Nullable RandomAccessFile rest;
  private int size;

  BlockText(Path directory) {
    this.directory = directory;
  }

  /** An array with the first bytes, which are more than terms can share. */
  byte[] start() {
    return start.array();
  }

  int size() {
    return size;
  }

  void append(byte[] array, int offset, int length) throws IOException {
    int kept = Math.min(length, MOST_IN_HEAP - start.size());
    start.raw(array, offset, kept);
    for (int at = kept; at < length; at += MOST_IN_HEAP) {
      rest().write(array, offset + at, Math.min(MOST_IN_HEAP, length - at));
    }
    size += length;
  }

  private RandomAccessFile rest() throws IOException {
    if (rest == null) {
      // Named like a segment, so that it is cleared away if the process dies just here.
      Path path = Segment.newPath(directory);
      rest = new RandomAccessFile(path.toFile(), "rw");
      Files.delete(path);
    }
    return rest;
  }

  /** Appends all of it to a file, and is empty again. */
  void moveTo(StoredFile.Output output) throws IOException {
    output.buffer().raw(start.array(), 0, start.size());
    if (size > start.size()) {
      rest().seek(0);
      for (int at = start.size(); at < size; at += MOST_IN_HEAP) {
        int length = Math.min(MOST_IN_HEAP, size - at);
        rest().readFully(start.array(), 0, length);
        output.buffer().raw(start.array(), 0, length);
      }
      rest().setLength(0);
    }
    start.clear();
    size = 0;
  }

  @Override
  public void close() throws IOException {
    if (rest != null) {
      rest.close();
    }
  }
}
