package dev.hindsight.compact.terms;

import dev.hindsight.core.Slice;
import dev.hindsight.storage.QuadSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Text like that which a {@link TextPiece} has to code. */
final class TermSample {
  /** About how far a term lies from the first of its block. */
  private static final int USUAL_DISTANCE = 6;

  private static final int MOST_BYTES = 192;

  /** So many lie together, since each place may be a request to another node. */
  private static final int BURST = 8;

  private TermSample() {}

  /**
   * Up to so many terms from evenly spaced places, each without what it shares with a neighbour.
   */
  static List<byte[]> of(QuadSource.TermReader terms, int count, int most) {
    List<byte[]> sample = new ArrayList<>();
    Slice term = new Slice();
    Slice earlier = new Slice();
    int step = Math.max(2, Math.ceilDiv(count, Math.max(1, most)));
    long near = Math.min(step, USUAL_DISTANCE + 1);
    for (long ordinal = USUAL_DISTANCE + 1;
        ordinal <= count;
        ordinal += sample.size() % BURST == 0 ? (long) BURST * step - (BURST - 1) * near : near) {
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
