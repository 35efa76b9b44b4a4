package dev.hindsight.operators;

/** Builds a table from an operator, once in a run, and joins each batch to it. */
public record HashJoinOperator(Operator right, int[] slots) implements Operator {
  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    return table(run, input).join(run, input, sink);
  }

  @Override
  public void prefetch(Run run, Batch input) {
    if (run.existing(this) == null) {
      right.prefetch(run, Batch.unit(input.columns().length));
    }
  }

  JoinTable table(Run run, Batch input) {
    return run.local(
        this,
        () -> {
          JoinTable table = new JoinTable(slots);
          right.run(
              run,
              Batch.unit(input.columns().length),
              batch -> {
                table.addAll(batch.columns(slots), batch.size());
                run.reserve(JoinTable.bytes(slots.length, batch.size()));
                return true;
              });
          return table;
        });
  }
}
