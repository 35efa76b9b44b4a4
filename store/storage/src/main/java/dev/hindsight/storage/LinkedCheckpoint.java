package dev.hindsight.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A checkpoint as hard links in a folder of its own, so merges may remove the originals. */
record LinkedCheckpoint(Path folder, long version, List<Path> files, byte[] manifest)
    implements Checkpoint {
  static final String PREFIX = "checkpoint-";

  /** The caller keeps the manifest and the segments from changing meanwhile. */
  static LinkedCheckpoint of(Path directory, long version, List<Segment> segments)
      throws IOException {
    Path folder = Files.createTempDirectory(directory, PREFIX);
    List<Path> files = new ArrayList<>();
    for (Segment segment : segments) {
      files.add(Files.createLink(folder.resolve(segment.path.getFileName()), segment.path));
    }
    return new LinkedCheckpoint(
        folder, version, List.copyOf(files), Files.readAllBytes(directory.resolve(Manifest.NAME)));
  }

  @Override
  public void close() {
    try {
      for (Path file : files) {
        Files.deleteIfExists(file);
      }
      Files.deleteIfExists(folder);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
