package dev.hindsight.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.hindsight.cli.client.Upload;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Lines that wait in a temporary file, so that none is sent before all have been checked. The file
 * loses its name as it is opened, so no kill leaves the data behind.
 */
final class Spool implements AutoCloseable {
  private final String suffix;
  private @Nullable FileChannel file;
  private @Nullable BufferedWriter out;
  private boolean empty = true;

  /** Its name ends in the extension of a syntax. */
  Spool(String extension) {
    suffix = "." + extension + ".gz";
  }

  private BufferedWriter writer() throws IOException {
    if (out == null) {
      file =
          FileChannel.open(
              Files.createTempFile("hindsight-", suffix),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
      out = Gzip.writer(CloseShieldOutputStream.wrap(Channels.newOutputStream(file)));
    }
    return out;
  }

  void add(String line) throws IOException {
    writer().append(line).append('\n');
    empty = false;
  }

  boolean isEmpty() {
    return empty;
  }

  Restore.Data finish() throws IOException {
    writer().close();
    FileChannel written = requireNonNull(file);
    return new Restore.Data(
        new Upload.Part(
            "backup" + suffix,
            () -> CloseShieldInputStream.wrap(Channels.newInputStream(written.position(0)))),
        written.size());
  }

  @Override
  public void close() {
    IOUtils.closeQuietly(out, file);
  }
}
