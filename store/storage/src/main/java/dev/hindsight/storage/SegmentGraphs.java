package dev.hindsight.storage;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The graphs of a segment, numbered in order of their ordinals. A row's tag has the number. There
 * may be millions, so each takes eight bytes.
 */
final class SegmentGraphs {
  final int[] ordinals;

  /** By number. */
  final int[] rows;

  /** The numbers of the graphs that are cleared below. */
  final BitSet cleared;

  SegmentGraphs(int[] ordinals, int[] rows, BitSet cleared) {
    this.ordinals = ordinals;
    this.rows = rows;
    this.cleared = cleared;
  }

  int size() {
    return ordinals.length;
  }

  /** Negative for a term that is no graph here. */
  int numberOf(int ordinal) {
    return Arrays.binarySearch(ordinals, ordinal);
  }

  long rowCount() {
    return Arrays.stream(rows).asLongStream().sum();
  }

  void encode(Encoder out) {
    out.number(size());
    for (int number = 0; number < size(); number++) {
      out.number(ordinals[number]).number(rows[number]).bool(cleared.get(number));
    }
  }

  static SegmentGraphs decode(Decoder in) {
    int size = in.count();
    SegmentGraphs graphs = new SegmentGraphs(new int[size], new int[size], new BitSet());
    for (int number = 0; number < size; number++) {
      graphs.ordinals[number] = in.natural();
      graphs.rows[number] = in.natural();
      graphs.cleared.set(number, in.bool());
    }
    return graphs;
  }
}
