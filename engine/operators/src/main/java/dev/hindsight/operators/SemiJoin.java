package dev.hindsight.operators;

import static dev.hindsight.operators.MatchOperator.NO_SLOT;
import static dev.hindsight.operators.MatchOperator.STOPPED;
import static java.util.Objects.requireNonNull;

import dev.hindsight.quads.ShardView;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a pattern keeps when both of its ends are known. If one end is a constant, or the
 * same in many neighbouring rows, its list is read once and the other end is tested in a bitmap.
 */
final class SemiJoin {
  private static final int LEAST_ROWS = 12;

  /** The neighbours that must share a key, on average. */
  private static final int LEAST_SHARING = 6;

  private static final int MOST_SAMPLED = 256;

  private final Batch rows;
  private final int[] kept;
  private final int count;

  private SemiJoin(Batch rows, int[] kept, int count) {
    this.rows = rows;
    this.kept = kept;
    this.count = count;
  }

  /** Tests the rows, or returns null if it is quicker to look each up. */
  static @Nullable SemiJoin of(ShardRun run, MatchOperator pattern, Batch rows) {
    // A cached answer would depend on a whole list, and not just on the rows' own keys.
    if (rows.size() < Math.min(LEAST_ROWS, run.batchRows())
        || !pattern.isPlain()
        || run.notesFootprint()
        || run.announces()
        || (pattern.slot(0) == NO_SLOT && pattern.slot(2) == NO_SLOT)
        || !pattern.isGiven(rows, 0)
        || !pattern.isGiven(rows, 2)) {
      return null;
    }
    int subjectChanges = changes(pattern, 0, rows);
    int objectChanges = changes(pattern, 2, rows);
    if (LEAST_SHARING * Math.min(subjectChanges, objectChanges)
        >= Math.min(MOST_SAMPLED, rows.size())) {
      return null;
    }
    int keyPlace = subjectChanges <= objectChanges ? 0 : 2;
    ShardView.Cursor cursor = run.borrowCursor();
    SemiJoin tested =
        test(
            new AdjacencyLists(run, pattern, keyPlace, rows, cursor),
            requireNonNull(rows.column(pattern.slot(2 - keyPlace))),
            rows);
    run.giveBack(cursor);
    if (tested != null) {
      run.took(Shortcut.SEMI_JOIN);
    }
    return tested;
  }

  /** How many of some rows differ from the one before at an end; negative for a constant. */
  private static int changes(MatchOperator pattern, int place, Batch rows) {
    if (pattern.slot(place) == NO_SLOT) {
      return -1;
    }
    int[] column = requireNonNull(rows.column(pattern.slot(place)));
    int changes = 0;
    int stride = Math.max(1, rows.size() / MOST_SAMPLED) | 1;
    for (int row = 1; row < rows.size(); row += stride) {
      changes += column[row] != column[row - 1] ? 1 : 0;
    }
    return changes;
  }

  private static @Nullable SemiJoin test(AdjacencyLists lists, int[] values, Batch rows) {
    if (lists.moveTo(0) > 0 && lists.endRow() == rows.size() && !lists.fillsForBatch(rows.size())) {
      return null;
    }
    int[] kept = new int[rows.size()];
    int count = 0;
    for (int row = 0; row < rows.size(); row = lists.endRow()) {
      if (lists.moveTo(row) > 0) {
        lists.expectTests(lists.endRow() - row, 1);
        count = lists.select(values, row, lists.endRow(), kept, count);
      }
    }
    return new SemiJoin(rows, kept, count);
  }

  /** Passes the rows on, with the result and the allowance of {@link MatchOperator#join}. */
  int push(int[] dead, long allowance, MatchOperator.@Nullable Watch watch, Sink sink) {
    int passed = count;
    for (long allowed = allowance; watch != null && allowed < passed; ) {
      int next = (int) allowed;
      allowed = watch.exceeded(kept[next], 1, next + 1L);
      passed = allowed < 0 ? next : passed;
      allowed = Math.max(allowed, next + 1L);
    }
    return !rows.without(dead).keep(kept, passed).pushTo(sink)
        ? STOPPED
        : passed < count ? kept[passed] : rows.size();
  }
}
