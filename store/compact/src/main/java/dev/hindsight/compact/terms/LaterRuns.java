package dev.hindsight.compact.terms;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermSpelling;
import java.util.Arrays;

/**
 * The runs of the terms that loads have brought, whose ids follow one another. A Bloom filter of
 * each lets a search pass over it. Immutable.
 */
final class LaterRuns {
  private static final int TERMS_PER_WORD = 6;

  /** There can be only a few larger runs, and their filters would be slow to make. */
  private static final int MOST_FILTERED = 1 << 22;

  final SortedRun[] runs;

  /** By run, its first id; and then the next. */
  private final int[] firstIds;

  private final long[][] filters;
  final long blobBytes;
  final long heapBytes;

  /** None, so far. */
  LaterRuns(int firstId) {
    this(new SortedRun[0], new int[] {firstId}, new long[0][], 0, 0);
  }

  private LaterRuns(
      SortedRun[] runs, int[] firstIds, long[][] filters, long blobBytes, long heapBytes) {
    this.runs = runs;
    this.firstIds = firstIds;
    this.filters = filters;
    this.blobBytes = blobBytes;
    this.heapBytes = heapBytes;
  }

  /** It reads all of the run. */
  static long[] filterOf(SortedRun run) {
    if (run.count > MOST_FILTERED) {
      return new long[] {-1};
    }
    long[] words = new long[1 + run.count / TERMS_PER_WORD];
    Slice term = new Slice();
    for (int index = 0; index < run.count; index++) {
      run.read(index, term);
      long hash = term.hash();
      words[wordOf(hash, words)] |= bitsOf(hash);
    }
    return words;
  }

  private static int wordOf(long hash, long[] words) {
    return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
  }

  private static long bitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }

  int nextId() {
    return firstIds[runs.length];
  }

  LaterRuns plus(SortedRun run, long[] filter) {
    Dictionary.requireIds((long) nextId() + run.count);
    int count = runs.length;
    LaterRuns more =
        new LaterRuns(
            Arrays.copyOf(runs, count + 1),
            Arrays.copyOf(firstIds, count + 2),
            Arrays.copyOf(filters, count + 1),
            blobBytes + run.bytes(),
            heapBytes + (long) Long.BYTES * filter.length);
    more.runs[count] = run;
    more.firstIds[count + 1] = nextId() + run.count;
    more.filters[count] = filter;
    return more;
  }

  /** A term's id, or 0. The spare slice is overwritten. */
  int find(byte[] array, int offset, int length, Slice spare) {
    long hash = runs.length == 0 ? 0 : Term.hash(array, offset, length);
    long bits = bitsOf(hash);
    for (int run = 0; run < runs.length; run++) {
      if ((~filters[run][wordOf(hash, filters[run])] & bits) == 0) {
        int index = runs[run].find(array, offset, length, spare);
        if (index >= 0) {
          return firstIds[run] + index;
        }
      }
    }
    return 0;
  }

  private int runOf(int id) {
    int found = Arrays.binarySearch(firstIds, id);
    return found >= 0 ? found : ~found - 1;
  }

  void read(int id, Slice into) {
    int run = runOf(id);
    runs[run].read(id - firstIds[run], into);
  }

  int spell(int id, TermSpelling spelling, byte[] into, int at) {
    int run = runOf(id);
    return runs[run].spell(id - firstIds[run], spelling, into, at);
  }
}
