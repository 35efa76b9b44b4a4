package dev.hindsight.functions;

import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import java.util.List;

/**
 * Passes on the first row of each group that has given argument values. A dictionary numbers like
 * terms side by side, so one entry has a bit for each of 32 neighbouring ids.
 */
final class DistinctAccumulator implements Accumulator {
  private static final int BUCKETS_PER_CHECKPOINT = 1024;
  private static final int LARGE_TABLE = 1 << 22;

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
        grow(scope);
      }
    }
  }

  /** Where the entry of a key is. A new one has an empty mask. */
  private int placeOf(int[] source, int from) {
    long hash = 0;
    for (int i = 0; i < key.length; i++) {
      hash = (Long.rotateLeft(hash, 29) + source[from + i]) * 0x9E3779B97F4A7C15L;
    }
    for (int bucket = (int) (hash >>> 33) & bucketMask; ; bucket = (bucket + 1) & bucketMask) {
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

  private void grow(Scope scope) {
    int[] old = table;
    table = new int[Math.multiplyExact(2, old.length)];
    bucketMask = table.length / width - 1;
    int visited = 0;
    for (int at = 0; at < old.length; at += width) {
      if (old[at] != 0) {
        table[placeOf(old, at) + key.length] = old[at + key.length];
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
