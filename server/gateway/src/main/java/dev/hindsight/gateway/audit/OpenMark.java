package dev.hindsight.gateway.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.DurableFiles;
import dev.hindsight.gateway.http.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/** A file that lies beside a log until that is closed with no line missing. Methods block. */
record OpenMark(Path path) {
  static OpenMark beside(Path log) {
    return new OpenMark(log.resolveSibling("open-audit"));
  }

  /** The line that tells of an earlier run's gap, if there may be one. */
  Optional<Map<String, Object>> gap() throws IOException {
    if (!Files.exists(path)) {
      return Optional.empty();
    }
    String count = new String(Files.readAllBytes(path), UTF_8);
    return Optional.of(
        count.matches("\\d{1,18}")
            ? AuditLog.lostLines(Long.parseLong(count))
            : Json.object(
                "event",
                "lost-lines",
                "reason",
                "the gateway crashed, so its last requests may have no line"));
  }

  void set() throws IOException {
    DurableFiles.write(path, new byte[0]);
  }

  void close(long missingLines) throws IOException {
    if (missingLines == 0) {
      DurableFiles.delete(path);
    } else {
      DurableFiles.write(path, Long.toString(missingLines).getBytes(UTF_8));
    }
  }
}
