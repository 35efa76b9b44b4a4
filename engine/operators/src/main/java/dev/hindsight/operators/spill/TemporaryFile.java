package dev.hindsight.operators.spill;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MovedText;
import dev.hindsight.core.RandomFile;
import java.io.IOException;
import java.nio.file.Path;

/** A file of one query, which is gone once closed. A full or failing disk fails the query. */
public final class TemporaryFile implements MovedText, AutoCloseable {

  private final Path folder;
  private final RandomFile file;
  private long size;

  public TemporaryFile(Path folder) {
    this.folder = folder;

    try {
      file = RandomFile.temporary(folder, "spill-");
    } catch (IOException cause) {
      throw failure(cause);
    }
  }

  public long size() {
    return size;
  }

  /** Fails the query if it has its share of the disk already. */
  public void checkRoom() {
    long usable = folder.toFile().getUsableSpace();
    if (size > usable / 3) {
      throw new HindsightException(
          ErrorCode.MEMORY_LIMIT,
          "the query needs more than a quarter of the node's free disk, which is "
              + ((size + usable) >> 20)
              + " MiB");
    }
  }

  @Override
  public long append(byte[] bytes, int length) {
    long start = size;
    try {
      file.write(start, bytes, 0, length);
    } catch (IOException cause) {
      throw failure(cause);
    }
    size += length;
    return start;
  }

  @Override
  public void read(long position, byte[] into, int length) {
    try {
      file.read(position, into, 0, length);
    } catch (IOException cause) {
      throw failure(cause);
    }
  }

  private static HindsightException failure(IOException cause) {
    return new HindsightException(
        ErrorCode.MEMORY_LIMIT,
        "the query does not fit in memory, and the node's disk failed it: " + cause,
        cause);
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException _) {
      // Nothing in it is needed any more.
    }
  }
}
