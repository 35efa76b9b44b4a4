package dev.hindsight.operators;

/** OFFSET and LIMIT. It stops its source as soon as it has enough. */
record WindowOperator(Operator source, long offset, long limit) implements Operator {
  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    if (limit == 0) {
      return true;
    }
    long[] seen = {0};
    boolean[] wanted = {true};
    source.run(
        run,
        input,
        batch -> {
          long first = seen[0] - offset;
          seen[0] += batch.size();
          int from = Math.clamp(-first, 0, batch.size());
          int to = from + Math.clamp(limit - Math.max(0, first), 0, batch.size() - from);
          wanted[0] = batch.range(from, to).pushTo(sink);
          return wanted[0] && seen[0] - offset < limit;
        });
    return wanted[0];
  }

  @Override
  public void prefetch(Run run, Batch input) {
    source.prefetch(run, input);
  }
}
