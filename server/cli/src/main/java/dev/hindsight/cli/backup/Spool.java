package dev.hindsight.cli.backup;

import static java.util.Objects.requireNonNull;

import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Lines that wait in a temporary file, so that none is sent before all have been checked. */
final class Spool implements AutoCloseable {
  private final String suffix;
  private @Nullable Path file;
  private @Nullable BufferedWriter out;
  private boolean empty = true;

  /** Its name ends in the extension of a syntax. */
  Spool(String extension) {
    suffix = "." + extension + ".gz";
  }

  private BufferedWriter writer() throws IOException {
    if (out == null) {
      file = Files.createTempFile("hindsight-", suffix);
      out = Gzip.writer(Files.newOutputStream(file));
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

  Path finish() throws IOException {
    writer().close();
    return requireNonNull(file);
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      Files.deleteIfExists(file);
    }
    if (out != null) {
      out.close();
    }
  }
}
