package dev.hindsight.storage;

import dev.hindsight.core.Encoder;
import dev.hindsight.core.RandomFile;
import java.io.Closeable;
import java.io.IOException;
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
  private @Nullable RandomFile rest;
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
    if (kept < length) {
      rest().write(size + kept - start.size(), array, offset + kept, length - kept);
    }
    size += length;
  }

  private RandomFile rest() throws IOException {
    if (rest == null) {
      // Named like a segment, so that it is cleared away if the process dies just here.
      rest = RandomFile.temporary(Segment.newPath(directory));
    }
    return rest;
  }

  /** Appends all of it to a file, and is empty again. */
  void moveTo(StoredFile.Output output) throws IOException {
    output.buffer().raw(start.array(), 0, start.size());
    if (size > start.size()) {

      for (int at = start.size(); at < size; at += MOST_IN_HEAP) {
        int length = Math.min(MOST_IN_HEAP, size - at);
        rest().read(at - start.size(), start.array(), 0, length);
        output.buffer().raw(start.array(), 0, length);
      }
      rest().clear();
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
