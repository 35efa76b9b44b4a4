package dev.hindsight.gateway.audit;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.Objects.requireNonNull;

import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.Folders;
import dev.hindsight.core.Time;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * A file that is renamed to {@code NAME.1} when it is full, which pushes the older ones up. It is
 * opened for each write, so another program may move it too.
 *
 * @param kept how many full files stay whatever their age
 * @param room how many bytes all may take, given what they take now
 */
record AuditFile(Path path, long maxBytes, int kept, LongUnaryOperator room) {
  /** As long as a write can be undone. No number of later lines ends a file sooner. */
  static final Duration LEAST_AGE = Duration.ofDays(7);

  AuditFile(Path path, long maxBytes, int kept) {
    this(path, maxBytes, kept, taken -> (taken + folderOf(path).toFile().getUsableSpace()) / 4);
  }

  private static Path folderOf(Path file) {
    return requireNonNull(file.toAbsolutePath().getParent());
  }

  /** Returns the number of lines that had to go early, for lack of room. */
  long rotateIfFull() throws IOException {
    if (path.toFile().length() < maxBytes) {
      return 0;
    }
    int files = 0;
    long taken = 0;
    for (; files <= kept || Files.exists(aged(files)); files++) {
      taken += aged(files).toFile().length();
    }
    long limit = room.applyAsLong(taken);
    long early = 0;
    for (; files > kept; files--) {
      File oldest = aged(files - 1).toFile();
      if (Time.epochMillis() - oldest.lastModified() < LEAST_AGE.toMillis()) {
        if (taken <= limit) {
          break;
        }
        try (Stream<String> lines = Files.lines(oldest.toPath(), StandardCharsets.ISO_8859_1)) {
          early += lines.count();
        }
      }
      taken -= oldest.length();
      Files.deleteIfExists(oldest.toPath());
    }
    for (int age = files; age > 0; age--) {
      if (Files.exists(aged(age - 1))) {
        DurableFiles.move(aged(age - 1), aged(age));
      }
    }
    return early;
  }

  void append(byte[] lines) throws IOException {
    try (FileChannel file = FileChannel.open(path, CREATE, APPEND, StandardOpenOption.DSYNC)) {
      long length = file.size();
      if (length == 0) {
        Folders.sync(folderOf(path));
      }
      try {
        Channels.newOutputStream(file).write(lines);
      } catch (IOException failure) {
        // These lines count as lost, so no part of them stays.
        file.truncate(length);
        throw failure;
      }
    }
  }

  /** Ends a last line that was left unfinished, as by a power cut. */
  void endCutLine() throws IOException {
    long length = path.toFile().length();
    if (length > 0) {
      try (InputStream file = Files.newInputStream(path)) {
        file.skipNBytes(length - 1);
        if (file.read() != '\n') {
          Files.write(path, new byte[] {'\n'}, APPEND);
        }
      }
    }
  }

  private Path aged(int age) {
    return age == 0 ? path : path.resolveSibling(path.getFileName() + "." + age);
  }
}
