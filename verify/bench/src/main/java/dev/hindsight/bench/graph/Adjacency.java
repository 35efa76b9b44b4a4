package dev.hindsight.bench.graph;

import java.util.Arrays;
import java.util.List;

/**
 * One direction of a link in the base graph. The edges of place p are those from {@code start[p]}
 * to {@code start[p + 1]}, sorted by the other end, and no two join the same places.
 */
record Adjacency(int[] start, int[] other, int[] shift) {
  /** One edge of the base graph. Its object lies {@code shift} units after its subject. */
  record Edge(int subject, int object, int shift) {
    Edge reversed(int units) {
      return new Edge(object, subject, (units - shift) % units);
    }
  }

  static Adjacency of(List<Edge> edges, int subjects) {
    long[] order = new long[edges.size()];
    int[] start = new int[subjects + 1];
    for (int i = 0; i < order.length; i++) {
      Edge edge = edges.get(i);
      order[i] = (long) edge.subject << 42 | (long) edge.object << 22 | i;
      start[edge.subject + 1]++;
    }
    Arrays.sort(order);
    for (int place = 0; place < subjects; place++) {
      start[place + 1] += start[place];
    }
    var adjacency = new Adjacency(start, new int[order.length], new int[order.length]);
    for (int i = 0; i < order.length; i++) {
      Edge edge = edges.get((int) (order[i] & (1 << 22) - 1));
      adjacency.other[i] = edge.object;
      adjacency.shift[i] = edge.shift;
    }
    return adjacency;
  }

  int degree(int place) {
    return start[place + 1] - start[place];
  }
}
