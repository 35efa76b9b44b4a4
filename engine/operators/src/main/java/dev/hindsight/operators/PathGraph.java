package dev.hindsight.operators;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a path that one run has seen so far. Nodes are numbered densely, and edges from 1 in
 * the order that they were found.
 */
final class PathGraph {
  private static final int NODE_BYTES = 32;
  private static final int EDGE_BYTES = 16;

  final Side forward;

  /** Null unless the path can be walked from its end. */
  final @Nullable Side backward;

  private final Run run;
  private final Plan.Closure plan;
  private final int width;
  private final TupleSet nodes;
  private int[] visited = new int[16];
  private int[] reached = new int[16];
  private int edges;
  private int walks;

  /** For batches of so many slots. */
  PathGraph(Run run, Plan.Closure plan, Operator step, @Nullable Operator stepBack, int width) {
    this.run = run;
    this.plan = plan;
    this.width = width;
    nodes = new TupleSet(1 + plan.carried().length);
    forward = new Side(step, plan.from());
    backward = stepBack == null ? null : new Side(stepBack, plan.to());
  }

  int edges() {
    return edges;
  }

  /** The node that each row has in a slot. */
  int[] nodesOf(Batch batch, int slot) {
    int[][] columns = batch.columns(slotsOfNode(slot));
    int[] numbers = new int[batch.size()];
    nodes.expect(numbers.length).addAll(columns, 0, numbers.length, numbers);
    return numbers;
  }

  int termOf(int node) {
    return nodes.column(0)[node];
  }

  /** Gives each row its node in a slot. */
  Batch bind(Batch batch, int slot, int[] numbers) {
    Batch bound = batch;
    int[] slots = slotsOfNode(slot);
    for (int i = 0; i < slots.length; i++) {
      bound = bound.with(slots[i], Batch.gather(nodes.column(i), numbers, batch.size()));
    }
    return bound;
  }

  /** That of its term, and those that a walk carries. */
  private int[] slotsOfNode(int slot) {
    int[] slots = new int[1 + plan.carried().length];
    slots[0] = slot;
    System.arraycopy(plan.carried(), 0, slots, 1, plan.carried().length);
    return slots;
  }

  /** Counts the nodes that a start reaches over the first so many edges. */
  int walk(int start, int knownEdges) {
    if (visited.length < nodes.size()) {
      visited = new int[2 * nodes.size()];
      reached = new int[visited.length];
    }
    walks++;
    int count = 0;
    if (plan.reflexive()) {
      visited[start] = walks;
      reached[count++] = start;
    }
    int next = count;
    count = visitNeighbours(start, knownEdges, count);
    while (plan.transitive() && next < count) {
      count = visitNeighbours(reached[next++], knownEdges, count);
      run.spend(1);
    }
    run.passed(count);
    return count;
  }

  /** One of the nodes of the last walk. */
  int reached(int index) {
    return reached[index];
  }

  boolean wasReached(int node) {
    return visited[node] == walks;
  }

  private int visitNeighbours(int node, int knownEdges, int before) {
    int count = before;
    for (int edge = forward.lastEdgeOf(node); edge != 0; edge = forward.previous[edge]) {
      int neighbour = forward.target[edge];
      if (edge <= knownEdges && visited[neighbour] != walks) {
        visited[neighbour] = walks;
        reached[count++] = neighbour;
      }
    }
    return count;
  }

  private void add(Batch steps) {
    int[] from = nodesOf(steps, plan.from());
    int[] to = nodesOf(steps, plan.to());
    for (int row = 0; row < from.length; row++) {
      link(from[row], to[row]);
    }
    if (plan.carried().length > 0) {
      // A start whose carried slots are unbound has the edges of its term with any values there.
      int[][] open = steps.only(new int[] {plan.from()}).columns(slotsOfNode(plan.from()));
      for (int row = 0; row < from.length; row++) {
        int start = nodes.find(open, row);
        if (start >= 0) {
          link(start, to[row]);
        }
      }
    }
    run.reserve((backward == null ? 1L : 2L) * EDGE_BYTES * steps.size());
  }

  private void link(int from, int to) {
    edges++;
    forward.link(from, to);
    if (backward != null) {
      backward.link(to, from);
    }
  }

  /** The edges as they are followed in one direction. */
  final class Side {
    private final Operator step;
    private final int given;
    private final BitSet expanded = new BitSet();
    private int[] lastEdge = new int[16];
    private int[] target = new int[16];
    private int[] previous = new int[16];

    private Side(Operator step, int given) {
      this.step = step;
      this.given = given;
    }

    /** Whether all of a node's edges are known. */
    boolean isExpanded(int node) {
      return expanded.get(node);
    }

    Frontier from(int[] starts) {
      Frontier frontier = new Frontier(this);
      for (int start : starts) {
        frontier.offer(start);
      }
      return frontier;
    }

    private int lastEdgeOf(int node) {
      return node < lastEdge.length ? lastEdge[node] : 0;
    }

    private void link(int near, int far) {
      if (edges == target.length) {
        target = Arrays.copyOf(target, 2 * edges);
        previous = Arrays.copyOf(previous, 2 * edges);
      }
      if (near >= lastEdge.length) {
        lastEdge = Arrays.copyOf(lastEdge, 2 * near);
      }
      target[edges] = far;
      previous[edges] = lastEdge[near];
      lastEdge[near] = edges;
    }

    /** Asks for the edges of some nodes. Past so many it stops, and they stay unexpanded. */
    private void expand(int[] some, long mostEdges) {
      int before = edges;
      step.run(
          run,
          bind(new Batch(new int[width][], some.length), given, some),
          steps -> {
            add(steps);
            return edges - before <= mostEdges;
          });
      if (edges - before <= mostEdges) {
        run.reserve((long) NODE_BYTES * some.length);
        for (int node : some) {
          expanded.set(node);
        }
      }
    }
  }

  /** A breadth-first search from many nodes together, with one round of requests for each level. */
  final class Frontier {
    private final Side side;
    private final BitSet seen = new BitSet();
    private int[] queue = new int[16];
    private int head;
    private int tail;

    private Frontier(Side side) {
      this.side = side;
    }

    /** Whether every edge that its starts lead to is known. */
    boolean isExhausted() {
      for (; head < tail && side.isExpanded(queue[head]); head++) {
        offerNeighbours(queue[head]);
      }
      return head == tail;
    }

    /**
     * Asks once for more edges, but not for many more than so many. Returns the nodes and edges
     * that it took.
     */
    long advance(long mostEdges) {
      int first = head;
      int count = 0;
      for (; count < Math.min(run.batchRows(), mostEdges) && head < tail; head++) {
        if (side.isExpanded(queue[head])) {
          offerNeighbours(queue[head]);
        } else {
          queue[first + count++] = queue[head];
        }
      }
      int[] asked = Arrays.copyOfRange(queue, first, first + count);
      int before = edges;
      if (asked.length > 0) {
        side.expand(asked, mostEdges);
      }
      // They go back to the front, to be followed or asked for again.
      head -= asked.length;
      System.arraycopy(asked, 0, queue, head, asked.length);
      return (long) asked.length + edges - before;
    }

    private void offerNeighbours(int node) {
      for (int edge = side.lastEdgeOf(node);
          plan.transitive() && edge != 0;
          edge = side.previous[edge]) {
        offer(side.target[edge]);
      }
      run.spend(1);
    }

    private void offer(int node) {
      if (!seen.get(node)) {
        seen.set(node);
        queue = tail < queue.length ? queue : Arrays.copyOf(queue, 2 * tail);
        queue[tail++] = node;
      }
    }
  }
}
