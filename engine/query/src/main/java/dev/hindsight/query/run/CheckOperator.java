package dev.hindsight.query.run;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.operators.Batch;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Run;
import dev.hindsight.operators.Sink;
import dev.hindsight.operators.TupleSet;
import dev.hindsight.query.plan.Leaves;

/**
 * A pattern that was planned to fetch lists and match them at the gateway, since it expected many
 * rows. If the rows prove few, or the lists long, it has the stores check each row instead. So the
 * smaller side of the join is the one that is read.
 */
final class CheckOperator implements Operator {
  /** Checking is never much dearer than fetching with no more than so many rows to a list. */
  private static final int ROWS_PER_LIST = 2;

  /** What one run has seen. */
  private static final class Seen {
    /** Rows of earlier batches count too, or many small ones would never fetch a shared list. */
    long rows;

    /** Whether the one list is too long to remember, so that each batch would read it again. */
    boolean isTooLong;
  }

  private final RemoteOperator lists;
  private final RemoteOperator checks;
  private final int[] listKeys;

  /** About how many entries of a list cost as much as checking one row. */
  private final double entriesPerRow;

  CheckOperator(Catalog catalog, Leaves.Dispatch lists, Leaves.Dispatch checks) {
    this.lists = new RemoteOperator(catalog, lists, false);
    this.checks = new RemoteOperator(catalog, checks, false);
    listKeys = lists.fragment().keys();
    entriesPerRow = 2 * Math.sqrt(Long.bitCount(lists.stores()));
  }

  @Override
  public void prefetch(Run run, Batch input) {
    if (listKeys.length == 0 && !(run.existing(this) instanceof Seen seen && seen.isTooLong)) {
      lists.prefetch(run, input);
    }
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    Seen seen = run.local(this, Seen::new);
    seen.rows += input.size();
    if (seen.isTooLong
        || (!lists.hasAsked(run) && seen.rows <= ROWS_PER_LIST * (countLists(input) + 1L))) {
      return checks.run(run, input, sink);
    }
    boolean[] checked = {false};
    Operator checking =
        (_, rows, output) -> {
          checked[0] = true;
          return checks.run(run, rows, output);
        };
    boolean wanted =
        lists.runUnlessLonger(
            (QueryRun) run, input, sink, (long) (entriesPerRow * seen.rows), checking);
    seen.isTooLong = listKeys.length == 0 && !checked[0] && !lists.hasAsked(run);
    return wanted;
  }

  private int countLists(Batch input) {
    TupleSet distinct = new TupleSet(listKeys.length);
    int[][] columns = input.columns(listKeys);
    for (int row = 0; row < input.size(); row++) {
      distinct.add(columns, row);
    }
    return distinct.size();
  }
}
