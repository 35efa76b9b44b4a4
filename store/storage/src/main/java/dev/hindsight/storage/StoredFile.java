package dev.hindsight.storage;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.RandomFile;
import dev.hindsight.core.Release;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The frame of every file, in this and any later format: a marker, the format version, the body,
 * and a CRC-32C of all that. Each of the three numbers is four bytes, little-endian.
 */
final class StoredFile {
  /** Format 1 has no {@link GraphIndex}, and never clears every graph. */
  static final int FORMAT = 2;

  static final int HEADER_BYTES = 8;
  static final int FOOTER_BYTES = 4;
  static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private static final int BUFFER_BYTES = 64 << 10;

  private static final int WRITE_BYTES = 256 << 10;

  /** On many file systems a sync of any file, such as a log, waits for all unwritten data. */
  private static final long MOST_UNSYNCED_BYTES = 64 << 20;

  private StoredFile() {}

  /** Reads a whole file, and returns its checksum if the file is sound. */
  static int check(Path path, int marker) throws IOException {
    if (Files.notExists(path)) {
      throw damaged(path, "it is missing");
    }
    // Not through a mapping, which faults on a file that has shrunk, nor through a channel,
    // which would turn an interrupt into a failure of the disk.
    try (RandomFile file = RandomFile.toRead(path)) {
      long covered = file.size() - FOOTER_BYTES;
      if (covered < HEADER_BYTES) {
        throw damaged(path, "it is cut short");
      }
      CRC32C checksum = new CRC32C();
      byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, covered)];
      for (long left = covered; left > 0; left -= buffer.length) {
        int length = (int) Math.min(buffer.length, left);
        file.read(covered - left, buffer, 0, length);
        checksum.update(buffer, 0, length);
      }
      requireChecksum(path, checksum, intAt(file, covered));
      if (intAt(file, 0) != marker) {
        throw damaged(path, "it is another kind of file");
      }
      int format = intAt(file, Integer.BYTES);
      if (format < 1) {
        throw damaged(path, "it has no format");
      }
      Release.requireKnownFormat(path, format, FORMAT);
      return (int) checksum.getValue();
    }
  }

  private static int intAt(RandomFile file, long position) throws IOException {
    byte[] bytes = new byte[Integer.BYTES];
    file.read(position, bytes, 0, bytes.length);
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt();
  }

  /** Checks a small file, and reads it whole. */
  static Decoder body(Path path, int marker) throws IOException {
    check(path, marker);
    byte[] bytes = Files.readAllBytes(path);
    return new Decoder(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
  }

  /** Fills a buffer from a place in a file, and returns it ready to be read. */
  static ByteBuffer read(Path path, RandomFile file, long at, ByteBuffer into) throws IOException {
    try {
      file.read(at + into.position(), into);
    } catch (EOFException _) {
      throw damaged(path, "it is cut short");
    }
    return into.flip();
  }

  static void requireChecksum(Path path, CRC32C actual, int expected) {
    if ((int) actual.getValue() != expected) {
      throw damaged(path, "its checksum is wrong");
    }
  }

  static HindsightException damaged(Path path, String why) {
    return new HindsightException(ErrorCode.CORRUPT, path + " is damaged: " + why);
  }

  /** Writes a file from front to back. */
  static final class Output implements AutoCloseable {
    private final RandomFile file;
    private final CRC32C checksum = new CRC32C();
    private final Encoder buffer = new Encoder(BUFFER_BYTES);
    private long drained;
    private long synced;

    /** Runs after each part of a long file has been written, and may fail the rest. */
    Maintenance.Work checkRoom = () -> {};

    Output(Path path, int marker) throws IOException {
      file = RandomFile.toWrite(path);
      file.clear();
      buffer.fixed((long) FORMAT << Integer.SIZE | marker);
    }

    long position() {
      return drained + buffer.size();
    }

    /** Where to append. Ask again for each small piece. */
    Encoder buffer() throws IOException {
      if (buffer.size() >= WRITE_BYTES) {
        drain();
        checkRoom.run();
      }
      return buffer;
    }

    void finish() throws IOException {
      drain();
      file.write(drained, buffer.fixed(checksum.getValue()).array(), 0, FOOTER_BYTES);
    }

    private void drain() throws IOException {
      checksum.update(buffer.array(), 0, buffer.size());
      file.write(drained, buffer.array(), 0, buffer.size());
      drained += buffer.size();
      buffer.clear();
      if (drained - synced >= MOST_UNSYNCED_BYTES) {
        file.sync();
        synced = drained;
      }
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
