package dev.hindsight.operators;

import java.util.Arrays;

/** Runs a {@link Plan.Edges}. All its rows have the number 0 in the last slot. */
record EdgesOperator(Operator step, int from, int to, int mostNodes) implements Operator {
  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    TupleSet nodes = new TupleSet(1);
    meet(run, nodes, input, from);
    for (int expanded = 0; expanded < nodes.size(); ) {
      int[][] columns = new int[input.columns().length][];
      columns[from] = Arrays.copyOfRange(nodes.column(0), expanded, nodes.size());
      columns[columns.length - 1] = new int[columns[from].length];
      Batch frontier = new Batch(columns, columns[from].length);
      if (expanded > 0 && nodes.size() > mostNodes) {
        return sink.accept(frontier);
      }
      expanded = nodes.size();
      boolean wanted =
          step.run(
              run,
              frontier,
              edges -> {
                meet(run, nodes, edges, to);
                return sink.accept(edges);
              });
      if (!wanted) {
        return false;
      }
    }
    return true;
  }

  private static void meet(Run run, TupleSet nodes, Batch rows, int slot) {
    int before = nodes.size();
    nodes.addAll(rows.columns(new int[] {slot}), 0, rows.size(), new int[rows.size()]);
    run.reserve(JoinTable.bytes(1, nodes.size() - before));
  }
}
