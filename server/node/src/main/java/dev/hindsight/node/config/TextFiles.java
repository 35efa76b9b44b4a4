package dev.hindsight.node.config;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Small text files. */
public final class TextFiles {
  private TextFiles() {}

  /** Reads UTF-8, with or without a byte order mark. */
  public static String read(Path file) throws IOException {
    try {
      return withoutMark(Files.readString(file));
    } catch (java.nio.charset.CharacterCodingException failure) {
      throw new IOException(file + " is not UTF-8 text", failure);
    }
  }

  public static String withoutMark(String text) {
    return text.startsWith("\uFEFF") ? text.substring(1) : text;
  }

  /** Replaces a file all at once, with one that only its owner can read. */
  public static void writePrivate(Path file, String text) throws IOException {
    Path folder = Folders.create(requireNonNull(file.toAbsolutePath().getParent()));
    DurableFiles.publish(Files.writeString(Files.createTempFile(folder, ".draft", ""), text), file);
  }
}
