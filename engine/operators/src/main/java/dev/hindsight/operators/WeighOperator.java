package dev.hindsight.operators;

/**
 * Multiplies each row's {@linkplain RowCounts count} by the positive integer in a slot, and drops
 * that slot. It turns the counts that a store sent as terms into counts of rows again.
 */
public record WeighOperator(int weightSlot, int countSlot) implements Operator {
  private static final int REMEMBERED = 256;

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    int[] ids = new int[REMEMBERED];
    long[] values = new long[REMEMBERED];
    long[] weights = new long[input.size()];
    boolean merged = false;
    for (int row = 0; row < weights.length; row++) {
      int id = input.value(weightSlot, row);
      int place = id & (REMEMBERED - 1);
      if (ids[place] != id) {
        ids[place] = id;
        values[place] = Long.parseLong(run.terms().term(id).text());
        merged |= values[place] > 1;
      }
      weights[row] = values[place];
    }
    if (merged) {
      run.took(Shortcut.COUNTED_PAGES);
    }
    return RowCounts.multiplied(input.without(weightSlot), countSlot, weights).pushTo(sink);
  }
}
