package dev.hindsight.storage;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import java.nio.file.Path;
import java.util.List;

/** Turns the quads of one shard into segment files, in bounded memory. For one thread at a time. */
@SuppressWarnings("DoNotCallSuggester")
public final class SegmentBuilder {
  /** The files, which belong to the caller, and what they hold. There are none for no quads. */
  public record Built(List<Path> files, LoadStatistics statistics) {}

  /**
   * @param directory gets the files, under unique names; the caller removes them, after a failure
   *     too
   * @param memoryBytes roughly the most heap to use: 64 MiB holds about half a million quads
   */
  public SegmentBuilder(Path directory, long memoryBytes) {
    throw new UnsupportedOperationException();
  }

  /** Copies a quad of encoded terms. When memory is full, this call writes a segment. */
  public void add(Slice subject, Slice predicate, Slice object, Slice graph) {
    throw new UnsupportedOperationException();
  }

  public void add(Quad quad) {
    throw new UnsupportedOperationException();
  }

  public Built finish() {
    throw new UnsupportedOperationException();
  }
}
