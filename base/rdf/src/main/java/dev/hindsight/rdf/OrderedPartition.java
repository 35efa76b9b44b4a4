package dev.hindsight.rdf;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The vertices of a graph in a row of cells, which colour refinement splits until the vertices of a
 * cell have alike neighbours. A cell is named by the place of its first vertex. No step depends on
 * how the vertices are numbered, so isomorphic graphs get the same cells and the same {@link
 * #trace}. As in Hopcroft's algorithm, a cell's largest part splits no others, so a long list takes
 * no more time than a flat structure of its size.
 */
final class OrderedPartition {
  /**
   * The edges of vertex {@code v} lie from {@code starts[v]} to {@code starts[v + 1]}. Each is
   * listed at both its ends.
   *
   * @param kinds from 0 to 3
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Edges(int[] starts, int[] targets, byte[] kinds) {}

  private static final long MIXER = 0x9E3779B97F4A7C15L;
  private static final int KIND_BITS = 15;

  private final Edges edges;
  private final int[] order;
  private final int[] places;
  private final int[] cells;

  /** By cell. */
  private final int[] ends;

  /** The cells, in the order in which they were split off. */
  private final int[] made;

  /** By vertex, what tells it from others of its cell in this step; or zero. */
  private final long[] weights;

  private final Deque<Integer> splitters = new ArrayDeque<>();
  private final BitSet queued = new BitSet();
  private int splits;
  private long trace;
  private long steps;

  /** Vertices of different colours begin in different cells. */
  OrderedPartition(Edges edges, long[] colours) {
    this.edges = edges;
    order = IntStream.range(0, colours.length).toArray();
    places = order.clone();
    cells = new int[order.length];
    ends = new int[order.length];
    made = new int[order.length];
    weights = colours.clone();
    ends[0] = order.length;
    enqueue(0);
    split(new ArrayList<>(Arrays.stream(order).boxed().toList()));
    refine();
  }

  /** A hash of the splits that the last {@link #single} made, or before that of all. */
  long trace() {
    return trace;
  }

  /** How much work it has done. */
  long steps() {
    return steps;
  }

  int vertexAt(int place) {
    return order[place];
  }

  int placeOf(int vertex) {
    return places[vertex];
  }

  /** The first cell from this one on that has several vertices, or -1. */
  int nextShared(int cell) {
    for (int at = cell; at < order.length; at++) {
      steps++;
      if (ends[at] > at + 1) {
        return at;
      }
    }
    return -1;
  }

  int[] membersOf(int cell) {
    steps += ends[cell] - cell;
    return Arrays.copyOfRange(order, cell, ends[cell]);
  }

  /** Gives a vertex a cell of its own, and splits all that this tells apart. */
  void single(int vertex) {
    trace = 0;
    weights[vertex] = 1;
    split(new ArrayList<>(List.of(vertex)));
    refine();
  }

  /** A mark for {@link #undoTo}. */
  int splits() {
    return splits;
  }

  void undoTo(int mark) {
    while (splits > mark) {
      int cell = made[--splits];
      int before = cells[order[cell - 1]];
      ends[before] = ends[cell];
      assign(cell, ends[cell], before);
    }
  }

  private void assign(int from, int to, int cell) {
    steps += to - from;
    for (int at = from; at < to; at++) {
      cells[order[at]] = cell;
    }
  }

  private void enqueue(int cell) {
    queued.set(cell);
    splitters.add(cell);
  }

  private void refine() {
    while (!splitters.isEmpty()) {
      int splitter = splitters.remove();
      queued.clear(splitter);
      List<Integer> touched = new ArrayList<>();
      for (int at = splitter; at < ends[splitter]; at++) {
        for (int edge = edges.starts[order[at]]; edge < edges.starts[order[at] + 1]; edge++) {
          int neighbour = edges.targets[edge];
          if (weights[neighbour] == 0) {
            touched.add(neighbour);
          }
          weights[neighbour] += 1L << (KIND_BITS * edges.kinds[edge]);
          steps++;
        }
      }
      split(touched);
    }
  }

  /** Splits the cells of some vertices by their weights, which it then clears. */
  private void split(List<Integer> touched) {
    touched.sort(
        Comparator.<Integer>comparingInt(vertex -> cells[vertex])
            .thenComparingLong(vertex -> weights[vertex]));
    for (int from = 0, to = 0; from < touched.size(); from = to) {
      int cell = cells[touched.get(from)];
      while (to < touched.size() && cells[touched.get(to)] == cell) {
        to++;
      }
      split(cell, touched.subList(from, to));
    }
    touched.forEach(vertex -> weights[vertex] = 0);
  }

  /** The others of the cell stay at its front. */
  private void split(int cell, List<Integer> sorted) {
    int end = ends[cell];
    int first = end - sorted.size();
    for (int at = first; at < end; at++) {
      swap(at, places[sorted.get(at - first)]);
    }
    int last = cell;
    for (int at = first; at < end; at++) {
      if (at == first || weights[order[at]] != weights[order[at - 1]]) {
        trace = Long.rotateLeft((trace + at) * MIXER + weights[order[at]], 29) * MIXER;
        if (at > cell) {
          ends[last] = at;
          last = at;
          made[splits++] = at;
        }
      }
      cells[order[at]] = last;
    }
    ends[last] = end;
    int spared = cell;
    for (int part = cell; part < end && !queued.get(cell); part = ends[part]) {
      spared = ends[part] - part > ends[spared] - spared ? part : spared;
    }
    for (int part = cell; part < end; part = ends[part]) {
      if (part != spared) {
        enqueue(part);
      }
    }
  }

  private void swap(int one, int other) {
    int vertex = order[one];
    order[one] = order[other];
    order[other] = vertex;
    places[order[one]] = one;
    places[vertex] = other;
  }
}
