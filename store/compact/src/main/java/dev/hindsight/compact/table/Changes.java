package dev.hindsight.compact.table;

import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Entries that wait to be folded into a chunk: sorted runs, most much longer than the next, and a
 * few more in the order of their coming. Immutable, but for places of the tail that it does not
 * use.
 */
record Changes(Entries[] runs, Entries tail, int tailSize, int size) {
  static final Changes NONE = new Changes(new Entries[0], new Entries(0), 0, 0);

  private static final int TAIL = 16;
  private static final int GROWTH = 6;

  /**
   * A load's run of this length stays apart while there are few, since the feed waits for merges.
   */
  private static final int LEAST_APART = 256;

  private static final int MOST_RUNS_APART = 6;

  /** Hears of entries. */
  interface Visitor {
    void visit(long pair, long time, int source);
  }

  /** Only the newest may be added to. */
  Changes plus(long pair, long time, int source) {
    if (tailSize < tail.pairs.length) {
      tail.set(tailSize, pair, time, source);
      return new Changes(runs, tail, tailSize + 1, size + 1);
    }
    Entries merged = new Entries(tailSize);
    for (int i = 0; i < tailSize; i++) {
      merged.merge(tail, i, i + 1);
    }
    return new Changes(tailSize == 0 ? runs : mergedWith(merged), new Entries(TAIL), 0, size)
        .plus(pair, time, source);
  }

  /** The same for a sorted run, which it keeps. */
  Changes plus(Entries run) {
    boolean apart = run.size >= LEAST_APART && runs.length < MOST_RUNS_APART;
    Entries[] next =
        apart
            ? Stream.concat(Stream.of(run), Stream.of(runs)).toArray(Entries[]::new)
            : mergedWith(run);
    return new Changes(next, tail, tailSize, size + run.size);
  }

  private Entries[] mergedWith(Entries run) {
    Entries merged = run;
    int kept = runs.length;
    while (kept > 0 && runs[kept - 1].size < GROWTH * merged.size) {
      Entries older = runs[--kept];
      Entries both = new Entries(older.size + merged.size);
      both.merge(older, 0, older.size);
      both.merge(merged, 0, merged.size);
      merged = both;
    }
    Entries[] next = Arrays.copyOf(runs, kept + 1);
    next[kept] = merged;
    return next;
  }

  /** Merges those from one pair through another into a sorted list. */
  void collect(long low, long high, Entries into) {
    for (int i = 0; i < tailSize; i++) {
      if (tail.pairs[i] >= low && tail.pairs[i] <= high) {
        into.merge(tail, i, i + 1);
      }
    }
    for (int i = runs.length - 1; i >= 0; i--) {
      Entries run = runs[i];
      int from = Pairs.lowerBound(run.pairs, run.size, low);
      if (from < run.size && run.pairs[from] <= high) {
        into.merge(run, from, Pairs.lowerBound(run.pairs, run.size, high + 1));
      }
    }
  }

  int count(long low, long high) {
    int count = 0;
    for (int i = 0; i < tailSize; i++) {
      count += tail.pairs[i] >= low && tail.pairs[i] <= high ? 1 : 0;
    }
    for (Entries run : runs) {
      count +=
          Pairs.lowerBound(run.pairs, run.size, high + 1)
              - Pairs.lowerBound(run.pairs, run.size, low);
    }
    return count;
  }

  /** Visits those after one time, and through another. */
  void forEach(long after, long through, Visitor visitor) {
    for (int i = 0; i <= runs.length; i++) {
      Entries some = i < runs.length ? runs[i] : tail;
      for (int at = 0, end = i < runs.length ? some.size : tailSize; at < end; at++) {
        if (some.times[at] > after && some.times[at] <= through) {
          visitor.visit(some.pairs[at], some.times[at], some.sources[at]);
        }
      }
    }
  }
}
