package dev.hindsight.compact.terms;

import dev.hindsight.core.Slice;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Stretches between neighbouring terms of a run, into which new terms have lately fallen. Writers
 * mostly mint terms that differ only in their digits, so two comparisons then show that the run
 * lacks one, in place of a search. For one thread at a time.
 */
final class KnownGaps {
  private static final int PLACE_BITS = 9;

  /** Finding a gap costs several searches, which terms that fall all over would never repay. */
  private static final int MISSES_PER_GAP = 32;

  private static final int MOST_BYTES = 256;

  /** The terms on both sides. Null where the run ends. */
  private record Gap(byte @Nullable [] below, byte @Nullable [] above) {}

  private final @Nullable Gap[] gaps = new Gap[1 << PLACE_BITS];
  private final SortedRun run;
  private int misses;

  KnownGaps(SortedRun run) {
    this.run = run;
  }

  /** True only if the run lacks the term. */
  boolean contains(byte[] term) {
    Gap gap = gaps[placeOf(term)];
    return gap != null
        && (gap.below == null || Arrays.compareUnsigned(gap.below, term) < 0)
        && (gap.above == null || Arrays.compareUnsigned(term, gap.above) < 0);
  }

  /** Hears of a term that a search has not found. The scratch slice is overwritten. */
  void missed(byte[] term, Slice scratch) {
    if (++misses % MISSES_PER_GAP != 0) {
      return;
    }
    byte[] below = null;
    byte[] above = null;
    for (int low = 0, high = run.count; low < high; ) {
      int middle = (low + high) >>> 1;
      run.read(middle, scratch);
      byte[] read = Arrays.copyOfRange(scratch.array(), scratch.offset(), scratch.end());
      if (Arrays.compareUnsigned(read, term) < 0) {
        below = read;
        low = middle + 1;
      } else {
        above = read;
        high = middle;
      }
    }
    if (isShort(below) && isShort(above)) {
      gaps[placeOf(term)] = new Gap(below, above);
    }
  }

  private static boolean isShort(byte @Nullable [] term) {
    return term == null || term.length <= MOST_BYTES;
  }

  private static int placeOf(byte[] term) {
    int hash = 0;
    for (int at = 0; at < Math.min(term.length, MOST_BYTES); at++) {
      hash = term[at] >= '0' && term[at] <= '9' ? hash : 31 * hash + term[at];
    }
    return (hash * 0x9E3779B1) >>> (Integer.SIZE - PLACE_BITS);
  }
}
