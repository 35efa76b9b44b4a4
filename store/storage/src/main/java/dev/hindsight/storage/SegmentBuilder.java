package dev.hindsight.storage;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.quads.QuadSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Turns the quads of one shard into segment files, in bounded memory. For one thread at a time. */
public final class SegmentBuilder implements AutoCloseable {
  /** It takes this much even when the process has no memory to spare. */
  private static final long LEAST_BYTES = 8 << 20;

  private static final int COPIES_OF_LONG_QUAD = 4;

  /** The files, which belong to the caller, and what they hold. There are none for no quads. */
  public record Built(List<Path> files, LoadStatistics statistics) {}

  private final Path directory;
  private final long memoryBytes;
  private final MemoryAccount.Holding memory = MemoryAccount.PROCESS.open();
  private final List<Path> files = new ArrayList<>();
  private LoadStatistics statistics = LoadStatistics.EMPTY;
  private QuadBuffer buffer = new QuadBuffer();

  /**
   * @param directory gets the files, under unique names; the caller removes them, after a failure
   *     too
   * @param memoryBytes roughly the most heap to use: 64 MiB holds about half a million quads
   */
  public SegmentBuilder(Path directory, long memoryBytes) {
    this.directory = directory;
    this.memoryBytes = memoryBytes;
  }

  /** Opens a file that one has built, and checks it in full. It must have no deletions. */
  public static QuadSource read(Path file) throws IOException {
    Segment segment = Segment.openLoaded(file, false);
    return SegmentSource.whole(segment.body, segment::release);
  }

  /** Copies a quad of encoded terms. When memory is full, this call writes a segment. */
  public void add(Slice subject, Slice predicate, Slice object, Slice graph) {
    makeRoom((long) subject.length() + predicate.length() + object.length() + graph.length());
    buffer.add(subject, predicate, object, graph, false);
    long bytes = buffer.bytesHeld();
    if (bytes <= LEAST_BYTES) {
      memory.insist(bytes);
    }
    if (buffer.isFull(memoryBytes) || !memory.tryResize(bytes)) {
      spill();
    }
  }

  /**
   * A segment cannot hold less than one quad. Waiting for room would be waiting for the very
   * request that it builds for, and builders are few.
   */
  private void makeRoom(long quadBytes) {
    long needed = COPIES_OF_LONG_QUAD * quadBytes;
    if (needed > LEAST_BYTES && !memory.tryResize(buffer.bytesHeld() + needed)) {
      if (!buffer.isEmpty()) {
        spill();
      }
      memory.insist(needed);
    }
  }

  public void add(Quad quad) {
    add(
        new Slice().set(quad.subject()),
        new Slice().set(quad.predicate()),
        new Slice().set(quad.object()),
        new Slice().set(quad.graph()));
  }

  public Built finish() {
    if (!buffer.isEmpty()) {
      spill();
    }
    return new Built(List.copyOf(files), statistics);
  }

  private void spill() {
    SortedQuads sorted = new SortedQuads(buffer);
    buffer = new QuadBuffer();
    try {
      Files.createDirectories(directory);
      Built built = sorted.build(directory);
      files.addAll(built.files);
      statistics = statistics.plus(built.statistics);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      memory.close();
    }
  }

  /** Needed only if it is given up before {@link #finish}. */
  @Override
  public void close() {
    memory.close();
  }
}
