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
              int[] origins = output.columns()[origin];
              for (int row = 0; row < output.size(); row++) {
                extended[origins[row] - 1] = true;
              }
              return buffer.accept(output.without(origin));
            })
        && others(input, extended).pushTo(buffer)
        && buffer.flush();
  }

  private static Batch others(Batch input, boolean[] extended) {
    int count = 0;
    for (boolean each : extended) {
      count += each ? 0 : 1;
    }
    int[] rows = new int[count];
    for (int row = 0, at = 0; at < count; row++) {
      rows[at] = row;
      at += extended[row] ? 0 : 1;
    }
    return input.keep(rows, count);
  }

  @Override
  public void prefetch(Run run, Batch input) {
    right.prefetch(run, input);
  }
}
