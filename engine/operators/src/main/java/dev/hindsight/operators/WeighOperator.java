package dev.hindsight.operators;

import java.util.Arrays;

/**
 * Multiplies each row's {@linkplain RowCounts count} by the positive integer in a slot, and drops
 * that slot. It turns the counts that a store sent as terms into counts of rows again.
 */
public record WeighOperator(int weightSlot, int countSlot) implements Operator {
  private static final int REMEMBERED = 256;

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    long[] weights = numbers(run, input, weightSlot);
    if (Arrays.stream(weights).anyMatch(weight -> weight > 1)) {
      run.took(Shortcut.COUNTED_PAGES);
    }
    return RowCounts.multiplied(input.without(weightSlot), countSlot, weights).pushTo(sink);
  }

  /** The integer that each row has in a slot. */
  static long[] numbers(Run run, Batch rows, int slot) {
    int[] ids = new int[REMEMBERED];
    long[] values = new long[REMEMBERED];
    long[] numbers = new long[rows.size()];
    for (int row = 0; row < numbers.length; row++) {
      int id = rows.value(slot, row);
      int place = id & (REMEMBERED - 1);
      if (ids[place] != id) {
        ids[place] = id;
        values[place] = Long.parseLong(run.terms().term(id).text());
      }
      numbers[row] = values[place];
    }
    return numbers;
  }
}
