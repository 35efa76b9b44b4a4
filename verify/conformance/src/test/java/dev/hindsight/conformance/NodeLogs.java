package dev.hindsight.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** Keeps the logs of a test's nodes, whose folders go with the test, in target/node-logs. */
final class NodeLogs {
  private static final int LAST_LINES = 30;

  private final Path folder;

  /** Its folder is named for the calling test, and for the cluster's folder. */
  NodeLogs(Path cluster) {
    String test =
        StackWalker.getInstance()
            .walk(
                frames ->
                    frames
                        .filter(frame -> frame.getClassName().matches("dev\\.hindsight\\..*Test"))
                        .reduce((_, caller) -> caller))
            .map(frame -> frame.getFileName().replace("java", frame.getMethodName()))
            .orElse("other");
    folder = Path.of("target", "node-logs", test).resolve(cluster.getFileName());
  }

  void keep(String node, Path log) {
    try {
      if (Files.exists(log)) {
        Path kept = Files.createDirectories(folder).resolve(node + ".log");
        Files.copy(log, kept, StandardCopyOption.REPLACE_EXISTING);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** For a failure's message, which may be all that is left of a run. */
  static String end(Path log) {
    try {
      List<String> lines = new String(Files.readAllBytes(log), UTF_8).lines().toList();
      return String.join("\n", lines.subList(Math.max(0, lines.size() - LAST_LINES), lines.size()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
