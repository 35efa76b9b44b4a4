package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Keeps the rows from whose start a path leads to a goal. It explores from all starts together,
 * tests each node once, and marks backwards from the goals what leads to them. So it takes time for
 * each node and edge, and none for each pair of a start and an end.
 */
final class ReachesOperator implements Operator {
  private static final int GROWTH = 4;

  private final Plan.Closure path;
  private final Operator step;
  private final Operator goal;

  ReachesOperator(Plan.Reaches plan) {
    path = plan.path();
    step = Operators.compile(path.step());
    goal = Operators.compile(plan.goal());
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    int width = input.columns().length;
    Marks marks =
        run.local(this, () -> new Marks(new PathGraph(run, path, step, null, true, width)));
    PathGraph graph = marks.graph;
    run.took(Shortcut.PATH_TO_GOALS);
    long allowed = graph.plainWork(input.size());
    for (Batch rows = input; rows.size() > 0; allowed *= GROWTH) {
      int[] starts = graph.nodesOf(rows, path.start());
      PathGraph.Frontier frontier = graph.forward.from(marks.undecided(starts));
      frontier.explore(allowed);
      marks.update();
      if (!rows.where(row -> marks.passes(starts[row])).pushTo(sink)) {
        return false;
      }
      if (frontier.isExhausted()) {
        break;
      }
      rows = rows.where(row -> !marks.passes(starts[row]));
    }
    return true;
  }

  /** What one run knows of the nodes. */
  private final class Marks {
    final PathGraph graph;
    private final PathGraph.Side backward;

    /** The goals, and the nodes that lead to one. */
    private final BitSet useful = new BitSet();

    /** The nodes from which one known edge or more lead to a goal. */
    private final BitSet leading = new BitSet();

    private int[] stack = new int[16];
    private int testedNodes;
    private int markedEdges;

    Marks(PathGraph graph) {
      this.graph = graph;
      backward = requireNonNull(graph.backward);
    }

    boolean passes(int start) {
      return (path.reflexive() ? useful : leading).get(start);
    }

    /** A start that is known to pass needs no more edges. */
    int[] undecided(int[] starts) {
      int[] undecided = new int[starts.length];
      int count = 0;
      for (int start : starts) {
        undecided[count] = start;
        count += passes(start) ? 0 : 1;
      }
      return Arrays.copyOf(undecided, count);
    }

    /** Takes in the nodes and edges that have been found since the last time. */
    void update() {
      for (; markedEdges < graph.edges(); graph.run.spend(1)) {
        int edge = ++markedEdges;
        int source = backward.target(edge);
        int target = graph.forward.target(edge);
        if (!leading.get(source) && useful.get(target)) {
          leading.set(source);
          useful.set(source);
          markBehind(source);
        }
      }
      while (testedNodes < graph.nodes()) {
        int end = Math.min(graph.nodes(), testedNodes + graph.run.batchRows());
        Batch untested = graph.rowsOf(IntStream.range(testedNodes, end).toArray(), path.end());
        goal.run(graph.run, untested, this::addGoals);
        testedNodes = end;
      }
    }

    private boolean addGoals(Batch found) {
      for (int node : graph.nodesOf(found, path.end())) {
        if (!useful.get(node)) {
          useful.set(node);
          markBehind(node);
        }
      }
      return true;
    }

    private void markBehind(int first) {
      stack[0] = first;
      for (int depth = 1; depth > 0; ) {
        int node = stack[--depth];
        for (int edge = backward.lastEdgeOf(node); edge != 0; edge = backward.previous(edge)) {
          int source = backward.target(edge);
          if (!leading.get(source)) {
            leading.set(source);
            useful.set(source);
            stack = depth < stack.length ? stack : Arrays.copyOf(stack, 2 * depth);
            stack[depth++] = source;
          }
          graph.run.spend(1);
        }
      }
    }
  }
}
