package dev.hindsight.gateway.audit;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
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
    Files.write(path, lines, CREATE, APPEND, StandardOpenOption.DSYNC);
  }

  private Path aged(int age) {
    return age == 0 ? path : path.resolveSibling(path.getFileName() + "." + age);
  }
}
