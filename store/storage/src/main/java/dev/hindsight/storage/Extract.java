package dev.hindsight.storage;

import dev.hindsight.core.Term;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which rows to write into a segment of their own.
 *
 * @param subjects by {@code Term.hash}
 * @param checkCancelled called often; it throws to abandon the work
 */
public record Extract(Predicate<Term> predicates, LongPredicate subjects, Runnable checkCancelled) {
  /**
   * Writes the wanted rows of files that have no deletions, such as a load's or other extracts, as
   * one such file. There is none for no rows.
   */
  public Optional<Path> combine(List<Path> files, Path directory) throws IOException {
    List<Segment> segments = new ArrayList<>();
    try {
      for (Path file : files) {
        segments.add(Segment.openLoaded(file, false));
      }
      return inTurn(segments, true, () -> write(segments, Merge.Surroundings.NONE, directory));
    } finally {
      segments.forEach(Segment::release);
    }
  }

  /** The same for what a stack holds. Nothing is prepared before its turn, which may be refused. */
  Optional<Path> from(Stack stack, Path directory) throws IOException {
    List<Segment> segments =
        Stream.of(stack.layers).filter(Segment.class::isInstance).map(Segment.class::cast).toList();
    return inTurn(segments, false, () -> write(stack, directory));
  }

  /** Its deltas are written out first, so that they can merge. */
  private Optional<Path> write(Stack stack, Path directory) throws IOException {
    List<Layer> layers = new ArrayList<>();
    List<Segment> flushed = new ArrayList<>();
    try {
      for (int level = 0; level < stack.layers.length; level++) {
        if (stack.layers[level] instanceof Segment segment) {
          layers.add(segment);
          continue;
        }
        SortedQuads rows = new SortedQuads(DurableState.survivors(stack, level));
        if (rows.outline().termCount() > 0) {
          flushed.add(Segment.openLoaded(SegmentWriter.write(directory, rows), false));
          layers.add(flushed.getLast());
        }
      }
      TermNumbering terms =
          stack.terms.rebuilt(
              Stream.concat(stack.terms.list().stream(), flushed.stream()).toList());
      try {
        return write(
            layers.stream().map(Segment.class::cast).toList(),
            Stack.of(terms, layers).around(0, layers.size()),
            directory);
      } finally {
        terms.release();
      }
    } finally {
      flushed.forEach(Segment::release);
      for (Segment segment : flushed) {
        Files.deleteIfExists(segment.path);
      }
    }
  }

  private Optional<Path> write(List<Segment> inputs, Merge.Surroundings around, Path directory)
      throws IOException {
    try (Tables tables = new Tables()) {
      Merge merge = new Merge(inputs, around, this, tables);
      return merge.outline().termCount() > 0
          ? Optional.of(
              SegmentWriter.write(directory, merge, DiskReserve.guard(directory.toFile())))
          : Optional.empty();
    }
  }

  private interface Writing {
    Optional<Path> write() throws IOException;
  }

  private Optional<Path> inTurn(List<Segment> inputs, boolean mayWait, Writing writing)
      throws IOException {
    List<Path> written = new ArrayList<>();
    Maintenance.Work work = () -> writing.write().ifPresent(written::add);
    if (!LargeMerges.isLarge(inputs)) {
      work.run();
    } else if (mayWait) {
      LargeMerges.inTurn(work, checkCancelled);
    } else {
      LargeMerges.extractAtOnce(work);
    }
    return written.stream().findFirst();
  }
}
