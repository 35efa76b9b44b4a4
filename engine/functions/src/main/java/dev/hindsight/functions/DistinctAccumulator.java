package dev.hindsight.functions;

import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import java.util.Arrays;
import java.util.List;

/**
 * Passes on the first row of each group that has given argument values. A dictionary numbers like
 * terms side by side, so one entry has a bit for each of 32 neighbouring ids.
 */
final class DistinctAccumulator implements Accumulator {
  private static final int BUCKETS_PER_CHECKPOINT = 1024;
  private static final int LARGE_TABLE = 1 << 22;

  private static final int MOST_GUESSED = 1 << 14;

  private static final int WORD_BITS = 5;
  private static final byte[] NO_STATE = {};

  private final List<Formula> arguments;
  private final Accumulator inner;
  private final int[] key;
  private final int width;

  /**
   * Open addressing. Each entry is the group plus one, the id of each argument, the last without
   * its low bits, and a mask of those.
   */
  private int[] table;

  private int bucketMask = 31;
  private int size;

  DistinctAccumulator(List<Formula> arguments, Accumulator inner) {
    this.arguments = arguments;
    this.inner = inner;
    key = new int[arguments.size() + 1];
    width = key.length + 1;
    table = new int[32 * width];
  }

  @Override
  public void add(Scope scope, int[][] columns, int row, int group) {
    key[0] = group + 1;
    for (int i = 1; i < key.length; i++) {
      key[i] = arguments.get(i - 1).id(scope, columns, row);
    }
    int last = key.length - 1;
    // With no argument there is only the group, and it stays whole.
    int bit = last == 0 ? 1 : 1 << key[last];
    key[last] >>= last == 0 ? 0 : WORD_BITS;
    int mask = placeOf(key, 0) + key.length;
    if ((table[mask] & bit) == 0) {
      size += table[mask] == 0 ? 1 : 0;
      table[mask] |= bit;
      inner.add(scope, columns, row, group);
      if (2L * size * width > table.length) {
        grow(scope, size);
      }
    }
  }

  @Override
  public void addAll(Scope scope, int[][] columns, int[] groups) {
    if (arguments.size() != 1
        || !(arguments.getFirst() instanceof Formula.Column(int slot))
        || Row.column(columns, slot) == null) {
      Accumulator.super.addAll(scope, columns, groups);
      return;
    }
    int[] ids = columns[slot];
    int[] fresh = new int[groups.length];
    int sizeBefore = size;
    int count = 0;
    for (int row = 0; row < groups.length; row++) {
      int mask = placeOf(groups[row] + 1, ids[row] >> WORD_BITS) + 2;
      int before = table[mask];
      table[mask] = before | 1 << ids[row];
      fresh[count] = row;
      count += ~before >>> ids[row] & 1;
      if (before == 0 && 2L * ++size * width > table.length) {
        // The other rows will probably add entries as often.
        grow(scope, size + (long) (size - sizeBefore) * (groups.length - row) / (row + 1));
      }
      if (row % BUCKETS_PER_CHECKPOINT == BUCKETS_PER_CHECKPOINT - 1) {
        scope.checkpoint();
      }
    }
    int[][] alone = new int[slot + 1][];
    alone[slot] = Row.gather(ids, fresh, count);
    inner.addAll(scope, alone, Row.gather(groups, fresh, count));
  }

  @Override
  public void absorb(Scope scope, Accumulator other, Scope theirs, int[] groups) {
    int[] entries = ((DistinctAccumulator) other).table;
    int slot = ((Formula.Column) arguments.getFirst()).slot();
    int[][] columns = new int[slot + 1][];
    int[] ids = new int[BUCKETS_PER_CHECKPOINT + Integer.SIZE];
    columns[slot] = ids;
    int[] own = new int[ids.length];
    int count = 0;
    for (int at = 0; at < entries.length; at += width) {
      for (int mask = entries[at + 2]; mask != 0; mask &= mask - 1) {
        int id = entries[at + 1] << WORD_BITS | Integer.numberOfTrailingZeros(mask);
        ids[count] = id < 0 ? scope.terms().intern(theirs.terms().term(id)) : id;
        own[count++] = groups[entries[at] - 1];
      }
      if (count >= BUCKETS_PER_CHECKPOINT || at + width == entries.length) {
        addAll(scope, columns, Arrays.copyOf(own, count));
        count = 0;
      }
    }
  }

