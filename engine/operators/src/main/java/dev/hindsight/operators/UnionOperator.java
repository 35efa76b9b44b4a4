package dev.hindsight.operators;

import java.util.List;

/** UNION. The first requests of many branches leave together. */
record UnionOperator(List<Operator> branches) implements Operator {
  /** A run asks ahead only so far, so a wide union asks again as it goes. */
  private static final int AT_ONCE = 256;

  /**
   * An EXISTS of so many rows gains more from hearing of matches at once than from full batches.
   */
  private static final int MANY_TESTED_ROWS = 64;

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    if (input.size() >= MANY_TESTED_ROWS && run.firstMatches(input) != null) {
      return runBranches(run, input, sink);
    }
    Buffer buffer = new Buffer(run, sink);
    return run.holding(buffer, () -> runBranches(run, input, buffer)) && buffer.flush();
  }

  private boolean runBranches(Run run, Batch input, Sink sink) {
    for (int at = 0; at < branches.size(); at++) {
      if (at % AT_ONCE == 0) {
        prefetch(run, input, at);
      }
      if (!branches.get(at).run(run, input, sink)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void prefetch(Run run, Batch input) {
    prefetch(run, input, 0);
  }

  private void prefetch(Run run, Batch input, int from) {
    for (int at = from; at < Math.min(branches.size(), from + AT_ONCE); at++) {
      branches.get(at).prefetch(run, input);
    }
  }
}
