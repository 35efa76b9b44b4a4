package dev.hindsight.core;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file of checksummed records that only grows, for one thread.
 *
 * <pre>
 * file   = record* zero*      the first record holds the format's name and version
 * record = length:int32 checksum:int32 payload      big-endian; CRC-32C of the payload
 * </pre>
 *
 * <p>A file is only appended to by the run that made it. Zeros are written ahead of the records, so
 * that most syncs change no file size and need not wait for the file system's journal.
 */
public final class RecordFile implements AutoCloseable {
  /** What a file's first record says. Versions from 1 up to this one are read. */
  public record Format(String name, int version) {
    private byte[] header() {
      return new Encoder().string(name).number(version).toBytes();
    }
  }

  private static final int FRAME_BYTES = 2 * Integer.BYTES;
  private static final int ZERO_AHEAD_BYTES = 256 << 10;
  private static final int READ_AHEAD_BYTES = 64 << 10;

  /** Checksums are taken where the kernel puts the bytes, since a scrub has no use for a copy. */
  private static final ThreadLocal<ByteBuffer> VERIFIED =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(READ_AHEAD_BYTES));

  /** Receives records in order. */
  public interface Visitor {
    /** Returns whether to go on. */
    boolean visit(int offset, byte[] payload);
  }

  private final Format format;
  private Path path;
  private final FileChannel channel;
  private final @Nullable Object identity;
  private int length;
  private int zeroedTo;

  private RecordFile(Format format, Path path, FileChannel channel) throws IOException {
    this.format = format;
    this.path = path;
    identity = identityOf(path);
    this.channel = channel;
  }

  public static RecordFile create(Format format, Path path) throws IOException {
    RecordFile file =
        new RecordFile(
            format,
            path,
            FileChannel.open(
                path,
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE));
    try {
      file.append(List.of(format.header()));
      Folders.sync(requireNonNull(path.getParent()));
      return file;
    } catch (IOException failure) {
      file.delete();
      throw failure;
    }
  }

  /** Opens an earlier run's file, which ends before its first torn or damaged record. */
  public static RecordFile replay(Format format, Path path, Visitor visitor) throws IOException {
    RecordFile file = new RecordFile(format, path, FileChannel.open(path));
    try {
      // What a killed process wrote but never synced is about to be counted as durable.
      file.channel.force(false);
      file.length = file.read(0, (int) file.channel.size(), visitor);
      return file;
    } catch (IOException | RuntimeException failure) {
      file.close();
      throw failure;
    }
  }

  public static int framedLength(byte[] payload) {
    return FRAME_BYTES + payload.length;
  }

  /** Whether it holds no more than its header. */
  public boolean isEmpty() {
    return length <= framedLength(format.header());
  }

  /** The offset of the next record. */
  public int length() {
    return length;
  }

  /** Writes and syncs records. After a failure the file must not be appended to again. */
  public void append(List<byte[]> payloads) throws IOException {
    int end = length;
    for (byte[] payload : payloads) {
      end += framedLength(payload);
    }
    // Zeros that last for only a few appends would double the bytes, and spare few syncs anything.
    boolean large = end - length >= ZERO_AHEAD_BYTES / 4;
    int writeTo = end <= zeroedTo || large ? end : end + Math.min(ZERO_AHEAD_BYTES, 4096 + end);
    ByteBuffer buffer = ByteBuffer.allocate(writeTo - length);
    for (byte[] payload : payloads) {
      buffer.putInt(payload.length).putInt(Checksums.of(payload, payload.length)).put(payload);
    }
    try {
      Folders.write(channel, buffer.array(), length);
      channel.force(false);
    } catch (IOException failure) {
      cutUnsynced(failure);
      throw failure;
    }
    length = end;
    zeroedTo = Math.max(zeroedTo, writeTo);
  }

  /**
   * After a failed sync the kernel may go on showing bytes that it will never write, and a later
   * sync succeeds without them. A replay would take them for durable.
   */
  private void cutUnsynced(IOException failure) {
    try {
      channel.truncate(length);
    } catch (IOException also) {
      failure.addSuppressed(also);
    }
  }

  /**
   * Visits the records from an offset on. Fails as {@code CORRUPT} if one has been damaged.
   *
   * @return false if the visitor stopped it
   */
  public boolean scan(int from, Visitor visitor) throws IOException {
    int end = read(from, length, visitor);
    if (end >= 0 && end < length) {
      throw damagedAt(end);
    }
    return end >= 0;
  }

  /**
   * Reads back the records that begin within so many bytes of an offset, and gives the offset after
   * them. Fails as {@code CORRUPT} if one has been damaged.
   */
  public int verify(int from, int bytes) throws IOException {
    ByteBuffer window = VERIFIED.get().limit(0);
    CRC32C checksum = new CRC32C();
    int offset = from;
    while (offset < length && offset - from < bytes) {
      if (window.remaining() < FRAME_BYTES && !refill(window, offset, FRAME_BYTES)) {
        throw damagedAt(offset);
      }
      int size = window.getInt();
      int expected = window.getInt();
      if (size <= 0 || size > length - offset - FRAME_BYTES) {
        throw damagedAt(offset);
      }
      int end = offset + FRAME_BYTES + size;
      checksum.reset();
      for (int left = size; left > 0; ) {
        if (!window.hasRemaining() && !refill(window, end - left, 1)) {
          throw damagedAt(offset);
        }
        int limit = window.limit();
        int piece = Math.min(left, window.remaining());
        checksum.update(window.limit(window.position() + piece));
        window.limit(limit);
        left -= piece;
      }
      if ((int) checksum.getValue() != expected) {
        throw damagedAt(offset);
      }
      offset = end;
    }
    return offset;
  }

  /** Reads from an offset on, and says whether the file has at least so many bytes there. */
  private boolean refill(ByteBuffer window, int offset, int least) throws IOException {
    window.clear().limit(Math.min(window.capacity(), length - offset));
    for (int read = 1; read > 0 && window.position() < least; ) {
      read = channel.read(window, offset + window.position());
    }
    return window.flip().remaining() >= least;
  }

  private HindsightException damagedAt(int offset) {
    return new HindsightException(ErrorCode.CORRUPT, path + " is damaged at byte " + offset);
  }

  /** Hears that its folder has been renamed. */
  public void movedTo(Path folder) {
    path = folder.resolve(path.getFileName());
  }

  /** Fails as {@code CORRUPT} if the file's name no longer leads to the file that is open. */
  public void verifyInPlace() throws IOException {
    if (!Files.exists(path) || !Objects.equals(identity, identityOf(path))) {
      throw new HindsightException(ErrorCode.CORRUPT, path + " was removed or replaced");
    }
  }

  private static @Nullable Object identityOf(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  public void delete() throws IOException {
    close();
    Files.deleteIfExists(path);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** Returns where the valid records end, or -1 if the visitor stopped early. */
  private int read(int from, int limit, Visitor visitor) throws IOException {
    DataInputStream input =
        new DataInputStream(
            new BufferedInputStream(
                Channels.newInputStream(channel.position(from)), READ_AHEAD_BYTES));
    int offset = from;
    try {
      while (limit - offset > FRAME_BYTES) {
        int size = input.readInt();
        int expected = input.readInt();
        if (size <= 0 || size > limit - offset - FRAME_BYTES) {
          break;
        }
        byte[] payload = new byte[size];
        input.readFully(payload);
        if (Checksums.of(payload, payload.length) != expected) {
          break;
        }
        if (offset == 0) {
          checkFormat(new Decoder(payload));
        } else if (!visitor.visit(offset, payload)) {
          return -1;
        }
        offset += framedLength(payload);
      }
    } catch (EOFException cutShort) {
      return offset;
    }
    return offset;
  }

  private void checkFormat(Decoder header) {
    String name = header.string();
    long version = header.number();
    if (!name.equals(format.name) || version < 1) {
      throw new HindsightException(
          ErrorCode.UNSUPPORTED,
          "%s has format '%s' %d, and not '%s'".formatted(path, name, version, format.name));
    }
    Release.requireKnownFormat(path, version, format.version);
  }
}
