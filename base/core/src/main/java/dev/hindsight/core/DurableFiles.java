package dev.hindsight.core;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * Puts files and folders in place so that they survive a power cut: write a draft, sync it, rename
 * it, and sync the folder. A crash leaves the old content or all of the new, and the new once the
 * method has returned. Methods block.
 */
public final class DurableFiles {
  private static final int PIECE_BYTES = 8_192;

  private DurableFiles() {}

  /** Creates or replaces a file, by way of {@code NAME.tmp}. One thread at a time writes a file. */
  public static void write(Path file, byte[] content) throws IOException {
    write(file, content, content.length);
  }

  /** The same for the first so many bytes. */
  static void write(Path file, byte[] content, int length) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".tmp");
    try {
      try (OutputStream out = Files.newOutputStream(draft)) {
        // The stream copies each write whole, outside the heap.
        for (int from = 0; from < length; from += PIECE_BYTES) {
          out.write(content, from, Math.min(PIECE_BYTES, length - from));
        }
      }
      publish(draft, file);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** Syncs a finished draft, which is a file or a folder with all that it holds, and moves it. */
  public static void publish(Path draft, Path target) throws IOException {
    syncTree(draft);
    move(draft, target);
  }

  /**
   * Renames a file or folder whose content is durable already. It replaces a file of that name.
   * After a failure, either name may be the one that counts.
   */
  public static void move(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    Folders.sync(folderOf(target));
    if (!folderOf(source).equals(folderOf(target))) {
      Folders.sync(folderOf(source));
    }
  }

  /** Deletes a file, if it is there, so that no power cut brings it back. */
  public static void delete(Path file) throws IOException {
    if (Files.deleteIfExists(file)) {
      Folders.sync(folderOf(file));
    }
  }

  private static void syncTree(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      for (Path child : Folders.list(path)) {
        syncTree(child);
      }
    }
    Folders.sync(path);
  }

  private static Path folderOf(Path path) {
    return requireNonNull(path.toAbsolutePath().getParent());
  }
}
