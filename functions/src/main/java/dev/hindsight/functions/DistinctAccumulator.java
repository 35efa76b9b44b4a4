package dev.hindsight.functions;

import dev.hindsight.core.Encoder;
import dev.hindsight.core.Terms;
import java.util.Arrays;
import java.util.List;

/** Passes on the first row of each group that has given argument values. */
final class DistinctAccumulator implements Accumulator {
  private static final int BUCKETS_PER_CHECKPOINT = 1024;
  private static final int LARGE_TABLE = 1 << 22;

  private final List<Formula> arguments;
  private final Accumulator inner;
  private final int[] key;

  /** Open addressing. Each entry is the group plus one, then the id of each argument. */
  private int[] table;

  private int size;

  DistinctAccumulator(List<Formula> arguments, Accumulator inner) {
    this.arguments = arguments;
    this.inner = inner;
    key = new int[arguments.size() + 1];
    table = new int[32 * key.length];
  }

  @Override
  public void add(Scope scope, int[][] columns, int row, int group) {
    Row values = Row.of(scope, columns, row);
    key[0] = group + 1;
    for (int i = 1; i < key.length; i++) {
      key[i] = arguments.get(i - 1).id(values);
    }
    if (insert(key, 0)) {
      inner.add(scope, columns, row, group);
      if (2L * ++size * key.length > table.length) {
        grow(scope);
      }
    }
  }

  private boolean insert(int[] source, int from) {
    int width = key.length;
    long hash = 0;
    for (int i = 0; i < width; i++) {
      hash = (Long.rotateLeft(hash, 29) + source[from + i]) * 0x9E3779B97F4A7C15L;
    }
    int mask = table.length / width - 1;
    for (int bucket = (int) (hash >>> 33) & mask; ; bucket = (bucket + 1) & mask) {
      int at = bucket * width;
      if (table[at] == 0) {
        System.arraycopy(source, from, table, at, width);
        return true;
      }
      if (Arrays.equals(table, at, at + width, source, from, from + width)) {
        return false;
      }
    }
  }

  private void grow(Scope scope) {
    int[] old = table;
    table = new int[Math.multiplyExact(2, old.length)];
    int visited = 0;
    for (int at = 0; at < old.length; at += key.length) {
      if (old[at] != 0) {
        insert(old, at);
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
    for (int at = 0; at < table.length; at += key.length) {
      if (table[at] != 0) {
        value.clear();
        for (int i = 1; i < key.length; i++) {
          int id = table[at + i];
          value.bytes(id == Terms.UNBOUND ? new byte[0] : scope.terms().term(id).bytes());
        }
        parts.accept(table[at] - 1, value.toBytes(), new byte[0]);
      }
    }
  }

  @Override
  public long bytesUsed() {
    // A large table is charged for its successor before it doubles, or the heap could run out
    // first.
    boolean growsSoon = table.length >= LARGE_TABLE && 16L * size * key.length > 7L * table.length;
    return (long) Integer.BYTES * table.length * (growsSoon ? 3 : 1) + inner.bytesUsed();
  }
}
