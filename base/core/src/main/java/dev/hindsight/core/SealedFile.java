package dev.hindsight.core;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A kind of file that is written and read whole: a marker as a string, a format number, the
 * content, and a CRC-32C of all that in eight bytes. A crash leaves the old file or the new.
 */
public record SealedFile(String marker, int format) {
  private static final int FRAME_BYTES = 128;

  public void write(Path file, Consumer<Encoder> content) throws IOException {
    write(file, 0, content);
  }

  /** With a bound on the content's size, a large file takes no more memory than that. */
  public void write(Path file, int expectedBytes, Consumer<Encoder> content) throws IOException {
    Encoder out = frame(expectedBytes, content);
    DurableFiles.write(file, out.array(), out.size());
  }

  /**
   * Replaces a file's content in place, with one sync and no change of its metadata. The file must
   * keep its length, and fit in one sector so that no crash tears it.
   */
  public void overwrite(Path file, Consumer<Encoder> content) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      Folders.write(channel, frame(0, content).toBytes(), 0);
      channel.force(false);
    }
  }

  private Encoder frame(int expectedBytes, Consumer<Encoder> content) {
    Encoder out = new Encoder(expectedBytes + FRAME_BYTES).string(marker).number(format);
    content.accept(out);
    return out.fixed(checksum(out.array(), out.size()));
  }

  /**
   * Gives the content. An intact file of a later format fails as {@code TOO_NEW}.
   *
   * @throws IOException if the file is damaged, or of another kind or an earlier format
   */
  public Decoder read(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int length = bytes.length - Long.BYTES;
    Decoder in = new Decoder(bytes, 0, length);
    if (length >= 0
        && new Decoder(bytes, length, Long.BYTES).fixed() == checksum(bytes, length)
        && in.string().equals(marker)) {
      long found = in.number();
      Release.requireKnownFormat(file, found, format);
      if (found == format) {
        return in;
      }
    }
    throw new IOException(file + " is not an intact " + marker + " file of format " + format);
  }

  /**
   * Gives the content, or nothing if the file is missing or damaged.
   *
   * @throws FileSystemException if it cannot be opened just now, which says nothing of its content
   */
  public Optional<Decoder> readIfIntact(Path file) throws FileSystemException {
    try {
      return Optional.of(read(file));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (FileSystemException refused) {
      throw refused;
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private static long checksum(byte[] bytes, int length) {
    return Integer.toUnsignedLong(Checksums.of(bytes, length));
  }
}
