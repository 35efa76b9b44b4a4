package dev.hindsight.storage;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Predicate;

/** The parts of a segment that hold its quads. */
record SegmentBody(
    Dictionary dictionary, Adjacency forward, Adjacency backward, SegmentGraphs graphs) {
  private static final int ROWS_AT_A_TIME = 1024;

  static Decoder metadataOf(SegmentBytes file) {
    long end = file.size() - Long.BYTES;
    byte[] encoded = new byte[Math.toIntExact(end - file.getLong(end))];
    file.copy(end - encoded.length, encoded, 0, encoded.length);
    return new Decoder(encoded);
  }

  /** Reads the start of the metadata. */
  static SegmentBody read(SegmentBytes file, Decoder metadata) {
    return new SegmentBody(
        new Dictionary(file, metadata),
        new Adjacency(file, metadata),
        new Adjacency(file, metadata),
        SegmentGraphs.decode(metadata));
  }

  /** The ordinals of some of its predicates, ascending. */
  int[] predicates(Predicate<Term> wanted) {
    Slice term = new Slice();
    return Arrays.stream(forward.parts)
        .mapToInt(Adjacency.Part::predicate)
        .filter(
            predicate -> {
              dictionary.read(predicate, term);
              return wanted.test(term.toTerm());
            })
        .toArray();
  }

  /**
   * The {@linkplain UsedTerms#encode encoded} terms of some predicates' rows, outside some graphs.
   * It reads those rows.
   */
  byte[] termsOf(int[] predicates, BitSet cleared) {
    long[] bits = UsedTerms.noneOf(dictionary.size());
    UsedTerms.mark(bits, graphs.ordinals, graphs.ordinals.length);
    UsedTerms.mark(bits, predicates, predicates.length);
    int[][] columns = new int[3][ROWS_AT_A_TIME];
    for (int predicate : predicates) {
      RowScan rows = new RowScan(this, cleared, null, predicate, false, 0, Integer.MAX_VALUE);
      for (int count; (count = rows.next(columns[0], columns[1], columns[2])) > 0; ) {
        UsedTerms.mark(bits, columns[0], count);
        UsedTerms.mark(bits, columns[1], count);
      }
    }
    return UsedTerms.encode(bits);
  }

  /** Numbers the rows of both directions, the forward ones first. */
  long placeOf(boolean isBackward, int row) {
    Adjacency.Part[] parts = forward.parts;
    return (isBackward && parts.length > 0 ? parts[parts.length - 1].endRow() : 0L) + row;
  }
}
