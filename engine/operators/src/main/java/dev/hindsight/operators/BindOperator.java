package dev.hindsight.operators;

import dev.hindsight.core.Terms;

/** BIND. A row that has another value in the slot is dropped, and an error binds nothing. */
record BindOperator(int slot, Evaluation value) implements Operator {
  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    int[] values = value.values(run, input);
    int[] earlier = input.column(slot);
    Batch bound = input.with(slot, values);
    if (earlier == null) {
      return bound.pushTo(sink);
    }
    for (int row = 0; row < values.length; row++) {
      values[row] = values[row] == Terms.UNBOUND ? earlier[row] : values[row];
    }
    return bound
        .where(row -> earlier[row] == Terms.UNBOUND || earlier[row] == values[row])
        .pushTo(sink);
  }
}
