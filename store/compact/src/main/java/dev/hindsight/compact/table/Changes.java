package dev.hindsight.compact.table;

import java.util.Arrays;

/**
 * Entries that wait to be folded into a chunk: sorted runs, each much longer than the next, and a
 * few more in the order of their coming. Immutable, but for places of the tail that it does not
 * use.
 */
record Changes(Entries[] runs, Entries tail, int tailSize, int size) {
  static final Changes NONE = new Changes(new Entries[0], new Entries(0), 0, 0);

  private static final int TAIL = 16;
  private static final int GROWTH = 6;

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
    int kept = runs.length;
    while (kept > 0 && runs[kept - 1].size < GROWTH * merged.size) {
      Entries older = runs[--kept];
      Entries both = new Entries(older.size + merged.size);
      both.merge(older, 0, older.size);
      both.merge(merged, 0, merged.size);
      merged = both;
    }
    Entries[] next = Arrays.copyOf(runs, kept + (tailSize == 0 ? 0 : 1));
    Arrays.fill(next, kept, next.length, merged);
    return new Changes(next, new Entries(TAIL), 0, size).plus(pair, time, source);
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