  /** Where the entry of a key with one argument is. */
  private int placeOf(int group, int word) {
    for (int bucket = bucketOf(mix(mix(0, group), word)); ; bucket = (bucket + 1) & bucketMask) {
      int at = 3 * bucket;
      if (table[at] == 0 || (table[at] == group && table[at + 1] == word)) {
        table[at] = group;
        table[at + 1] = word;
        return at;
      }
    }
  }

  private static long mix(long hash, int value) {
    return (Long.rotateLeft(hash, 29) + value) * 0x9E3779B97F4A7C15L;
  }

  private int bucketOf(long hash) {
    return (int) (hash >>> 33) & bucketMask;
  }

  /** Where the entry of a key is. A new one has an empty mask. */
  private int placeOf(int[] source, int from) {
    long hash = 0;
    for (int i = 0; i < key.length; i++) {
      hash = mix(hash, source[from + i]);
    }
    for (int bucket = bucketOf(hash); ; bucket = (bucket + 1) & bucketMask) {
      int at = bucket * width;
      if (table[at] == 0) {
        System.arraycopy(source, from, table, at, key.length);
        return at;
      }
      int differences = 0;
      for (int i = 0; i < key.length; i++) {
        differences |= table[at + i] ^ source[from + i];
      }
      if (differences == 0) {
        return at;
      }
    }
  }

  private void grow(Scope scope, long likelySize) {
    int[] old = table;
    // Copying costs more than the probes, so a small table grows in long steps.
    int length = Math.multiplyExact(old.length < LARGE_TABLE / 4 ? 4 : 2, old.length);
    while (length < Math.min(2 * likelySize * width, MOST_GUESSED)) {
      length *= 2;
    }
    table = new int[length];
    bucketMask = table.length / width - 1;
    scope.checkpoint();
    int visited = 0;
    for (int at = 0; at < old.length; at += width) {
      if (old[at] != 0) {
        int place = key.length == 2 ? placeOf(old[at], old[at + 1]) : placeOf(old, at);
        table[place + key.length] = old[at + key.length];
      }
      if (++visited % BUCKETS_PER_CHECKPOINT == 0) {
        scope.checkpoint();
      }
    }
  }

  @Override
  public int result(Scope scope, int group) {
    return inner.result(scope, group);
  }

  @Override
  public double estimate(int group) {
    return inner.estimate(group);
  }

  @Override
  public void drain(Scope scope, int groups, Parts parts) {
    Encoder value = new Encoder();
    Slice term = new Slice();
    for (int at = 0; at < table.length; at += width) {
      for (int mask = table[at + key.length]; mask != 0; mask &= mask - 1) {
        value.clear();
        for (int i = 1; i < key.length; i++) {
          int id =
              i < key.length - 1
                  ? table[at + i]
                  : table[at + i] << WORD_BITS | Integer.numberOfTrailingZeros(mask);
          if (id == Terms.UNBOUND) {
            value.number(0);
          } else {
            scope.terms().read(id, term);
            value.slice(term);
          }
        }
        parts.accept(table[at] - 1, value.toBytes(), NO_STATE);
      }
    }
  }

  @Override
  public long bytesUsed() {
    // A large table is charged for its successor before it doubles, or the heap could run out
    // first.
    boolean growsSoon = table.length >= LARGE_TABLE && 16L * size * width > 7L * table.length;
    return (long) Integer.BYTES * table.length * (growsSoon ? 3 : 1) + inner.bytesUsed();
  }
}
