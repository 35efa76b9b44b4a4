package dev.hindsight.operators;

import dev.hindsight.quads.ShardView;
import org.jspecify.annotations.Nullable;

/** Multiplies counted rows by the number of a pattern's matches, which the index knows unread. */
final class ListLengths {
  private ListLengths() {}

  /** The rows after a step whose pattern repeats no variable, and binds none that is read. */
  static Batch join(ShardRun run, ConjunctionMembers members, JoinStep step, Batch rows) {
    int outer = run.enter(step.counter());
    long[] lengths = of(run, (MatchOperator) members.operators[step.member()], rows);
    long matches = 0;
    for (long length : lengths) {
      matches += length;
    }
    run.count(step.counter(), rows.size(), matches);
    run.passed(rows.size());
    run.took(Shortcut.LIST_LENGTHS);
    Batch counted =
        RowCounts.multiplied(rows.without(step.dead()), members.merging().countSlot(), lengths);
    run.leave(outer);
    return counted;
  }

  private static long[] of(ShardRun run, MatchOperator pattern, Batch rows) {
    long[] lengths = new long[rows.size()];
    int[] constants = pattern.constants(run);
    int[] ids = constants.clone();
    int[] subjects = column(pattern, rows, 0);
    int[] objects = column(pattern, rows, 2);
    boolean prepares =
        rows.size() > 1
            && (subjects != null || objects != null)
            && pattern.slot(1) == MatchOperator.NO_SLOT
            && !pattern.isNamed()
            && run.seesPlainLists();
    ShardView.Cursor cursor = run.borrowCursor();
    long sought = -1;
    for (int row = 0; row < lengths.length; row++) {
      if (prepares && row % ShardView.Cursor.PREPARED == 0) {
        run.probed(Math.min(ShardView.Cursor.PREPARED, lengths.length - row));
        cursor.prepare(constants, subjects, objects, row, lengths.length);
      }
      lengths[row] = prepares ? cursor.matchesOf(row) : -1;
      if (lengths[row] < 0) {
        if (pattern.takeKeys(rows, row, ids) || sought < 0) {
          sought = run.seek(cursor, ids, pattern.isNamed()) ? cursor.skipAll() : 0;
        }
        lengths[row] = sought;
      }
    }
    run.giveBack(cursor);
    return lengths;
  }

  private static int @Nullable [] column(MatchOperator pattern, Batch rows, int place) {
    return pattern.slot(place) == MatchOperator.NO_SLOT ? null : rows.column(pattern.slot(place));
  }
}
