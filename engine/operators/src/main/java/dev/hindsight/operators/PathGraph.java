package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The steps of a path that one run has seen so far. Nodes are numbered densely, and edges from 1 in
 * the order that they were found.
 */
final class PathGraph {
  private static final int EDGE_BYTES = 16;
  private static final int PLAIN_WORK_PER_ROW = 16;

  final Run run;
  final Plan.Closure plan;
  final Side forward;

  /** Null unless edges are also listed by their targets. */
  final @Nullable Side backward;

  private final int width;
  private final TupleSet nodes;
  private int edges;

  /**
   * For batches of so many slots.
   *
   * @param listsBack whether to list edges by their targets even without a step back
   */
  PathGraph(
      Run run,
      Plan.Closure plan,
      Operator step,
      @Nullable Operator stepBack,
      boolean listsBack,
      int width) {
    this.run = run;
    this.plan = plan;
    this.width = width;
    nodes = TupleSet.roomy(1 + plan.carried().length);
    forward = new Side(step, plan.from());
    backward = stepBack == null && !listsBack ? null : new Side(stepBack, plan.to());
  }

  int nodes() {
    return nodes.size();
  }

  int edges() {
    return edges;
  }

  /** The nodes and edges that are explored for so many rows before anything is done to stop. */
  long plainWork(int rows) {
    return run.batchRows() / 4 + 1 + (long) PLAIN_WORK_PER_ROW * rows;
  }

  boolean isLarge(Batch rows) {
    return rows.size() > run.batchRows() / 8;
  }

  /** The node that each row has in a slot. */
  int[] nodesOf(Batch batch, int slot) {
    int[][] columns = batch.columns(slotsOfNode(slot));
    int[] numbers = new int[batch.size()];
    long held = nodes.bytes(0);
    nodes.expect(numbers.length).addAll(columns, 0, numbers.length, numbers);
    run.reserve(nodes.bytes(0) - held);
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

  /** A row for each of some nodes, which has it in a slot and binds nothing else. */
  Batch rowsOf(int[] some, int slot) {
    return bind(new Batch(new int[width][], some.length), slot, some);
  }

  /** The slot of a node's term, and those that a walk carries. */
  private int[] slotsOfNode(int slot) {
    int[] slots = new int[1 + plan.carried().length];
    slots[0] = slot;
    System.arraycopy(plan.carried(), 0, slots, 1, plan.carried().length);
    return slots;
  }

  private void add(Batch steps) {
    int[] from = nodesOf(steps, plan.from());
    int[] to = nodesOf(steps, plan.to());
    run.reserve((backward == null ? 1L : 2L) * EDGE_BYTES * steps.size());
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
  }

  private void link(int from, int to) {
    edges++;
    forward.link(from, to);
    if (backward != null) {
      backward.link(to, from);
    }
  }

  /** The edges as they are followed in one direction. Each node has a list of its own. */
  final class Side {
    private final @Nullable Operator step;
    private final int given;
    private final BitSet expanded = new BitSet();

    /** The nodes from which only expanded ones can be reached. */
    private final BitSet explored = new BitSet();

    private int[] lastEdge = new int[16];
    private int[] target = new int[16];
    private int[] previous = new int[16];

    // The nodes that it has asked for, and the edges that came.
    private long askedNodes;
    private long foundEdges;

    private Side(@Nullable Operator step, int given) {
      this.step = step;
      this.given = given;
    }

    /** Gives rows that bind the near end of an edge its far end. */
    Operator step() {
      return requireNonNull(step);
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

    /** The latest of a node's edges, or 0. */
    int lastEdgeOf(int node) {
      return node < lastEdge.length ? lastEdge[node] : 0;
    }

    /** The edge that the same node had before this one, or 0. */
    int previous(int edge) {
      return previous[edge];
    }

    int target(int edge) {
      return target[edge];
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

    /** How many nodes are unlikely to have over so many edges, by those asked for so far. */
    private int nodesWithin(long mostEdges) {
      double degree = Math.max(1, 1.5 * foundEdges / Math.max(1, askedNodes));
      return Math.clamp((long) (mostEdges / degree), 1, run.batchRows());
    }

    /** Asks for the edges of some nodes. Past so many it stops, and they stay unexpanded. */
    private void expand(int[] some, long mostEdges) {
      int before = edges;
      step()
          .run(
              run,
              rowsOf(some, given),
              steps -> {
                add(steps);
                return edges - before <= mostEdges;
              });
      askedNodes += some.length;
      foundEdges += edges - before;
      if (edges - before <= mostEdges) {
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
    private long followed;

    private Frontier(Side side) {
      this.side = side;
    }

    /** How many nodes and edges it has passed over. */
    long followed() {
      return followed;
    }

    /** Whether every edge that its starts lead to is known. */
    boolean isExhausted() {
      for (; head < tail && side.isExpanded(queue[head]); head++) {
        offerNeighbours(queue[head]);
      }
      if (head == tail) {
        side.explored.or(seen);
      }
      return head == tail;
    }

    /** Asks for edges until it has taken about so many nodes and edges, or is exhausted. */
    void explore(long work) {
      for (long done = 0; done < work && !isExhausted(); ) {
        done += advance(Long.MAX_VALUE);
      }
    }

    /**
     * Asks once for more edges, but not for many more than so many. Returns the nodes and edges
     * that it took.
     */
    long advance(long mostEdges) {
      int first = head;
      int count = 0;
      for (int most = side.nodesWithin(mostEdges); count < most && head < tail; head++) {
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
      int steps = 1;
      for (int edge = side.lastEdgeOf(node);
          plan.transitive() && edge != 0;
          edge = side.previous[edge], steps++) {
        offer(side.target[edge]);
      }
      followed += steps;
      run.spend(steps);
    }

    private void offer(int node) {
      if (!seen.get(node) && !side.explored.get(node)) {
        seen.set(node);
        queue = tail < queue.length ? queue : Arrays.copyOf(queue, 2 * tail);
        queue[tail++] = node;
      }
    }
  }
}
