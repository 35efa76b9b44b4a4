package dev.hindsight.operators.spill;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MovedText;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;

/** A file of one query, which is gone once closed. A full or failing disk fails the query. */
public final class TemporaryFile implements MovedText, AutoCloseable {
  /** A thread keeps a native buffer as large as the most that it has read or written at once. */
  private static final int STEP_BYTES = 256 << 10;

  private final Path folder;
  private final FileChannel file;
  private long size;

  public TemporaryFile(Path folder) {
    this.folder = folder;
    Path path = folder.resolve("spill-" + UUID.randomUUID());
    try {
      file = FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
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
      for (int done = 0; done < length; ) {
        done += file.write(step(bytes, done, length), start + done);
      }
    } catch (IOException cause) {
      throw failure(cause);
    }
    size += length;
    return start;
  }

  @Override
  public void read(long position, byte[] into, int length) {
    try {
      for (int done = 0, count; done < length; done += count) {
        count = file.read(step(into, done, length), position + done);
        if (count < 0) {
          throw new EOFException("a temporary file ends early");
        }
      }
    } catch (IOException cause) {
      throw failure(cause);
    }
  }

  private static ByteBuffer step(byte[] bytes, int from, int to) {
    return ByteBuffer.wrap(bytes, from, Math.min(STEP_BYTES, to - from));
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
