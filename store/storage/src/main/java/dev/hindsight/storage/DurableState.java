package dev.hindsight.storage;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The manifest and its segments, which are always the bottom of the current stack. Its lock orders
 * every change to them, and is held across disk writes, so applying and reading never take it.
 */
final class DurableState {
  private final Path directory;
  private final File disk;
  private final ReadableVersions timeline;
  private final Object flushing = new Object();
  private volatile List<Segment> segments;
  private volatile long version;
  volatile Runnable beforeFlush = () -> {};

  DurableState(Path directory, File disk, ReadableVersions timeline, List<Segment> segments) {
    this.directory = directory;
    this.disk = disk;
    this.timeline = timeline;
    this.segments = List.copyOf(segments);
    this.version = timeline.applied();
  }

  long version() {
    return version;
  }

  List<Segment> segments() {
    return segments;
  }

  /**
   * Makes all sealed layers durable together, since one change may span several.
   *
   * @param sealedAt a version at which the delta was empty, or 0
   */
  void flush(long sealedAt) throws IOException {
    synchronized (flushing) {
      Generation generation;
      int durable;
      synchronized (this) {
        generation = timeline.hold(Long.MAX_VALUE);
        durable = segments.size();
      }
      List<Segment> written = new ArrayList<>();
      try {
        Stack stack = generation.sealed;
        List<Layer> pending = stack.list().subList(durable, stack.layers.length);
        boolean firstIsFlushed = false;
        for (int level = durable; level < stack.layers.length; level++) {
          if (stack.layers[level] instanceof Segment segment) {
            segment.retain();
            written.add(segment);
          } else {
            written.addAll(write(new SortedQuads(survivors(stack, level)), List.of()));
            firstIsFlushed |= level == durable && !written.isEmpty();
          }
        }
        long reached = Math.max(sealedAt, generation.sealedVersion);
        if (reached > version) {
          beforeFlush.run();
          try (Renumbering swap = Renumbering.replacing(timeline, pending, written)) {
            if (firstIsFlushed) {
              swap.beginWith(afterFlush(stack.terms, pending.getFirst(), written.getFirst()));
            }
            append(reached, written, swap);
          }
        }
      } catch (NotWritten failure) {
        deleteUnused(written, generation);
        throw failure;
      } finally {
        written.forEach(Segment::release);
        generation.release();
        // Here, so that writes cannot retire generations faster than they leave memory.
        timeline.past.tidy();
      }
    }
  }

  /** A delta is small, so finding a term there is much quicker than in the layers below. */
  private static TermNumbering afterFlush(TermNumbering terms, Layer delta, Segment flushed) {
    LayerLink link = terms.linkOf(delta);
    Slice term = new Slice();
    Slice scratch = new Slice();
    return terms.succeeded(
        List.of(delta),
        flushed,
        heir -> {
          for (int ordinal = 1; ordinal <= flushed.termCount(); ordinal++) {
            flushed.read(ordinal, term);
            int own = delta.find(term.hash(), term.array(), term.offset(), term.length(), scratch);
            heir.inherit(ordinal, link.id(own));
          }
        });
  }

  /** A delta's rows and clears, without those that hide nothing. */
  static QuadBuffer survivors(Stack stack, int level) {
    Layer layer = stack.layers[level];
    QuadBuffer buffer = new QuadBuffer();
    Slice subject = new Slice();
    Slice predicate = new Slice();
    Slice object = new Slice();
    Slice graph = new Slice();
    for (int term = 1; layer.hasClears() && term <= layer.termCount(); term++) {
      if (layer.clears(term) && stack.mayHaveRowsBelow(level, stack.links[level].id(term))) {
        layer.read(term, graph);
        buffer.clear(graph);
      }
    }
    Layer.Rows rows = layer.rows();
    rows.seek(0, 0, 0);
    while (rows.advance()) {
      if (!rows.deleted || stack.holdsBelow(level, level, rows)) {
        layer.read(rows.subject, subject);
        layer.read(rows.predicate, predicate);
        layer.read(rows.object, object);
        layer.read(rows.graph, graph);
        buffer.add(subject, predicate, object, graph, rows.deleted);
      }
    }
    return buffer;
  }

