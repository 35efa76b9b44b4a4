package dev.hindsight.operators;

import dev.hindsight.core.Terms;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Repeated path steps. It first explores from all of a batch's starts together, one round of
 * requests for each level, and then walks the edges that it found from each start in memory.
 */
record ClosureOperator(Plan.Closure plan, Operator step) implements Operator {
  private static final int NODE_BYTES = 32;
  private static final int EDGE_BYTES = 16;

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    Explored graph = run.local(this, () -> new Explored(1 + plan.carried().length));
    int[] starts = new int[input.size()];
    int[][] startColumn = input.columns(node(plan.start()));
    Arrays.setAll(starts, row -> graph.node(startColumn, row));
    explore(run, graph, starts, input.columns().length);

    Pairs pairs =
        new Pairs(
            run,
            input,
            0,
            sink,
            (output, nodes, count) -> graph.bind(output, node(plan.end()), nodes, count));
    int[][] ends = plan.carried().length == 0 ? input.columns(node(plan.end())) : null;
    for (int row = 0, reached = 0; row < starts.length; row++) {
      if (row == 0 || starts[row] != starts[row - 1]) {
        reached = graph.walk(run, starts[row], plan.reflexive(), plan.transitive());
        run.passed(reached);
      }
      int wanted = input.value(plan.end(), row);
      if (wanted != Terms.UNBOUND && ends != null) {
        int end = graph.nodes.find(ends, row);
        run.spend(1);
        if (end >= 0 && graph.visited[end] == graph.walks && !pairs.add(row, end)) {
          return false;
        }
        continue;
      }
      run.spend(reached);
      for (int i = 0; i < reached; i++) {
        int node = graph.queue[i];
        if ((wanted == Terms.UNBOUND || wanted == graph.nodes.column(0)[node])
            && !pairs.add(row, node)) {
          return false;
        }
      }
    }
    return pairs.flush();
  }

  /** The slots that make up a node: that of its term, and those that a walk carries. */
  private int[] node(int slot) {
    int[] slots = new int[1 + plan.carried().length];
    slots[0] = slot;
    System.arraycopy(plan.carried(), 0, slots, 1, plan.carried().length);
    return slots;
  }

  private void explore(Run run, Explored graph, int[] starts, int slots) {
    int[] frontier = graph.claim(IntStream.of(starts));
    while (frontier.length > 0) {
      int firstEdge = graph.edges;
      run.reserve((long) NODE_BYTES * frontier.length);
      for (int first = 0; first < frontier.length; first += run.batchRows()) {
        int size = Math.min(run.batchRows(), frontier.length - first);
        int[] nodes = Arrays.copyOfRange(frontier, first, first + size);
        step.run(
            run,
            graph.bind(new Batch(new int[slots][], size), node(plan.from()), nodes, size),
            found -> {
              int[][] from = found.columns(node(plan.from()));
              int[][] to = found.columns(node(plan.to()));
              for (int row = 0; row < found.size(); row++) {
                graph.link(graph.node(from, row), graph.node(to, row));
              }
              if (from.length > 1) {
                graph.linkOpenStarts(
                    found.only(new int[] {plan.from()}).columns(node(plan.from())),
                    to,
                    found.size());
              }
              run.reserve((long) EDGE_BYTES * found.size());
              return true;
            });
      }
      frontier =
          plan.transitive()
              ? graph.claim(Arrays.stream(graph.target, firstEdge, graph.edges))
              : new int[0];
    }
  }

  /** The part of the graph seen so far. Nodes are numbered densely, and edges from 1. */
  private static final class Explored {
    final TupleSet nodes;
    final BitSet expanded = new BitSet();
    int[] lastEdge = new int[16];
    int[] visited = new int[16];
    int[] queue = new int[16];
    int[] target = new int[16];
    int[] previousEdge = new int[16];
    int edges = 1;
    int walks;

    Explored(int width) {
      nodes = new TupleSet(width);
    }

    Batch bind(Batch batch, int[] slots, int[] numbers, int count) {
      Batch bound = batch;
      for (int i = 0; i < slots.length; i++) {
        bound = bound.with(slots[i], Batch.gather(nodes.column(i), numbers, count));
      }
      return bound;
    }

    /** A start whose carried slots are unbound has the edges of its term with any values there. */
    void linkOpenStarts(int[][] open, int[][] to, int count) {
      for (int row = 0; row < count; row++) {
        int start = nodes.find(open, row);
        if (start >= 0) {
          link(start, node(to, row));
        }
      }
    }

    int node(int[][] column, int row) {
      int node = nodes.add(column, row);
      if (node == lastEdge.length) {
        lastEdge = Arrays.copyOf(lastEdge, 2 * node);
        visited = Arrays.copyOf(visited, 2 * node);
        queue = new int[2 * node];
      }
      return node;
    }

    void link(int from, int to) {
      if (edges == target.length) {
        target = Arrays.copyOf(target, 2 * edges);
        previousEdge = Arrays.copyOf(previousEdge, 2 * edges);
      }
      target[edges] = to;
      previousEdge[edges] = lastEdge[from];
      lastEdge[from] = edges++;
    }

    /** Those of the nodes whose edges have not been asked for. */
    int[] claim(IntStream candidates) {
      IntStream.Builder fresh = IntStream.builder();
      candidates.forEach(
          node -> {
            if (!expanded.get(node)) {
              expanded.set(node);
              fresh.add(node);
            }
          });
      return fresh.build().toArray();
    }

    /** Fills the queue with the nodes that a start reaches, and counts them. */
    int walk(Run run, int start, boolean reflexive, boolean transitive) {
      walks++;
      int count = 0;
      if (reflexive) {
        visited[start] = walks;
        queue[count++] = start;
      }
      int next = count;
      count = visitNeighbours(start, count);
      while (transitive && next < count) {
        count = visitNeighbours(queue[next++], count);
        run.spend(1);
      }
      return count;
    }

    private int visitNeighbours(int node, int queued) {
      int count = queued;
      for (int edge = lastEdge[node]; edge != 0; edge = previousEdge[edge]) {
        if (visited[target[edge]] != walks) {
          visited[target[edge]] = walks;
          queue[count++] = target[edge];
        }
      }
      return count;
    }
  }
}
