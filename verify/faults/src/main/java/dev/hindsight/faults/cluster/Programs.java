package dev.hindsight.faults.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs other programs to their end. */
public final class Programs {
  static final Duration LIMIT = Duration.ofMinutes(3);

  private Programs() {}

  /** Runs {@code hindsight} with these arguments. */
  public static String hindsight(Object... arguments) throws IOException, InterruptedException {
    return run(Map.of(), LIMIT, own(texts(arguments)));
  }

  /** The command line that runs this very build. */
  static List<String> own(List<String> arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "dev.hindsight.cli.Main"));
    command.addAll(arguments);
    return command;
  }

  public static String run(Object... command) throws IOException, InterruptedException {
    return run(Map.of(), LIMIT, texts(command));
  }

  private static List<String> texts(Object... words) {
    return Stream.of(words).map(Object::toString).toList();
  }

  static Process start(Map<String, String> environment, List<String> command, Path output)
      throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile());
    builder.environment().putAll(environment);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder.start();
  }

  /** Gives what the program printed, and fails with it if the status is not 0. */
  static String run(Map<String, String> environment, Duration limit, List<String> command)
      throws IOException, InterruptedException {
    Path output = Files.createTempFile("hindsight-faults-", ".out");
    try {
      Process process = start(environment, command, output);
      try {
        boolean ended = process.waitFor(limit);
        String text = Files.readString(output).strip();
        if (!ended || process.exitValue() != 0) {
          throw new IOException(
              ended ? text : "a command did not end in " + limit.toSeconds() + " s. " + text);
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
