package dev.hindsight.query.run;

import dev.hindsight.operators.Batch;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Run;
import dev.hindsight.operators.Sink;
import dev.hindsight.operators.TupleSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A pattern that the gateway can match against lists, or have the stores check for each row. It
 * fetches lists unless the rows prove few, or the lists long. So the smaller side of the join is
 * the one that is read. Of several kinds of lists, it takes that of which the first rows need the
 * fewest.
 */
final class CheckOperator implements Operator {
  /** Checking is never much dearer than fetching with no more than so many rows to a list. */
  private static final int ROWS_PER_LIST = 2;

  /** In one store, so many entries of a list cost as much as checking one row. */
  private static final int ENTRIES_PER_CHECK = 5;

  /** What one run has seen. */
  private static final class Seen {
    /** Rows of earlier batches count too, or many small ones would never fetch a shared list. */
    long rows;

    /** Whether the one list is too long to remember, so that each batch would read it again. */
    boolean isTooLong;

    @Nullable Lists chosen;
  }

  private record Lists(RemoteOperator operator, int[] keys) {
    int countIn(Batch input) {
      TupleSet distinct = new TupleSet(keys.length);
      distinct.addAll(input.columns(keys), 0, input.size(), new int[input.size()]);
      return distinct.size();
    }
  }

  private final List<Lists> kinds;
  private final RemoteOperator checks;

  /** About how many entries of a list cost as much as checking one row. */
  private final double entriesPerRow;

  CheckOperator(List<RemoteOperator> lists, RemoteOperator checks) {
    kinds = lists.stream().map(each -> new Lists(each, each.dispatch().fragment().keys())).toList();
    this.checks = checks;
    entriesPerRow = ENTRIES_PER_CHECK * Math.sqrt(Long.bitCount(checks.dispatch().stores()));
  }

  @Override
  public void prefetch(Run run, Batch input) {
    Lists lists = kinds.getFirst();
    if (lists.keys.length == 0 && !(run.existing(this) instanceof Seen seen && seen.isTooLong)) {
      lists.operator.prefetch(run, input);
    }
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    Seen seen = run.local(this, Seen::new);
    seen.rows += input.size();
    Lists lists = seen.isTooLong ? null : listsFor(run, input, seen);
    if (lists == null) {
      return checks.run(run, input, sink);
    }
    seen.chosen = lists;
    boolean[] checked = {false};
    Operator checking =
        (_, rows, output) -> {
          checked[0] = true;
          return checks.run(run, rows, output);
        };
    boolean wanted =
        lists.operator.runUnlessLonger(
            (QueryRun) run, input, sink, (long) (entriesPerRow * seen.rows), checking);
    seen.isTooLong = lists.keys.length == 0 && !checked[0] && !lists.operator.hasAsked(run);
    return wanted;
  }

  /** Null if the rows are too few for the lists that they need. */
  private @Nullable Lists listsFor(Run run, Batch input, Seen seen) {
    if (seen.chosen != null && seen.chosen.operator.hasAsked(run)) {
      return seen.chosen;
    }
    Lists best = kinds.getFirst();
    if (best.keys.length == 0 && best.operator.hasAsked(run)) {
      return best;
    }
    long fewest = Long.MAX_VALUE;
    for (Lists lists : kinds) {
      int count = lists.countIn(input);
      best = count < fewest ? lists : best;
      fewest = Math.min(count, fewest);
    }
    return seen.rows > ROWS_PER_LIST * (fewest + 1) ? best : null;
  }
}
