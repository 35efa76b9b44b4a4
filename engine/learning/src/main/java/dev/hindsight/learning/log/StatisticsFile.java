package dev.hindsight.learning.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Checksums;
import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file of records: the line {@code hindsight-statistics 1}, then for each record its length and
 * CRC-32C (four bytes each, high byte first) and its bytes.
 */
final class StatisticsFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StatisticsFile.class);
  private static final byte[] HEADER = "hindsight-statistics 1\n".getBytes(UTF_8);

  private final Path path;
  private @Nullable FileChannel channel;
  private long size;

  StatisticsFile(Path path) {
    this.path = path;
  }

  /** Reads the records up to the first that is damaged. History can be learned again. */
  void replay(Consumer<byte[]> reader) {
    if (!Files.exists(path)) {
      return;
    }
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
      if (!Arrays.equals(HEADER, in.readNBytes(HEADER.length))) {
        throw new IOException("it is not in format 1");
      }
      while (in.available() > 0) {
        int length = in.readInt();
        int checksum = in.readInt();
        byte[] record = in.readNBytes(Math.max(0, length));
        if (record.length != length || Checksums.of(record, record.length) != checksum) {
          throw new EOFException("a record is torn or damaged");
        }
        reader.accept(record);
      }
    } catch (IOException | HindsightException damage) {
      LOG.warn("Going on without the rest of {}: {}", path, damage.toString());
    }
  }

  /** Replaces the file, at once and durably, by one with these records. Appends then go to it. */
  void rewrite(Iterator<byte[]> records) throws IOException {
    close();
    Path folder = Folders.create(requireNonNull(path.toAbsolutePath().getParent()));
    Path next = folder.resolve(path.getFileName() + ".next");
    channel = FileChannel.open(next, CREATE, WRITE, TRUNCATE_EXISTING);
    size = 0;
    write(ByteBuffer.wrap(HEADER));
    while (records.hasNext()) {
      append(records.next());
    }
    DurableFiles.publish(next, path);
  }

  void append(byte[] record) throws IOException {
    ByteBuffer framed = ByteBuffer.allocate(2 * Integer.BYTES + record.length);
    write(
        framed
            .putInt(record.length)
            .putInt(Checksums.of(record, record.length))
            .put(record)
            .flip());
  }

  void sync() throws IOException {
    requireNonNull(channel).force(false);
  }

  long size() {
    return size;
  }

  @Override
  public void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }

  private void write(ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      size += requireNonNull(channel).write(bytes);
    }
  }
}
