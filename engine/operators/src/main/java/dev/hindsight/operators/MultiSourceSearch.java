package dev.hindsight.operators;

import java.util.Arrays;

/**
 * Up to 64 breadth-first searches over the known edges of a {@link PathGraph}. Each is a lane: one
 * bit of a word that every node has. Lanes that arrive at a node together go on together, so they
 * share the work of reading its edges.
 */
final class MultiSourceSearch {
  private static final int NODE_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

  private final PathGraph graph;
  private PathGraph.Side side;
  private int knownEdges;
  private long active;

  // By node, the lanes that have reached it, and those of them that have yet to leave it.
  private long[] reached = {};
  private long[] waiting = {};

  /** The nodes that any lane has reached. */
  private int[] touched = {};

  private int touchedCount;

  /** A ring of the nodes where lanes wait. */
  private int[] queue = {};

  private int head;
  private int tail;
  private long arrivals;

  MultiSourceSearch(PathGraph graph) {
    this.graph = graph;
    side = graph.forward;
  }

  /** How many lanes to use at a time. Runs with tiny batches use fewer, to take several turns. */
  int lanes() {
    return Math.clamp(graph.run.batchRows() / 2, 1, Long.SIZE);
  }

  /** Forgets where the lanes have been. */
  void clear() {
    for (int at = 0; at < touchedCount; at++) {
      reached[touched[at]] = 0;
      waiting[touched[at]] = 0;
    }
    touchedCount = 0;
    head = tail;
  }

  /** Lets some lanes follow the first so many edges of a side. None may be waiting. */
  void open(long lanes, PathGraph.Side along, int edges) {
    active = lanes;
    side = along;
    knownEdges = edges;
    if (queue.length <= graph.nodes()) {
      int length = Math.max(16, 2 * Integer.highestOneBit(graph.nodes()));
      graph.run.reserve((long) NODE_BYTES * (length - queue.length));
      reached = Arrays.copyOf(reached, length);
      waiting = Arrays.copyOf(waiting, length);
      touched = Arrays.copyOf(touched, length);
      queue = new int[length];
    }
  }

  /** Ends the searches of some lanes. */
  void close(long lanes) {
    active &= ~lanes;
  }

  /** Adds a start to some lanes. */
  void start(int node, long lanes) {
    if (graph.plan.reflexive()) {
      arrive(node, lanes);
    }
    if (!graph.plan.reflexive() || !graph.plan.transitive()) {
      leave(node, lanes);
    }
  }

  /** Sends the lanes on from all that they have reached, over edges that have been opened since. */
  void resume() {
    for (int at = 0, count = touchedCount; graph.plan.transitive() && at < count; at++) {
      leave(touched[at], reached[touched[at]] & active);
    }
  }

  /** The next node that some lanes reach for the first time, or -1 once all have ended. */
  int next() {
    while (head != tail) {
      int node = queue[head++ & (queue.length - 1)];
      arrivals = waiting[node] & active;
      waiting[node] = 0;
      if (arrivals != 0) {
        if (graph.plan.transitive()) {
          leave(node, arrivals);
        }
        return node;
      }
    }
    return -1;
  }

  /** The lanes that have just reached the node of {@link #next}. */
  long arrivals() {
    return arrivals;
  }

  /** Runs all lanes to their end, and returns those that have reached an unexpanded node. */
  long finish() {
    long unfinished = 0;
    long visits = 0;
    for (int node = next(); node >= 0; node = next(), visits++) {
      unfinished |= side.isExpanded(node) ? 0 : arrivals;
    }
    graph.run.passed(visits);
    return graph.plan.transitive() ? unfinished : 0;
  }

  /** The lanes that have reached a node. */
  long lanesAt(int node) {
    return reached[node];
  }

  int nodesReached() {
    return touchedCount;
  }

  private void leave(int node, long lanes) {
    int followed = 0;
    for (int edge = side.lastEdgeOf(node); edge != 0; edge = side.previous(edge), followed++) {
      if (edge <= knownEdges) {
        arrive(side.target(edge), lanes);
      }
    }
    graph.run.spend(1 + followed);
  }

  private void arrive(int node, long lanes) {
    long before = reached[node];
    long fresh = lanes & ~before;
    if (fresh != 0) {
      if (before == 0) {
        touched[touchedCount++] = node;
      }
      if (waiting[node] == 0) {
        queue[tail++ & (queue.length - 1)] = node;
      }
      reached[node] = before | fresh;
      waiting[node] |= fresh;
    }
  }
}
