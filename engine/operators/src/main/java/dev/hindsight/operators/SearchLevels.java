package dev.hindsight.operators;

import java.util.List;

/** A breadth-first search from one end of some paths, a whole level at a time. */
final class SearchLevels {
  /** The lists that lead away from that end. */
  final List<SearchedEdges.Lists> lists;

  /** The nodes that it has reached, nearest first. */
  final BookedInts reached;

  private final SearchedEdges edges;

  /** By node, one more than its distance; 0 if it has not been reached. */
  private final BookedInts depths;

  private int frontier;
  private int depth;
  private long followed;

  /** How many more edges its frontier is known to have than it has read. */
  private long leastEdges;

  SearchLevels(
      SearchedEdges edges, List<SearchedEdges.Lists> lists, int end, BookedInts.Booking memory) {
    this.edges = edges;
    this.lists = lists;
    reached = memory.list();
    depths = memory.list();
    reached.add(end);
    depths.set(end, 1);
  }

  /** The distance of its frontier. It has followed every edge of the nodes that are nearer. */
  int depth() {
    return depth;
  }

  /** Negative if it has not reached the node. */
  int distance(int node) {
    return depths.get(node) - 1;
  }

  /** How many of the nodes that it has reached are nearer than its frontier. */
  int expanded() {
    return frontier;
  }

  /** How many edges it has followed. */
  long followed() {
    return followed;
  }

  boolean hasExpanded(int node) {
    int distance = distance(node);
    return distance >= 0 && distance < depth;
  }

  boolean isExhausted() {
    return frontier == reached.size();
  }

  /** A guess at the edges that the next level needs to read. */
  long cost() {
    long unread = 0;
    for (int at = frontier; at < reached.size(); at++) {
      unread += lists.getLast().knows(reached.get(at)) ? 0 : 1;
    }
    return Math.max(leastEdges, unread * (1 + followed / Math.max(1, frontier)));
  }

  /** Goes one level further, unless that needs more than so many new edges. */
  boolean advance(long mostEdges) {
    long most = edges.size() + mostEdges;
    int end = reached.size();
    for (SearchedEdges.Lists each : lists) {
      if (!each.read(reached, frontier, end, most)) {
        leastEdges = 2 * mostEdges;
        return false;
      }
    }
    depth++;
    for (; frontier < end; frontier++) {
      long before = followed;
      for (SearchedEdges.Lists each : lists) {
        for (int edge = each.last(reached.get(frontier)); edge != 0; edge = each.previous(edge)) {
          followed++;
          if (depths.get(each.far(edge)) == 0) {
            depths.set(each.far(edge), depth + 1);
            reached.add(each.far(edge));
          }
        }
      }
      edges.run.spend(1 + followed - before);
    }
    leastEdges = 0;
    return true;
  }

  /** Whether its frontier has a node that another search has reached. */
  boolean meets(SearchLevels other) {
    for (int at = frontier; at < reached.size(); at++) {
      if (other.distance(reached.get(at)) >= 0) {
        return true;
      }
    }
    return false;
  }
}
