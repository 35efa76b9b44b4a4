package dev.hindsight.operators;

import dev.hindsight.core.Terms;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Repeated path steps. It explores from all of a batch's starts together, and walks the edges that
 * it found from each start in memory. Rows that know their end need only a {@link PathSearch}.
 */
final class ClosureOperator implements Operator {
  private static final int PLAIN_WORK_PER_ROW = 16;
  private static final int FEW_ROWS = 16;
  private static final int GROWTH = 4;

  private final Plan.Closure plan;
  private final Operator step;
  private final @Nullable Operator stepBack;

  ClosureOperator(Plan.Closure plan) {
    this.plan = plan;
    step = Operators.compile(plan.step());
    stepBack = plan.stepBack() == null ? null : Operators.compile(plan.stepBack());
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    PathGraph graph =
        run.local(this, () -> new PathGraph(run, plan, step, stepBack, input.columns().length));
    Batch aimed =
        input.column(plan.end()) == null
            ? input.range(0, 0)
            : input.where(row -> isAimed(input, row));
    Batch free = aimed.size() == 0 ? input : input.where(row -> !isAimed(input, row));
    return (aimed.size() == 0
            || new PathSearch(graph, plan, aimed).connectedRows(plainWork(run, aimed)).pushTo(sink))
        && (free.size() == 0 || list(run, graph, free, sink));
  }

  private boolean isAimed(Batch input, int row) {
    boolean aimed = input.value(plan.end(), row) != Terms.UNBOUND;
    for (int slot : plan.carried()) {
      aimed &= input.value(slot, row) != Terms.UNBOUND;
    }
    return aimed;
  }

  /** The nodes and edges that are explored before anything is done to stop early. */
  private static long plainWork(Run run, Batch rows) {
    return run.batchRows() / 4 + (long) PLAIN_WORK_PER_ROW * rows.size();
  }

  /**
   * Gives each row all that it reaches. Where few rows may need only a part, it does so as it goes.
   */
  private boolean list(Run run, PathGraph graph, Batch input, Sink sink) {
    FirstMatches exists = run.firstMatches(input);
    long allowed =
        exists != null || input.size() <= FEW_ROWS ? plainWork(run, input) : Long.MAX_VALUE;
    int givenEdges = -1;
    for (Batch rows = input; rows.size() > 0; allowed *= GROWTH) {
      int[] starts = graph.nodesOf(rows, plan.start());
      PathGraph.Frontier frontier = graph.forward.from(starts);
      for (long work = 0; work < allowed && !frontier.isExhausted(); ) {
        work += frontier.advance(Long.MAX_VALUE);
      }
      if (!give(run, graph, rows, starts, givenEdges, sink)) {
        return false;
      }
      if (frontier.isExhausted()) {
        break;
      }
      givenEdges = graph.edges();
      rows = exists == null ? input : input.where(row -> exists.isOpen(input, row));
    }
    return true;
  }

  /** Leaves out what the first {@code givenEdges} lead to, unless that is negative. */
  private boolean give(
      Run run, PathGraph graph, Batch rows, int[] starts, int givenEdges, Sink sink) {
    FirstMatches exists = run.firstMatches(rows);
    Pairs pairs =
        new Pairs(run, rows, 0, sink, (output, nodes, _) -> graph.bind(output, plan.end(), nodes));
    BitSet given = new BitSet();
    for (int row = 0, reached = 0; row < starts.length; row++) {
      if (row == 0 || starts[row] != starts[row - 1]) {
        given.clear();
        for (int at = givenEdges < 0 ? 0 : graph.walk(starts[row], givenEdges); at > 0; at--) {
          given.set(graph.reached(at - 1));
        }
        reached = graph.walk(starts[row], graph.edges());
      }
      run.spend(reached);
      int wanted = rows.value(plan.end(), row);
      for (int at = 0; at < reached && (exists == null || exists.isOpen(rows, row)); at++) {
        int node = graph.reached(at);
        if ((wanted == Terms.UNBOUND || wanted == graph.termOf(node))
            && !given.get(node)
            && !pairs.add(row, node)) {
          return false;
        }
      }
    }
    return pairs.flush();
  }
}
