package dev.hindsight.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.cli.Main;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Runs the {@code hindsight} command in this process, and gives what it printed. */
public record Shell(int status, String out, String error) {
  public static synchronized Shell run(Object... arguments) {
    PrintStream formerOut = System.out;
    PrintStream formerError = System.err;
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ByteArrayOutputStream error = new ByteArrayOutputStream();
    System.setOut(new PrintStream(out, true, UTF_8));
    System.setErr(new PrintStream(error, true, UTF_8));
    try {
      int status = statusOf(arguments);
      return new Shell(status, out.toString(UTF_8), error.toString(UTF_8));
    } finally {
      System.setOut(formerOut);
      System.setErr(formerError);
    }
  }

  /** Starts a command as a process of its own, with its log and temporary files in a folder. */
  public static Process start(Path folder, Object... arguments) throws IOException {
    Stream<String> java =
        Stream.of(
            ProcessHandle.current().info().command().orElseThrow(),
            "-Xmx256m",
            "-XX:TieredStopAtLevel=1",
            "-Djava.io.tmpdir=" + folder,
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName());
    return new ProcessBuilder(
            Stream.concat(java, Stream.of(arguments).map(Object::toString)).toList())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()))
        .start();
  }

  /** Ends a command just when it first prints, as a kill would. */
  static synchronized void interruptAtOutput(Object... arguments) {
    PrintStream usual = System.out;
    System.setOut(
        new PrintStream(
            new OutputStream() {
              @Override
              public void write(int unit) {
                throw new IllegalStateException("interrupted");
              }
            },
            true,
            UTF_8));
    try {
      assertEquals(1, statusOf(arguments));
    } finally {
      System.setOut(usual);
    }
  }

  private static int statusOf(Object[] arguments) {
    return Main.run(Stream.of(arguments).map(Object::toString).toArray(String[]::new));
  }

  static String succeeds(Object... arguments) {
    Shell shell = run(arguments);
    assertEquals(0, shell.status, shell.error);
    return shell.out;
  }

  /** Checks that the command fails with one line that has these words. */
  public static void failsWith(String words, Object... arguments) {
    Shell shell = run(arguments);
    assertNotEquals(0, shell.status, shell.out);
    assertEquals(1, shell.error.lines().count(), shell.error);
    assertTrue(shell.error.contains(words), shell.error);
  }
}
