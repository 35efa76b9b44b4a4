package dev.hindsight.conformance;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Copies nodes' folders. */
public final class TestFolders {
  private TestFolders() {}

  public static void unzip(Path archive, Path to) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      copy(zip.getPath("/"), to);
    }
  }

  public static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Path target = to.resolve(from.relativize(path).toString());
        if (Files.isDirectory(path)) {
          Files.createDirectories(target);
        }
        // Ratis' lock file names the process and its host.
        else if (!path.endsWith("in_use.lock")) {
          Files.copy(path, target);
        }
      }
    }
  }
}
