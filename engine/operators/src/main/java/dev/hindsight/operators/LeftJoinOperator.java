package dev.hindsight.operators;

/** OPTIONAL: the right side runs on the whole batch, and rows that it never extended follow. */
record LeftJoinOperator(Operator right, int origin) implements Operator {
  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    boolean[] extended = new boolean[input.size()];
    Buffer buffer = new Buffer(run, sink);
    return right.run(
            run,
            input.numbered(origin),
            output -> {
              for (int row = 0; row < output.size(); row++) {
                extended[output.value(origin, row) - 1] = true;
              }
              return buffer.accept(output.without(origin));
            })
        && input.where(row -> !extended[row]).pushTo(buffer)
        && buffer.flush();
  }

  @Override
  public void prefetch(Run run, Batch input) {
    right.prefetch(run, input);
  }
}
