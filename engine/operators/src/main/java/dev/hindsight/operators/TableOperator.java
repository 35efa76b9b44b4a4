package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.IndexedRows;
import dev.hindsight.algebra.Operand;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import org.jspecify.annotations.Nullable;

/**
 * Joins a long table. If it has an {@linkplain IndexedRows index}, a run looks its keys up there,
 * until it has asked so often that reading the whole table is the cheaper way.
 */
record TableOperator(Operand rows, int[] slots, HashJoinOperator whole) implements Operator {
  private static final int LOOKUPS_PER_ROW = 2;

  private static final class Lookups {
    final IndexedRows.@Nullable Index index;
    long left;

    Lookups(Term packed) {
      index = IndexedRows.indexOf(packed);
      left = index == null ? 0 : (long) LOOKUPS_PER_ROW * index.rows();
    }
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    Term packed = requireNonNull(run.term(rows));
    Lookups lookups = run.local(this, () -> new Lookups(packed));
    IndexedRows.Index index = lookups.index;
    int column = index == null || lookups.left < input.size() ? -1 : boundColumn(input);
    if (index == null || column < 0) {
      return whole.run(run, input, sink);
    }
    lookups.left -= input.size();
    run.passed(input.size());
    Slice key = new Slice();
    Slice cell = new Slice();
    Slice given = new Slice();
    Pairs pairs =
        new Pairs(run, input, 0, sink, (left, found, count) -> fill(run, index, left, found));
    for (int row = 0; row < input.size(); row++) {
      run.terms().read(input.value(slots[column], row), key);
      for (int found = index.first(packed, column, key);
          found >= 0;
          found = index.next(found, packed, column, key)) {
        boolean agrees = true;
        for (int other = column + 1; other != column + slots.length && agrees; other++) {
          int id = input.value(slots[other % slots.length], row);
          if (id != Terms.UNBOUND) {
            run.terms().read(id, given);
            agrees =
                Slice.compare(given, index.read(packed, found, other % slots.length, cell)) == 0;
          }
        }
        if (agrees && !pairs.add(row, found)) {
          return false;
        }
        // What takes the pairs may have reused the bytes that the key points at.
        if (pairs.waiting() == 0) {
          run.terms().read(input.value(slots[column], row), key);
        }
      }
    }
    return pairs.flush();
  }

  private int boundColumn(Batch input) {
    for (int column = 0; column < slots.length; column++) {
      int[] ids = input.column(slots[column]);
      if (ids != null && !JoinTable.anyUnbound(ids, input.size())) {
        return column;
      }
    }
    return -1;
  }

  /** The left batch's columns are its own, so they are filled in place. */
  private Batch fill(Run run, IndexedRows.Index index, Batch left, int[] found) {
    Term packed = requireNonNull(run.term(rows));
    Slice cell = new Slice();
    for (int column = 0; column < slots.length; column++) {
      int[] known = left.column(slots[column]);
      int[] ids = known == null ? new int[left.size()] : known;
      left.columns()[slots[column]] = ids;
      for (int row = 0; row < left.size(); row++) {
        if (ids[row] == Terms.UNBOUND) {
          index.read(packed, found[row], column, cell);
          ids[row] = run.terms().intern(cell.array(), cell.offset(), cell.length());
        }
      }
    }
    return left;
  }
}
