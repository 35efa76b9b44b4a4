package dev.hindsight.storage;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.DurableFiles;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The file that makes segments count: a version, and the segments that are the state at it. */
record Manifest(long version, List<Entry> segments) {
  static final String NAME = "manifest";
  static final String DRAFT_NAME = "manifest.draft";

  private static final int MARKER = 0x4E414D48; // "HMAN"

  /** A segment. Its checksum tells it from any other file under its name. */
  record Entry(String name, int checksum, boolean negated) {
    Segment open(Path directory) throws IOException {
      Segment segment = Segment.open(directory.resolve(name), negated);
      if (segment.checksum != checksum) {
        segment.release();
        throw mismatch(segment.path);
      }
      return segment;
    }

    /** Checks a copy of the file, and makes it durable. */
    void install(Path directory) throws IOException {
      Path path = directory.resolve(name);
      if (StoredFile.check(path, Segment.MARKER) != checksum) {
        throw mismatch(path);
      }
      Folders.sync(path);
    }

    private static HindsightException mismatch(Path path) {
      return StoredFile.damaged(path, "it is not the file that the manifest names");
    }
  }

  static Manifest of(long version, List<Segment> segments) {
    return new Manifest(
        version,
        segments.stream()
            .map(it -> new Entry(it.path.getFileName().toString(), it.checksum, it.negated))
            .toList());
  }

  static Manifest read(Path path) throws IOException {
    Decoder in = StoredFile.body(path, MARKER);
    return new Manifest(in.number(), in.list(Manifest::readEntry));
  }

  private static Entry readEntry(Decoder in) {
    String name = in.string();
    if (!name.matches("[0-9a-f-]+\\" + Segment.SUFFIX)) {
      throw Decoder.malformed("not the name of a segment");
    }
    return new Entry(name, (int) in.signed(), in.bool());
  }

  /** Replaces a folder's manifest atomically and durably. The segments must be synced. */
  void publish(Path directory) throws IOException {
    Path draft = directory.resolve(DRAFT_NAME);
    try (StoredFile.Output output = new StoredFile.Output(draft, MARKER)) {
      output
          .buffer()
          .number(version)
          .list(segments, (out, it) -> out.string(it.name).signed(it.checksum).bool(it.negated));
      output.finish();
    } catch (IOException failure) {
      throw new NotWritten(failure);
    }
    // The names of the segments must be durable before a manifest has them.
    Folders.sync(directory);
    DurableFiles.publish(draft, directory.resolve(NAME));
  }
}
