package dev.hindsight.storage;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.ScaledTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads segments that are in no open store. Nothing is merged, so the same files always give their
 * quads in the same order. Methods block, and fail as {@code CORRUPT} on damage.
 */
public final class FrozenSegments {
  public static final String MANIFEST = Manifest.NAME;

  private FrozenSegments() {}

  /** One file of a {@link SegmentBuilder}. */
  public static StoredView ofFile(Path file) throws IOException {
    return open(
        requireNonNull(file.getParent()),
        List.of(new Manifest.Entry(String.valueOf(file.getFileName()), 0, false)));
  }

  /** A folder with the files and the manifest of a {@link Checkpoint}. */
  public static StoredView ofFolder(Path folder) throws IOException {
    return open(folder, Manifest.read(folder.resolve(MANIFEST)).segments());
  }

  private static StoredView open(Path folder, List<Manifest.Entry> entries) throws IOException {
    List<Segment> segments = new ArrayList<>();
    try {
      for (Manifest.Entry entry : entries) {
        segments.add(Segment.openPaged(folder.resolve(entry.name()), entry.negated()));
      }
      ReadableVersions only =
          new ReadableVersions(0, segments, new PastVersions(folder, ScaledTime::nanos, () -> 0));
      try {
        return only.hold(0).view(0);
      } finally {
        only.close();
      }
    } finally {
      segments.forEach(Segment::release);
    }
  }

  /** Whether a file is named like a segment of a store. */
  public static boolean isSegment(Path file) {
    return file.toString().endsWith(Segment.SUFFIX);
  }

  /** Checks a segment, or a manifest and that its segments lie beside it. */
  public static void check(Path file) throws IOException {
    if (file.endsWith(MANIFEST)) {
      for (Manifest.Entry entry : Manifest.read(file).segments()) {
        if (Files.notExists(file.resolveSibling(entry.name()))) {
          throw StoredFile.damaged(file, "it names a segment that is missing");
        }
      }
    } else if (!file.endsWith(Manifest.DRAFT_NAME)) {
      StoredFile.check(file, Segment.MARKER);
    }
  }

  /** Moves files of a {@link SegmentBuilder} into such a folder, in the place of its own. */
  public static void replace(Path folder, List<Path> built) throws IOException {
    Manifest old = Manifest.read(folder.resolve(MANIFEST));
    List<Manifest.Entry> entries = new ArrayList<>();
    for (Path file : built) {
      Path moved = Segment.newPath(folder);
      DurableFiles.publish(file, moved);
      entries.add(
          new Manifest.Entry(
              String.valueOf(moved.getFileName()), StoredFile.check(moved, Segment.MARKER), false));
    }
    new Manifest(old.version(), entries).publish(folder);
    for (Manifest.Entry entry : old.segments()) {
      Files.deleteIfExists(folder.resolve(entry.name()));
    }
  }
}
