package dev.hindsight.compact.terms;

import dev.hindsight.core.Slice;
import dev.hindsight.quads.QuadSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Text like that which a {@link TextPiece} has to code. */
final class TermSample {
  /** About how far a term lies from the first of its block. */
  private static final int USUAL_DISTANCE = 6;

  private static final int MOST_BYTES = 192;

  /** So many lie together, since each place may be a request to another node. */
  private static final int BURST = 32;

  private TermSample() {}

  /**
   * Up to so many terms from evenly spaced places, each without what it shares with a neighbour.
   */
  static List<byte[]> of(QuadSource.TermReader terms, int count, int most) {
    int step = step(count, most);
    return IntStream.range(0, bursts(count, step))
        .mapToObj(number -> burst(terms, count, step, number))
        .flatMap(List::stream)
        .toList();
  }

  /** Of how many terms one is taken. */
  static int step(long count, int most) {
    return (int) Math.clamp(Math.ceilDiv(count, Math.max(1, most)), 2, Integer.MAX_VALUE);
  }

  static int bursts(int count, int step) {
    return (int) Math.ceilDiv(Math.max(0, count - USUAL_DISTANCE), (long) BURST * step);
  }

  /** The terms of one place. */
  static List<byte[]> burst(QuadSource.TermReader terms, int count, int step, int number) {
    List<byte[]> sample = new ArrayList<>();
    Slice term = new Slice();
    Slice earlier = new Slice();
    for (long ordinal = USUAL_DISTANCE + 1 + (long) number * BURST * step;
        ordinal <= count && sample.size() < BURST;
        ordinal += Math.min(step, USUAL_DISTANCE + 1)) {
      terms.read((int) ordinal - USUAL_DISTANCE, earlier);
      terms.read((int) ordinal, term);
      int start =
          term.offset()
              + Arrays.mismatch(
                  term.array(),
                  term.offset(),
                  term.end(),
                  earlier.array(),
                  earlier.offset(),
                  earlier.end());
      sample.add(Arrays.copyOfRange(term.array(), start, Math.min(term.end(), start + MOST_BYTES)));
    }
    return sample;
  }
}
