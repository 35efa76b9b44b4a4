package dev.hindsight.operators;

import dev.hindsight.functions.TermOrder;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * The steps that some paths may take, each once, in the order in which paths are numbered. A step
 * is an edge as it is walked: its number, negated if it is walked backwards.
 */
final class PathSteps {
  private final SearchedEdges edges;
  private final BookedInts.Booking memory;
  private final int[] steps;

  /** By node, one more than the place of its first step, or 0. */
  private final BookedInts firsts;

  /** Sorts some steps by the terms of their tails, labels and heads, and drops repeats. */
  PathSteps(SearchedEdges edges, int labels, BookedInts unsorted, BookedInts.Booking memory) {
    this.edges = edges;
    this.memory = memory;
    int count = unsorted.size();
    int[] order = memory.array(count);
    Arrays.setAll(order, unsorted::get);
    memory.reserve((long) (Long.BYTES + 2 * Integer.BYTES) * count);
    // Stable sorts, from the last key to the first.
    order = sorted(order, Arrays.stream(order).map(step -> step < 0 ? 1 : 0).toArray());
    order = byTerms(order, step -> edges.termOf(head(edges, step)));
    for (int place = labels - 1; place >= 0; place--) {
      int label = place;
      order = byTerms(order, step -> edges.label(Math.abs(step), label));
    }
    order = byTerms(order, step -> edges.termOf(tail(edges, step)));

    firsts = memory.list();
    int kept = 0;
    for (int step : order) {
      if (kept == 0 || !isSame(order[kept - 1], step, labels)) {
        if (firsts.get(tail(edges, step)) == 0) {
          firsts.set(tail(edges, step), kept + 1);
        }
        order[kept++] = step;
      }
    }
    steps = Arrays.copyOf(order, kept);
  }

  /** The node that a step leaves. */
  static int tail(SearchedEdges edges, int step) {
    return step > 0 ? edges.start(step) : edges.end(-step);
  }

  /** The node that it leads to. */
  static int head(SearchedEdges edges, int step) {
    return tail(edges, -step);
  }

  /** The place of a node's first step, or -1. */
  int first(int node) {
    return firsts.get(node) - 1;
  }

  /** The place of the same node's next step, or -1. */
  int next(int place) {
    return place + 1 < steps.length && tail(edges, steps[place + 1]) == tail(edges, steps[place])
        ? place + 1
        : -1;
  }

  int at(int place) {
    return steps[place];
  }

  /** The nodes that have a step, in order. */
  BookedInts tails() {
    BookedInts tails = memory.list();
    for (int place = 0; place < steps.length; place++) {
      if (first(tail(edges, steps[place])) == place) {
        tails.add(tail(edges, steps[place]));
      }
    }
    return tails;
  }

  private boolean isSame(int step, int other, int labels) {
    boolean same =
        (step < 0) == (other < 0)
            && tail(edges, step) == tail(edges, other)
            && head(edges, step) == head(edges, other);
    for (int place = 0; same && place < labels; place++) {
      same = edges.label(Math.abs(step), place) == edges.label(Math.abs(other), place);
    }
    return same;
  }

  private int[] byTerms(int[] order, IntUnaryOperator term) {
    Run run = edges.run;
    int[] ids = Arrays.stream(order).map(term).toArray();
    if (Arrays.stream(ids).allMatch(id -> id == ids[0])) {
      return order;
    }
    return sorted(
        order,
        TermOrder.ranksByBytes(
            run.terms(),
            ids,
            bytes -> {
              run.checkpoint();
              run.checkRoomFor(bytes);
            }));
  }

  private int[] sorted(int[] order, int[] ranks) {
    long[] ranked = new long[order.length];
    Arrays.setAll(ranked, at -> (long) ranks[at] << Integer.SIZE | at);
    Arrays.sort(ranked);
    edges.run.spend(order.length);
    return Arrays.stream(ranked).mapToInt(each -> order[(int) each]).toArray();
  }
}
