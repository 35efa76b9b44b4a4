package dev.hindsight.operators;

import dev.hindsight.functions.TermOrder;
import dev.hindsight.wire.Fiber;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * The steps that some paths may take, each once, in the order in which paths are numbered. A step
 * is an edge as it is walked: its number, negated if it is walked backwards.
 */
final class PathSteps {
  private static final int EFFORT_TO_RANK = 8;

  /** The ints that ranking holds for each term. */
  private static final int RANKING_COLUMNS = 4;

  private final SearchedEdges edges;
  private final BookedInts.Booking memory;
  private final int[] steps;

  /** By node, one more than the place of its first step, or 0. */
  private final BookedInts firsts;

  /** By place, that of the node's next step that leads nearer to an end, or -1. */
  private final int[] nearer;

  private final IntUnaryOperator remaining;

  /**
   * Sorts some steps by the terms of their tails, labels and heads, and drops repeats.
   *
   * @param remaining the least steps from a node to the end of a path
   */
  PathSteps(
      SearchedEdges edges,
      int labels,
      BookedInts unsorted,
      IntUnaryOperator remaining,
      BookedInts.Booking memory) {
    this.edges = edges;
    this.memory = memory;
    this.remaining = remaining;
    int[] order = memory.array(unsorted.size());
    Arrays.setAll(order, unsorted::get);
    // Stable sorts, from the last key to the first.
    sort(order, at -> order[at] < 0 ? 1 : 0, 2);
    sortByTerms(order, step -> edges.termOf(head(edges, step)));
    for (int place = labels - 1; place >= 0; place--) {
      int label = place;
      sortByTerms(order, step -> edges.label(Math.abs(step), label));
    }
    sortByTerms(order, step -> edges.termOf(tail(edges, step)));

    firsts = memory.list();
    int kept = 0;
    for (int step : order) {
      if (kept == 0 || !isSame(order[kept - 1], step, labels)) {
        if (firsts.get(tail(edges, step)) == 0) {
          firsts.set(tail(edges, step), kept + 1);
        }
        order[kept++] = step;
      }
      edges.run.spend(1);
    }
    steps = Arrays.copyOf(order, kept);
    nearer = memory.array(kept);
    for (int place = kept - 1; place >= 0; place--) {
      nearer[place] = within(next(place), remainingAfter(place) - 1);
      edges.run.spend(1);
    }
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

  /** The first of a node's steps, from some place on, that leaves at most so many to go; or -1. */
  int within(int from, int most) {
    int place = from;
    while (place >= 0 && remainingAfter(place) > most) {
      place = nearer[place];
    }
    return place;
  }

  private int remainingAfter(int place) {
    return remaining.applyAsInt(head(edges, steps[place]));
  }

  int size() {
    return steps.length;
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

  private void sortByTerms(int[] order, IntUnaryOperator termOfStep) {
    Run run = edges.run;
    try (BookedInts.Booking scratch = new BookedInts.Booking(run)) {
      TupleSet terms = TupleSet.roomy(1);
      int[] numbers = scratch.array(order.length);
      int[][] one = {new int[1]};
      for (int at = 0; at < order.length; at++) {
        one[0][0] = termOfStep.applyAsInt(order[at]);
        numbers[at] = terms.add(one, 0);
        run.spend(1);
      }
      if (terms.size() > 1) {
        scratch.reserve(terms.bytes(RANKING_COLUMNS));
        int[] ids = Arrays.copyOf(terms.column(0), terms.size());
        int[] ranks = Fiber.offload((long) EFFORT_TO_RANK * ids.length, () -> denseRanks(ids));
        sort(order, at -> ranks[numbers[at]], ranks.length);
      }
    }
  }

  /** Of distinct terms, from 0 with no gap. */
  private int[] denseRanks(int[] ids) {
    int[] ranks =
        TermOrder.ranksByBytes(
            edges.run.terms(),
            ids,
            bytes -> {
              edges.run.deadline().check();
              edges.run.checkRoomFor(bytes);
            });
    long[] ranked = new long[ids.length];
    Arrays.setAll(ranked, at -> (long) ranks[at] << Integer.SIZE | at);
    Arrays.sort(ranked);
    for (int rank = 0; rank < ranked.length; rank++) {
      ranks[(int) ranked[rank]] = rank;
    }
    return ranks;
  }

  /** A counting sort, by the rank that each place has. */
  private void sort(int[] order, IntUnaryOperator rankAt, int ranks) {
    try (BookedInts.Booking scratch = new BookedInts.Booking(edges.run)) {
      int[] starts = scratch.array(ranks + 1);
      for (int at = 0; at < order.length; at++) {
        starts[rankAt.applyAsInt(at) + 1]++;
      }
      for (int rank = 1; rank < ranks; rank++) {
        starts[rank] += starts[rank - 1];
      }
      int[] sorted = scratch.array(order.length);
      for (int at = 0; at < order.length; at++) {
        sorted[starts[rankAt.applyAsInt(at)]++] = order[at];
        edges.run.spend(1);
      }
      System.arraycopy(sorted, 0, order, 0, order.length);
    }
  }
}
