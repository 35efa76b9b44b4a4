package dev.hindsight.operators;

import java.util.Arrays;
import java.util.BitSet;

/**
 * The strongly connected components of the known edges of a {@link PathGraph}, by Tarjan's
 * algorithm. No edge leads to a component with a higher number. A component that reaches only
 * expanded nodes is complete, and is kept when the graph grows.
 */
final class StrongComponents {
  private static final int NODE_BYTES = 7 * Integer.BYTES;
  private static final int MOST_NUMBERS = 1 << 30;

  private final PathGraph graph;
  private final PathGraph.Side edges;
  private final BitSet complete = new BitSet();
  private final BitSet cyclic = new BitSet();

  // By node: its place in the order of visits, the lowest place that it leads to, its component
  // (0 while it is on the stack), and its next edge to follow.
  private int[] place = {};
  private int[] lowest = {};
  private int[] component = {};
  private int[] nextEdge = {};

  /** By node, the one that stands for its component. */
  private int[] leader = {};

  /** The visited nodes that have no component yet. */
  private int[] stack = {};

  /** From the root to the node in hand. */
  private int[] trail = {};

  private int stacked;
  private int places;
  private int components;

  /** Places up to this one were given when the graph had fewer edges. */
  private int outdated;

  StrongComponents(PathGraph graph) {
    this.graph = graph;
    edges = graph.forward;
  }

  /** Finds the components of all that some nodes reach, and returns how many nodes it visited. */
  int search(int[] roots) {
    if (place.length < graph.nodes()) {
      int length = Math.max(graph.nodes(), place.length + place.length / 2);
      graph.run.reserve((long) NODE_BYTES * (length - place.length));
      place = Arrays.copyOf(place, length);
      component = Arrays.copyOf(component, length);
      leader = Arrays.copyOf(leader, length);
      lowest = new int[length];
      nextEdge = new int[length];
      stack = new int[length];
      trail = new int[length];
    }
    if (places > MOST_NUMBERS) {
      Arrays.fill(place, 0);
      complete.clear();
      places = 0;
      components = 0;
    }
    outdated = places;
    for (int root : roots) {
      if (!isVisited(root)) {
        searchFrom(root);
      }
    }
    graph.run.passed(places - outdated);
    return places - outdated;
  }

  /** The node that stands for the component of one that the last search reached. */
  int leaderOf(int node) {
    return leader[node];
  }

  /** Whether the known edges may lead from a root of the last search to another component. */
  boolean mayLeadOut(int root, int node) {
    return isVisited(node) && component[node] < component[root];
  }

  /** Whether a root of the last search and a node lie on one cycle. */
  boolean shareCycle(int root, int node) {
    return isVisited(node) && component[node] == component[root] && cyclic.get(root);
  }

  /** Whether all edges are known that a root of the last search leads to. */
  boolean isComplete(int root) {
    return complete.get(root);
  }

  private boolean isVisited(int node) {
    return place[node] > outdated || complete.get(node);
  }

  private void searchFrom(int root) {
    int depth = 0;
    trail[0] = visit(root);
    while (depth >= 0) {
      int node = trail[depth];
      int edge = nextEdge[node];
      graph.run.spend(1);
      if (edge == 0) {
        depth--;
        if (lowest[node] == place[node]) {
          popComponent(node);
        } else {
          lowest[trail[depth]] = Math.min(lowest[trail[depth]], lowest[node]);
        }
        continue;
      }
      nextEdge[node] = edges.previous(edge);
      int target = edges.target(edge);
      if (!isVisited(target)) {
        trail[++depth] = visit(target);
      } else if (component[target] == 0) {
        lowest[node] = Math.min(lowest[node], place[target]);
      }
    }
  }

  private int visit(int node) {
    place[node] = ++places;
    lowest[node] = places;
    component[node] = 0;
    nextEdge[node] = edges.lastEdgeOf(node);
    stack[stacked++] = node;
    return node;
  }

  private void popComponent(int root) {
    int end = stacked;
    components++;
    do {
      component[stack[--stacked]] = components;
      leader[stack[stacked]] = root;
    } while (stack[stacked] != root);
    boolean isComplete = true;
    boolean isCyclic = false;
    for (int at = stacked; at < end; at++) {
      isComplete &= edges.isExpanded(stack[at]);
      for (int edge = edges.lastEdgeOf(stack[at]); edge != 0; edge = edges.previous(edge)) {
        boolean isInside = component[edges.target(edge)] == components;
        isCyclic |= isInside;
        isComplete &= isInside || complete.get(edges.target(edge));
        graph.run.spend(1);
      }
    }
    for (int at = stacked; at < end; at++) {
      if (isComplete) {
        complete.set(stack[at]);
      }
      if (isCyclic) {
        cyclic.set(stack[at]);
      }
    }
  }
}
