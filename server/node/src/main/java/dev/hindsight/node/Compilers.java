package dev.hindsight.node;

import dev.hindsight.core.Background;
import dev.hindsight.core.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * The JVM's optimizing compiler and its marking of live objects, which want a small machine's core
 * too.
 */
final class Compilers {

  private Compilers() {}

  /** Lets requests go first. */
  static void giveWay() {
    if (!Background.givesWay()) {
      return;
    }
    try {
      for (Path thread : Folders.list(Path.of("/proc/self/task"))) {
        if (nameOf(thread).matches("(?s)(C2 Compiler|G1 Conc|ZWorker).*")) {
          Background.lower(Integer.parseInt(String.valueOf(thread.getFileName())));
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static String nameOf(Path thread) throws IOException {
    try {
      return Files.readString(thread.resolve("comm"));
    } catch (NoSuchFileException ended) {
      return "";
    }
  }
}
