package dev.hindsight.operators;

import dev.hindsight.core.Terms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * Finds the rows of a table that are compatible with another row, where either may leave slots
 * unbound. Rows are grouped by the slots that they bind, and each group is hashed on those that the
 * other row binds too.
 */
final class PartialIndex {
  /** Past this, a group gets indexes on single columns only, so that memory is bounded. */
  private static final int MAX_INDEXES = 16;

  private final int[][] columns;
  private final List<Group> groups = new ArrayList<>();

  /** Of one group, by some of its columns. */
  private record Index(int[] keys, RowIndex rows) {}

  private record Group(BitSet bound, int[] rows, Map<BitSet, Index> indexes) {}

  PartialIndex(Run run, int[][] columns, int size) {
    this.columns = columns;
    Map<BitSet, IntStream.Builder> rows = new LinkedHashMap<>();
    for (int row = 0; row < size; row++) {
      rows.computeIfAbsent(boundIn(columns, row), _ -> IntStream.builder()).add(row);
      run.spend(1);
    }
    rows.forEach(
        (bound, own) -> groups.add(new Group(bound, own.build().toArray(), new HashMap<>())));
  }

  /**
   * Gives the rows that are compatible with one of some other columns, and then -1.
   *
   * @param overlapping whether to leave out those that share no bound slot with it
   */
  IntSupplier compatible(Run run, int[][] probe, int row, boolean overlapping) {
    BitSet bound = boundIn(probe, row);
    return new IntSupplier() {
      private int next;
      private IntSupplier inGroup = () -> -1;

      @Override
      public int getAsInt() {
        int found = inGroup.getAsInt();
        while (found < 0 && next < groups.size()) {
          Group group = groups.get(next++);
          run.spend(1);
          if (!overlapping || group.bound.intersects(bound)) {
            inGroup = search(run, group, index(run, group, bound), probe, row);
            found = inGroup.getAsInt();
          }
        }
        return found;
      }
    };
  }

  private IntSupplier search(Run run, Group group, Index index, int[][] probe, int row) {
    int[][] key = new int[index.keys.length][];
    Arrays.setAll(key, i -> probe[index.keys[i]]);
    IntSupplier candidates = index.rows.all(key, row);
    return () -> {
      for (int at = candidates.getAsInt(); at >= 0; at = candidates.getAsInt()) {
        run.passed(1);
        if (agree(group.rows[at], probe, row)) {
          return group.rows[at];
        }
      }
      return -1;
    };
  }

  private Index index(Run run, Group group, BitSet bound) {
    BitSet shared = (BitSet) bound.clone();
    shared.and(group.bound);
    if (group.indexes.size() >= MAX_INDEXES && !group.indexes.containsKey(shared)) {
      shared.clear(shared.nextSetBit(0) + 1, columns.length);
    }
    return group.indexes.computeIfAbsent(
        shared,
        _ -> {
          run.checkRoomFor(
              JoinTable.bytes(
                  shared.cardinality(), (group.indexes.size() + 1L) * group.rows.length));
          int[][] keys =
              shared.stream()
                  .mapToObj(i -> Batch.gather(columns[i], group.rows, group.rows.length))
                  .toArray(int[][]::new);
          return new Index(
              shared.stream().toArray(), new RowIndex(run, keys, group.rows.length, false));
        });
  }

  private boolean agree(int mine, int[][] probe, int row) {
    for (int i = 0; i < columns.length; i++) {
      int theirs = probe[i][row];
      if (theirs != Terms.UNBOUND
          && columns[i][mine] != Terms.UNBOUND
          && theirs != columns[i][mine]) {
        return false;
      }
    }
    return true;
  }

  private static BitSet boundIn(int[][] columns, int row) {
    BitSet bound = new BitSet();
    for (int i = 0; i < columns.length; i++) {
      bound.set(i, columns[i][row] != Terms.UNBOUND);
    }
    return bound;
  }
}
