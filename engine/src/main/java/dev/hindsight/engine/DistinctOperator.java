package dev.hindsight.engine;

/** DISTINCT, keeping the order of first appearance. */
record DistinctOperator(Operator source, int[] slots) implements Operator {
  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    TupleSet seen = new TupleSet(slots.length);
    try {
      return source.run(
          run,
          input,
          batch -> {
            int[][] columns = batch.columns(slots);
            Batch fresh = batch.where(row -> seen.addIfNew(columns, row));
            run.reserve(Table.bytes(slots.length, fresh.size()));
            return fresh.pushTo(sink);
          });
    } finally {
      run.release(Table.bytes(slots.length, seen.size()));
    }
  }

  @Override
  public void prefetch(Run run, Batch input) {
    source.prefetch(run, input);
  }
}
