package dev.hindsight.node;

import dev.hindsight.core.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The JVM's optimizing compiler, as one of those that want a small machine's core. */
final class Compilers {
  private static final int FEW_CORES = 2;

  /** With this, Linux gives it a tenth of a core that an event loop wants too, and not half. */
  private static final String NICENESS = "10";

  private Compilers() {}

  /** Lets requests go first, for good: only a privileged process could raise it again. */
  static void giveWay() throws IOException {
    if (!System.getProperty("os.name").equals("Linux")
        || Runtime.getRuntime().availableProcessors() > FEW_CORES) {
      return;
    }
    List<String> command = new ArrayList<>(List.of("renice", "-n", NICENESS, "-p"));
    for (Path thread : Folders.list(Path.of("/proc/self/task"))) {
      if (nameOf(thread).startsWith("C2 Compiler")) {
        command.add(String.valueOf(thread.getFileName()));
      }
    }
    new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  private static String nameOf(Path thread) throws IOException {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (NoSuchFileException ended) {
      return "";
    }
  }
}
