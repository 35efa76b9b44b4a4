package dev.hindsight.gateway.http;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.RandomFile;
import dev.hindsight.wire.Fiber;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that wait to be used. All spools together keep little in memory, and the rest on disk, so
 * texts that are half here never wait for each other's room.
 */
final class Spool implements AutoCloseable {
  static final int PIECE_BYTES = 4 << 10;

  /** Other requests get their turn after so many. */
  private static final int READ_BYTES = 64 << 10;

  private static final MemoryAccount ALL =
      MemoryAccount.PROCESS.share(MemoryAccount.PROCESS.limitBytes() / 16);

  private final Path folder;
  private final List<byte[]> first = new ArrayList<>();
  private final MemoryAccount.Holding memory = ALL.open();
  private @Nullable RandomFile rest;
  private int size;

  Spool(Path folder) {
    this.folder = folder;
  }

  int size() {
    return size;
  }

  void add(byte[] piece) {
    size += piece.length;
    if (rest == null
        && (size <= PIECE_BYTES
            || (ALL.heldBytes() < ALL.limitBytes() && memory.tryResize(size)))) {
      first.add(piece);
      return;
    }
    try {
      if (rest == null) {
        rest = createFile(folder);
      }
      rest.write(rest.size(), piece, 0, piece.length);
    } catch (IOException failure) {
      throw noRoom(failure);
    }
  }

  /** A file that goes when it is closed. */
  static RandomFile createFile(Path folder) throws IOException {
    return RandomFile.temporary(Files.createDirectories(folder), "text-");
  }

  static HindsightException noRoom(IOException failure) {
    return new HindsightException(
        ErrorCode.OVERLOADED,
        "other requests hold this node's memory, and its disk failed this one",
        failure);
  }

  /** Reads all that was added, any number of times. Only {@link #close} deletes it. */
  InputStream open() throws IOException {
    List<InputStream> parts = new ArrayList<>();
    first.forEach(piece -> parts.add(new ByteArrayInputStream(piece)));
    if (rest != null) {
      parts.add(rest.stream());
    }
    return new SequenceInputStream(Collections.enumeration(parts));
  }

  byte[] toArray() {
    byte[] all = new byte[size];
    try (InputStream input = open()) {
      for (int at = 0; at < size; at += READ_BYTES) {
        IOUtils.readFully(input, all, at, Math.min(READ_BYTES, size - at));
        breathe();
      }
    } catch (IOException failure) {
      throw noRoom(failure);
    }
    return all;
  }

  /** A usual request must not queue for its loop before admission has judged it. */
  void breathe() {
    if (size > RequestText.SHORT_BYTES) {
      Fiber.maybeYield();
    }
  }

  @Override
  public void close() {
    first.clear();
    memory.close();
    IOUtils.closeQuietly(rest);
  }
}