  /** Merges a run of durable segments that nobody else is merging. */
  void merge(List<Segment> inputs, LongPredicate subjects, Runnable checkCancelled)
      throws IOException {
    Generation generation = timeline.hold(Long.MAX_VALUE);
    List<Segment> written = new ArrayList<>();
    try {
      // A merge from memory would hide that the disk is failing.
      for (Segment input : inputs) {
        input.verify();
      }
      Extract wanted = new Extract(_ -> true, subjects, checkCancelled);
      try (Renumbering swap = writeMerged(generation.sealed, inputs, wanted, written)) {
        replace(inputs, written, swap);
      }
    } catch (NotWritten failure) {
      deleteUnused(written, generation);
      throw failure;
    } finally {
      written.forEach(Segment::release);
      generation.release();
    }
  }

  /** Adds the merged segment, if it has any content, and gives the change that puts it in place. */
  private Renumbering writeMerged(
      Stack stack, List<Segment> inputs, Extract wanted, List<Segment> written) throws IOException {
    int from = stack.list().indexOf(inputs.getFirst());
    try (Tables tables = new Tables()) {
      Merge merge = new Merge(inputs, stack.around(from, from + inputs.size()), wanted, tables);
      written.addAll(write(merge, inputs));
      Renumbering swap = Renumbering.replacing(timeline, inputs, written);
      if (!written.isEmpty()) {
        swap.beginWith(
            stack.terms.succeeded(
                inputs, written.getFirst(), heir -> merge.forEachTerm(stack.terms, heir)));
      }
      return swap;
    }
  }

  private static void deleteUnused(List<Segment> written, Generation generation)
      throws IOException {
    for (Segment segment : written) {
      if (!generation.sealed.list().contains(segment)) {
        Files.delete(segment.path);
      }
    }
  }

  /** One open segment, or none for no content. */
  private List<Segment> write(SegmentWriter.Content content, List<Segment> replaced)
      throws IOException {
    if (content.outline().termCount() == 0) {
      return List.of();
    }
    Path file =
        replaced.isEmpty()
            ? SegmentWriter.write(directory, content)
            : SegmentWriter.write(directory, content, DiskReserve.guard(disk));
    replaced.forEach(Segment::retire);
    return List.of(Segment.open(file, false));
  }

  private synchronized void append(long reached, List<Segment> written, Renumbering swap)
      throws IOException {
    publish(reached, Stream.concat(segments.stream(), written.stream()).toList(), swap);
  }

  private void replace(List<Segment> inputs, List<Segment> written, Renumbering swap)
      throws IOException {
    synchronized (timeline.renumbering) {
      // Before this lock is taken, or flushes would wait for the loads above to be linked again.
      swap.draft();
      synchronized (this) {
        List<Segment> next = new ArrayList<>(segments);
        int from = next.indexOf(inputs.getFirst());
        next.subList(from, from + inputs.size()).clear();
        next.addAll(from, written);
        publish(version, next, swap);
        for (Segment input : inputs) {
          timeline.past.adopt(input);
        }
      }
    }
  }

  private void publish(long reached, List<Segment> next, Renumbering swap) throws IOException {
    Manifest.of(reached, next).publish(directory);
    swap.publish();
    segments = List.copyOf(next);
    version = reached;
  }

  /** Checks the manifest, and all segments or just those that are due. */
  void verify(boolean all) throws IOException {
    Manifest.read(directory.resolve(Manifest.NAME));
    for (Segment segment : segments) {
      try {
        if (all || segment.isDue()) {
          segment.verify();
        }
      } catch (IOException | HindsightException failure) {
        // A merge may have removed the file meanwhile.
        if (isDurable(segment)) {
          throw failure;
        }
      }
    }
  }

  private synchronized boolean isDurable(Segment segment) {
    return segments.contains(segment);
  }

  synchronized Checkpoint checkpoint() throws IOException {
    return LinkedCheckpoint.of(directory, version, segments);
  }
}
