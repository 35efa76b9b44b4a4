package dev.hindsight.gateway.audit;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A file that is renamed to {@code NAME.1} when it is full, which pushes the older ones up. It is
 * opened for each write, so another program may move it too.
 *
 * @param kept how many full files stay
 */
record AuditFile(Path path, long maxBytes, int kept) {
  void append(byte[] lines) throws IOException {
    if (path.toFile().length() >= maxBytes) {
      for (int age = kept; age > 0; age--) {
        if (Files.exists(aged(age - 1))) {
          Files.move(aged(age - 1), aged(age), REPLACE_EXISTING);
        }
      }
    }
    try (FileChannel file = FileChannel.open(path, CREATE, APPEND, StandardOpenOption.DSYNC)) {
      long length = file.size();
      try {
        Channels.newOutputStream(file).write(lines);
      } catch (IOException failure) {
        // These lines count as lost, so no part of them stays.
        file.truncate(length);
        throw failure;
      }
    }
  }

  /** Ends a last line that was left unfinished, as by a power cut. */
  void endCutLine() throws IOException {
    long length = path.toFile().length();
    if (length > 0) {
      try (InputStream file = Files.newInputStream(path)) {
        file.skipNBytes(length - 1);
        if (file.read() != '\n') {
          Files.write(path, new byte[] {'\n'}, APPEND);
        }
      }
    }
  }

  private Path aged(int age) {
    return age == 0 ? path : path.resolveSibling(path.getFileName() + "." + age);
  }
}
