package dev.hindsight.engine;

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

  Table table(Run run, Batch input) {
    return run.local(
        this,
        () -> {
          Table table = new Table(slots);
          right.run(
              run,
              Batch.unit(input.columns().length),
              batch -> {
                table.addAll(batch.columns(slots), batch.size());
                run.reserve(Table.bytes(slots.length, batch.size()));
                return true;
              });
          return table;
        });
  }
}
