package dev.hindsight.operators;

import dev.hindsight.algebra.Expression;
import dev.hindsight.core.Terms;
import dev.hindsight.functions.Evaluator;

/**
 * FILTER. A condition on one variable is worked out once for each term, as far as a small table
 * remembers it, so most repeated values are never read.
 */
final class FilterOperator implements Operator {
  private static final int REMEMBERED = 1 << 12;
  private static final int MIN_ROWS_TO_REMEMBER = 256;

  /** Outcomes by id. An empty place has {@link Terms#UNBOUND}, which is therefore never kept. */
  private record Outcomes(int[] ids, boolean[] passes) {}

  private final Evaluator condition;
  private final int[] slots;
  private final boolean remembers;

  FilterOperator(Expression expression) {
    condition = Evaluator.compile(expression);
    slots = expression.slots().distinct().toArray();
    remembers = slots.length == 1 && Evaluator.isDeterministic(expression);
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    int[] ids = remembers && input.size() >= MIN_ROWS_TO_REMEMBER ? input.column(slots[0]) : null;
    int[] kept = new int[input.size()];
    int count = ids == null ? testEach(run, input, kept) : testUnknown(run, input, ids, kept);
    return (count == kept.length ? input : input.select(kept, count)).pushTo(sink);
  }

  private int testEach(Run run, Batch input, int[] kept) {
    int count = 0;
    for (int row = 0; row < kept.length; row++) {
      kept[count] = row;
      count += test(run, input, row) ? 1 : 0;
    }
    return count;
  }

  private int testUnknown(Run run, Batch input, int[] ids, int[] kept) {
    Outcomes known =
        run.local(this, () -> new Outcomes(new int[REMEMBERED], new boolean[REMEMBERED]));
    int count = 0;
    for (int row = 0; row < kept.length; row++) {
      int place = ids[row] & (REMEMBERED - 1);
      if (known.ids[place] != ids[row] || ids[row] == Terms.UNBOUND) {
        known.passes[place] = test(run, input, row);
        known.ids[place] = ids[row];
      }
      kept[count] = row;
      count += known.passes[place] ? 1 : 0;
    }
    return count;
  }

  private boolean test(Run run, Batch input, int row) {
    if (row % ShardRun.WARMED == 0) {
      run.willRead(input, slots, row);
    }
    run.passed(condition.effort());
    return condition.test(run, input.columns(), row);
  }
}
