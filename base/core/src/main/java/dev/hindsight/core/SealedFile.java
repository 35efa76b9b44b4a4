package dev.hindsight.core;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * A kind of file that is written and read whole: a marker as a string, a format number, the
 * content, and a CRC-32C of all that in eight bytes. A crash leaves the old file or the new.
 */
public record SealedFile(String marker, int format) {
  public void write(Path file, Consumer<Encoder> content) throws IOException {
    Encoder out = new Encoder().string(marker).number(format);
    content.accept(out);
    out.fixed(checksum(out.array(), out.size()));
    DurableFiles.write(file, out.toBytes());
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

  private static long checksum(byte[] bytes, int length) {
    return Integer.toUnsignedLong(Checksums.of(bytes, length));
  }
}
