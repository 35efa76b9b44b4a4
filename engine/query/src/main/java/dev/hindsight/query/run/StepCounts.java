package dev.hindsight.query.run;

import dev.hindsight.operators.Run;
import dev.hindsight.query.plan.Leaves;
import java.util.Arrays;

/**
 * The rows that a fragment's steps had counted at some moment. Each store counts a triple that it
 * holds, so what is counted after that moment is cut by the share of rows that prove to be repeats.
 */
final class StepCounts {
  private final Run run;
  private final int firstItem;
  private final int[] items;
  private final long[] rowsIn;
  private final long[] rowsOut;

  StepCounts(Run run, Leaves.Dispatch dispatch) {
    this.run = run;
    firstItem = dispatch.firstItem();
    items = dispatch.fragment().items();
    rowsIn = new long[items.length];
    rowsOut = new long[items.length];
    Arrays.setAll(rowsIn, at -> run.rowsIn()[items[at]]);
    Arrays.setAll(rowsOut, at -> run.rowsOut()[items[at]]);
  }

  /** Takes back all that has been counted since. */
  void restore() {
    for (int at = 0; at < items.length; at++) {
      int item = items[at];
      run.count(item, rowsIn[at] - run.rowsIn()[item], rowsOut[at] - run.rowsOut()[item]);
    }
  }

  /** Keeps a share of what has been counted since. The keys that were sent are no repeats. */
  void keep(double share) {
    for (int at = 0; at < items.length; at++) {
      int item = items[at];
      long in = item == firstItem ? 0 : run.rowsIn()[item] - rowsIn[at];
      run.count(
          item,
          Math.round((share - 1) * in),
          Math.round((share - 1) * (run.rowsOut()[item] - rowsOut[at])));
    }
  }
}
