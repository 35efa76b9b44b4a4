package dev.hindsight.operators;

import static dev.hindsight.operators.MatchOperator.NO_SLOT;
import static dev.hindsight.operators.MatchOperator.PLACES;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The matches of one pattern for each of some {@link JoinSample}. */
abstract sealed class SampleMatches permits LocalSampleMatches, RemoteSampleMatches {
  /** The value of a scout that found no match. */
  static final int LOST = Integer.MIN_VALUE;

  final MatchOperator pattern;

  /** The scouts' values by place of the pattern; null where they have none. */
  final int[][] keys;

  final long[] degrees;

  /** What the scouts found at the same pattern with other keys. */
  @Nullable SampleMatches earlier;

  private int @Nullable [][] drawn;

  SampleMatches(MatchOperator pattern, int[][] keys, int scouts) {
    this.pattern = pattern;
    this.keys = keys;
    degrees = new long[scouts];
  }

  /** Whether it is for these very columns. */
  final boolean hasKeys(int[][] others) {
    return keys[0] == others[0]
        && keys[1] == others[1]
        && keys[2] == others[2]
        && keys[3] == others[3];
  }

  /** Writes one match for each scout that has any, by place. */
  abstract void draw(int[][] values);

  /** The scouts' values with those of one match each. */
  final int[][] extend(int[][] columns) {
    if (drawn == null) {
      drawn = new int[PLACES][];
      for (int place = 0; place < PLACES; place++) {
        if (pattern.slot(place) != NO_SLOT && keys[place] == null) {
          drawn[place] = new int[degrees.length];
          Arrays.fill(drawn[place], LOST);
        }
      }
      if (drawn[0] != null || drawn[1] != null || drawn[2] != null || drawn[3] != null) {
        draw(drawn);
      }
    }
    int[][] longer = columns.clone();
    for (int place = 0; place < PLACES; place++) {
      if (drawn[place] != null) {
        longer[pattern.slot(place)] = drawn[place];
      }
    }
    return longer;
  }

  /** The end of the scouts from one on that have its keys, and so share a list. */
  final int endOfEqualKeys(int first) {
    int end = degrees.length;
    for (int[] column : keys) {
      if (column != null) {
        int same = first + 1;
        while (same < end && column[same] == column[first]) {
          same++;
        }
        end = same;
      }
    }
    return end;
  }

  /** Scouts that share a list take evenly spaced matches. Where they lie varies by list. */
  final long placeInList(int scout, int first, int end) {
    double turns = (first + 1) * 0.618_034;
    double offset = turns - (int) turns;
    return (long) ((scout - first + offset) * degrees[first] / (end - first));
  }
}
