package dev.hindsight.engine;

import java.util.List;

/** UNION. The first requests of all branches leave together. */
record UnionOperator(List<Operator> branches) implements Operator {
  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    prefetch(run, input);
    Buffer buffer = new Buffer(run, sink);
    for (Operator branch : branches) {
      if (!branch.run(run, input, buffer)) {
        return false;
      }
    }
    return buffer.flush();
  }

  @Override
  public void prefetch(Run run, Batch input) {
    for (Operator branch : branches) {
      branch.prefetch(run, input);
    }
  }
}
