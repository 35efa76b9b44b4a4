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
    if (!remembers || input.size() < MIN_ROWS_TO_REMEMBER) {
      return input.where(row -> test(run, input, row)).pushTo(sink);
    }
    int[] ids = input.columns(slots)[0];
    Outcomes known =
        run.local(this, () -> new Outcomes(new int[REMEMBERED], new boolean[REMEMBERED]));
    return input
        .where(
            row -> {
              int place = ids[row] & (REMEMBERED - 1);
              if (known.ids[place] != ids[row] || ids[row] == Terms.UNBOUND) {
                known.passes[place] = test(run, input, row);
                known.ids[place] = ids[row];
              }
              return known.passes[place];
            })
        .pushTo(sink);
  }

  private boolean test(Run run, Batch input, int row) {
    if (row % ShardRun.WARMED == 0) {
      run.willRead(input, slots, row);
    }
    run.passed(condition.effort());
    return condition.test(run, input.columns(), row);
  }
}
