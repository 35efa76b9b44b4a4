package dev.hindsight.faults.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Runs other programs to their end. */
final class Programs {
  private static final long LIMIT_SECONDS = 180;

  private Programs() {}

  static String run(Object... command) throws IOException, InterruptedException {
    return run(Map.of(), Stream.of(command).map(Object::toString).toList());
  }

  /** Gives what the program printed, and fails with it if the status is not 0. */
  static String run(Map<String, String> environment, List<String> command)
      throws IOException, InterruptedException {
    Path output = Files.createTempFile("hindsight-faults-", ".out");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile());
    builder.environment().putAll(environment);
    try {
      Process process = builder.start();
      try {
        boolean ended = process.waitFor(LIMIT_SECONDS, TimeUnit.SECONDS);
        String text = Files.readString(output).strip();
        if (!ended || process.exitValue() != 0) {
          throw new IOException(
              ended ? text : "a command did not end in " + LIMIT_SECONDS + " s. " + text);
        }
        return text;
      } finally {
        process.destroyForcibly();
      }
    } finally {
      Files.delete(output);
    }
  }
}
