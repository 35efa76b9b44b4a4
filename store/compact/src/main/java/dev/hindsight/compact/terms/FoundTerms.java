package dev.hindsight.compact.terms;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.util.Arrays;

/**
 * Finds terms in a run, and remembers where. Queries name some constants again and again, and
 * reading one term to be sure is quicker than a search. For any thread; a lost update does no harm.
 */
final class FoundTerms {
  private static final int MOST_PLACES = 1 << 16;
  private static final int TERMS_PER_PLACE = 16;

  private final SortedRun run;

  /** The upper half of a term's hash above its number plus one. */
  private final long[] places;

  FoundTerms(SortedRun run) {
    this.run = run;
    places =
        new long[Integer.highestOneBit(Math.clamp(run.count / TERMS_PER_PLACE, 1, MOST_PLACES))];
  }

  /** See {@link SortedRun#find}. */
  int find(byte[] array, int offset, int length, Slice scratch) {
    long hash = Term.hash(array, offset, length);
    int place = (int) hash & (places.length - 1);
    long known = places[place];
    int index = (int) known - 1;
    if (index >= 0 && (known ^ hash) >>> Integer.SIZE == 0) {
      run.read(index, scratch);
      if (Arrays.equals(scratch.array(), 0, scratch.length(), array, offset, offset + length)) {
        return index;
      }
    }
    index = run.find(array, offset, length, scratch);
    if (index >= 0) {
      places[place] = hash >>> Integer.SIZE << Integer.SIZE | (index + 1);
    }
    return index;
  }

  long bytes() {
    return (long) Long.BYTES * places.length;
  }
}
