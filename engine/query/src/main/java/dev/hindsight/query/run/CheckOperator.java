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
    if (listKeys.length == 0) {
      lists.prefetch(run, input);
    }
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    // Rows of earlier batches count too, or many small ones would never fetch a shared list.
    Progress progress = run.local(this, Progress::new);
    progress.rows = (progress.listsAreLost ? 0 : progress.rows) + input.size();
    if (!lists.hasAsked(run) && progress.rows <= ROWS_PER_LIST * (countLists(input) + 1L)) {
      return checks.run(run, input, sink);
    }
    boolean[] checked = {false};
    Operator otherwise =
        (own, rows, into) -> {
          checked[0] = true;
          return checks.run(own, rows, into);
        };
    boolean wanted =
        lists.runUnlessLonger(
            (QueryRun) run, input, sink, (long) (entriesPerRow * progress.rows), otherwise);
    progress.listsAreLost |= !checked[0] && !lists.hasAsked(run);
    return wanted;
  }

  /** The rows that one run could serve from fetched lists. */
  private static final class Progress {
    long rows;

    /** Whether lists have proved too long to remember, so that each batch pays for its own. */
    boolean listsAreLost;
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
