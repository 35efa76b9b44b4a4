package dev.hindsight.operators;

/** Runs a subquery once for each distinct tuple of values that an EXISTS substitutes into it. */
record CorrelatedOperator(Operator body, int[] keys, int[] slots) implements Operator {
  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    prefetch(run, input);
    Buffer buffer = new Buffer(run, sink);
    for (Batch rows : input.partition(keys)) {
      boolean wanted =
          body.run(
              run,
              rows.only(keys).select(new int[] {0}, 1),
              solutions -> {
                JoinTable table = new JoinTable(slots);
                table.addAll(solutions.columns(slots), solutions.size());
                return table.join(run, rows, buffer);
              });
      if (!wanted) {
        return false;
      }
      run.passed(rows.size());
    }
    return buffer.flush();
  }

  /** The first requests of all runs leave together. */
  @Override
  public void prefetch(Run run, Batch input) {
    body.prefetch(run, input.only(keys));
  }
}
