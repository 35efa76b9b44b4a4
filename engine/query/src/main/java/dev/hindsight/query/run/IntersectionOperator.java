package dev.hindsight.query.run;

import dev.hindsight.operators.Batch;
import dev.hindsight.operators.FetchedLists;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Run;
import dev.hindsight.operators.Sink;
import dev.hindsight.query.plan.Leaves;

/**
 * Closes a cycle across stores by fetching both of each row's lists, and intersecting them. No row
 * is made for a value that only one list has. A batch takes the other way if its rows are few, or
 * its lists too long for them.
 */
record IntersectionOperator(RemoteOperator first, RemoteOperator second, Leaves.Closing closing)
    implements Operator {
  /** The first lists may have so many entries for each row. More may be a hub that is avoidable. */
  private static final int ENTRIES_PER_ROW = 128;

  /** So many entries of the second lists cost as much as having a store check one value. */
  private static final int ENTRIES_PER_CHECK = 4;

  /** Once lists have proved too long, the run's later batches do not ask for them. */
  private static final class Refusal {}

  @Override
  public boolean run(Run anyRun, Batch input, Sink sink) {
    QueryRun run = (QueryRun) anyRun;
    // An EXISTS wants only the first value of each row.
    if (input.size() >= closing.leastRows()
        && run.firstMatches(input) == null
        && run.existing(this) == null) {
      FetchedLists opening = first.lists(run, input, (long) ENTRIES_PER_ROW * input.size());
      FetchedLists ending =
          opening == null ? null : second.lists(run, input, ENTRIES_PER_CHECK * opening.total());
      if (opening != null && ending != null) {
        int outer = run.enter(closing.counters()[0]);
        boolean wanted =
            closing
                .values()
                .join(
                    run,
                    input,
                    opening,
                    ending,
                    closing.counters(),
                    closed -> closing.rest().run(run, closed, sink));
        run.leave(outer);
        return wanted;
      }
      run.local(this, Refusal::new);
    }
    return closing.otherwise().run(run, input, sink);
  }

  @Override
  public void prefetch(Run run, Batch input) {
    if (input.size() < closing.leastRows()) {
      closing.otherwise().prefetch(run, input);
    }
  }
}
