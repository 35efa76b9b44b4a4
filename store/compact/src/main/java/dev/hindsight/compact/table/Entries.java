package dev.hindsight.compact.table;

import java.util.Arrays;

/** Inserts and deletes of pairs, each with its source and its {@linkplain ChangeOrder time}. */
final class Entries {
  static final int BYTES_EACH = 2 * Long.BYTES + Integer.BYTES;

  long[] pairs;
  long[] times;
  int[] sources;
  int size;

  Entries(int capacity) {
    pairs = new long[capacity];
    times = new long[capacity];
    sources = new int[capacity];
  }

  void set(int at, long pair, long time, int source) {
    pairs[at] = pair;
    times[at] = time;
    sources[at] = source;
  }

  /** Merges sorted entries of another into its own, which are sorted. */
  void merge(Entries other, int from, int to) {
    int total = size + to - from;
    if (total > pairs.length) {
      pairs = Arrays.copyOf(pairs, Math.max(total, 2 * size));
      times = Arrays.copyOf(times, pairs.length);
      sources = Arrays.copyOf(sources, pairs.length);
    }
    for (int own = size - 1, theirs = to - 1, at = total - 1; theirs >= from; at--) {
      if (own >= 0 && pairs[own] > other.pairs[theirs]) {
        set(at, pairs[own], times[own], sources[own--]);
      } else {
        set(at, other.pairs[theirs], other.times[theirs], other.sources[theirs--]);
      }
    }
    size = total;
  }

  /** Those from one index to another. Only a part is copied. */
  Entries slice(int from, int to) {
    if (to - from == size) {
      return this;
    }
    Entries part = new Entries(to - from);
    part.merge(this, from, to);
    return part;
  }

  /** Removes those after a time. */
  void keepThrough(long time) {
    int kept = 0;
    for (int at = 0; at < size; at++) {
      if (times[at] <= time) {
        set(kept++, pairs[at], times[at], sources[at]);
      }
    }
    size = kept;
  }

  /** The end of the entries from one on that have a pair. */
  int endOf(long pair, int from) {
    int end = from;
    while (end < size && pairs[end] == pair) {
      end++;
    }
    return end;
  }
}
