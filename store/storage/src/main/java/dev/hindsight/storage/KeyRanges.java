package dev.hindsight.storage;

import dev.hindsight.storage.Adjacency.Part;

/**
 * Finds the rows of many keys of one predicate. One look-up is a chain of five or more cache
 * misses. Taken a link at a time for all keys, in short loops, the misses overlap.
 */
final class KeyRanges {
  /** A longer list probably reaches into another cache line. */
  private static final int ROWS_IN_LINE = 6;

  /** What is sought. A value of 0 is any. */
  final int[] keys;

  final int[] values;

  /** What was found: each entry's rows, and the value of the first of them. */
  final int[] starts;

  final int[] ends;
  final int[] firstValues;

  // The entries that still have a chance, and for each the range of keys or rows that is left.
  private final int[] entries;
  private final int[] low;
  private final int[] high;
  private final int[] sought;
  private final int[] probed;
  private final long[] numbers;
  private int left;

  KeyRanges(int capacity) {
    keys = new int[capacity];
    values = new int[capacity];
    starts = new int[capacity];
    ends = new int[capacity];
    firstValues = new int[capacity];
    entries = new int[capacity];
    low = new int[capacity];
    high = new int[capacity];
    sought = new int[capacity];
    probed = new int[2 * capacity];
    numbers = new long[2 * capacity];
  }

  /**
   * Finds the first so many entries.
   *
   * @param withTags whether the graphs of their rows will be read
   */
  void find(Adjacency index, Part part, int count, boolean withTags) {
    findKeys(index, part, count);
    if (part.hasOneRowPerKey()) {
      for (int i = 0; i < left; i++) {
        low[i] = index.start(part, low[i]);
        high[i] = low[i] + 1;
      }
    } else {
      index.starts.gather(low, numbers, left);
      for (int i = 0; i < left; i++) {
        high[i] = index.starts.get(low[i] + 1);
        low[i] = (int) numbers[i];
      }
    }
    if (left > 0 && values[0] != 0) {
      findValues(index);
    } else {
      readEnds(index);
    }
    int found = 0;
    for (int i = 0; i < left; i++) {
      starts[entries[i]] = low[i];
      ends[entries[i]] = high[i];
      low[found] = low[i];
      found += low[i] < high[i] ? 1 : 0;
    }
    if (withTags && index.tagged) {
      index.tags.gather(low, numbers, found);
    }
  }

  /** Leaves the index of each key that is there in {@link #low}. */
  private void findKeys(Adjacency index, Part part, int count) {
    for (int entry = 0; entry < count; entry++) {
      numbers[entry] = index.directoryWord(part, keys[entry], 0);
    }
    int kept = 0;
    for (int entry = 0; entry < count; entry++) {
      starts[entry] = 0;
      ends[entry] = 0;
      entries[kept] = entry;
      low[kept] = Adjacency.leastIndex(part, keys[entry], numbers[entry]);
      kept += ~low[kept] >>> 31;
    }
    left = kept;
    if (part.shift() == 0) {
      return;
    }
    for (int i = 0; i < left; i++) {
      sought[i] = keys[entries[i]];
      high[i] = index.endOfWord(part, sought[i]);
    }
    narrow(index.keys);
    kept = 0;
    for (int i = 0; i < left; i++) {
      entries[kept] = entries[i];
      low[kept] = index.keys.lowerBound(low[i], high[i], sought[i]);
      kept += index.keys.get(low[kept]) == sought[i] ? 1 : 0;
    }
    left = kept;
  }

  private void findValues(Adjacency index) {
    for (int i = 0; i < left; i++) {
      sought[i] = values[entries[i]];
      ends[entries[i]] = high[i];
    }
    narrow(index.values);
    for (int i = 0; i < left; i++) {
      low[i] = index.values.lowerBound(low[i], high[i], sought[i]);
      high[i] = index.endOfValue(low[i], ends[entries[i]], sought[i]);
      firstValues[entries[i]] = sought[i];
    }
  }

  /** The last value of a long list is read only to bring its line into the cache. */
  private void readEnds(Adjacency index) {
    int count = left;
    for (int i = 0; i < left; i++) {
      probed[i] = low[i];
      probed[count] = high[i] - 1;
      count += (ROWS_IN_LINE - (high[i] - low[i])) >>> 31;
    }
    index.values.gather(probed, numbers, count);
    for (int i = 0; i < left; i++) {
      firstValues[entries[i]] = (int) numbers[i];
    }
  }

  /** Halves all ranges in step, towards what is sought, until what is left of each is at hand. */
  private void narrow(Column column) {
    for (int widest = Integer.MAX_VALUE; widest > 2 * ROWS_IN_LINE; ) {
      for (int i = 0; i < left; i++) {
        // A range that has run out stays where it was.
        probed[i] = low[i] < high[i] ? (low[i] + high[i]) >>> 1 : probed[i];
      }
      column.gather(probed, numbers, left);
      widest = 0;
      for (int i = 0; i < left; i++) {
        int below = ((int) numbers[i] - sought[i]) >> 31;
        low[i] += (probed[i] + 1 - low[i]) & below;
        high[i] += (probed[i] - high[i]) & ~below;
        widest = Math.max(widest, high[i] - low[i]);
      }
    }
  }
}
