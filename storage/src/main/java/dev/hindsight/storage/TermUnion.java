package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Walks the dictionaries of several segments in order. Equal terms come oldest segment first. */
final class TermUnion {
  private static final class Source {
    final Segment segment;
    final int index;
    final @Nullable BitSet wanted;
    final Slice term = new Slice();
    int ordinal;

    Source(Segment segment, int index, @Nullable BitSet wanted) {
      this.wanted = wanted;
      this.segment = segment;
      this.index = index;
    }

    boolean advance() {
      ordinal = wanted == null ? ordinal + 1 : wanted.nextSetBit(ordinal + 1);
      if (ordinal < 0 || ordinal > segment.termCount()) {
        return false;
      }
      segment.read(ordinal, term);
      return true;
    }
  }

  final Slice term = new Slice();

  /** The place in the list of the segment that the term comes from. */
  int segment;

  int ordinal;

  /** Whether the term differs from the one before. */
  boolean isNew;

  private final Interleaving<Source> sources;

  TermUnion(List<Segment> segments) {
    this(segments, _ -> null);
  }

  /** Walks only the ordinals that are given for a segment's place, or all where that is null. */
  TermUnion(List<Segment> segments, IntFunction<@Nullable BitSet> wanted) {
    sources =
        new Interleaving<>(
            IntStream.range(0, segments.size())
                .mapToObj(i -> new Source(segments.get(i), i, wanted.apply(i)))
                .toList(),
            (left, right) -> {
              int order = compare(left.term, right.term);
              return order != 0 ? order : left.index - right.index;
            },
            Source::advance);
  }

  boolean advance() {
    Source source = sources.next();
    if (source == null) {
      return false;
    }
    segment = source.index;
    ordinal = source.ordinal;
    isNew = compare(term, source.term) != 0;
    if (isNew) {
      int length = source.term.length();
      System.arraycopy(source.term.array(), 0, term.reserve(length), 0, length);
    }
    return true;
  }

  private static int compare(Slice left, Slice right) {
    return Arrays.compareUnsigned(left.array(), 0, left.length(), right.array(), 0, right.length());
  }
}
