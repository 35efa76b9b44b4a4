package dev.hindsight.operators;

import static dev.hindsight.operators.RowGroups.END;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Counts the pairs of a start and an end that a path connects, and lists only one side of them. The
 * lanes of a {@link MultiSourceSearch} that reach a node together are counted together.
 */
final class PathCountOperator implements Operator {
  private final Plan.PathCount plan;
  private final Plan.Closure path;
  private final Operator step;

  PathCountOperator(Plan.PathCount plan) {
    this.plan = plan;
    path = plan.path();
    step = Operators.compile(path.step());
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    int width = input.columns().length;
    Counter counter =
        run.local(this, () -> new Counter(new PathGraph(run, path, step, null, false, width)));
    int[] starts = counter.explored(counter.graph.nodesOf(input, path.start()));
    run.took(Shortcut.COUNTED_PATH);
    return plan.bindsEnd()
        ? counter.byEnd(input, starts, sink)
        : counter.byStart(input, starts).pushTo(sink);
  }

  /** What one run keeps. */
  private final class Counter {
    final PathGraph graph;
    private final MultiSourceSearch search;
    private final StrongComponents components;

    /**
     * By node. If ends are bound, how many solutions end there, for the rows in hand. Otherwise one
     * more than how many nodes it leads to, once that is known.
     */
    private long[] counts = {};

    /** The nodes that the rows in hand have reached. */
    private int[] ends = {};

    Counter(PathGraph graph) {
      this.graph = graph;
      search = new MultiSourceSearch(graph);
      components = new StrongComponents(graph);
    }

    /** Finds all edges behind some starts. Many that lie on common cycles are replaced by one. */
    int[] explored(int[] starts) {
      graph.forward.from(starts).explore(Long.MAX_VALUE);
      if (counts.length < graph.nodes()) {
        int length = 2 * graph.nodes();
        graph.run.reserve((long) (Long.BYTES + Integer.BYTES) * (length - counts.length));
        counts = Arrays.copyOf(counts, length);
        ends = new int[plan.bindsEnd() ? length : 0];
      }
      if (starts.length > search.lanes()) {
        components.search(starts);
        Arrays.setAll(starts, row -> components.leaderOf(starts[row]));
      }
      return starts;
    }

    /** Multiplies each row's count by the number of its ends. */
    Batch byStart(Batch rows, int[] starts) {
      int[] lanes = new int[search.lanes()];
      int used = 0;
      for (int row = 0; row < starts.length; row++) {
        if (counts[starts[row]] == 0) {
          counts[starts[row]] = 1;
          lanes[used++] = starts[row];
        }
        if (used == lanes.length || (used > 0 && row == starts.length - 1)) {
          countEnds(lanes, used);
          used = 0;
        }
      }
      long[] factors = new long[starts.length];
      Arrays.setAll(factors, row -> counts[starts[row]] - 1);
      return RowCounts.multiplied(rows, plan.countSlot(), factors);
    }

    private void countEnds(int[] starts, int used) {
      start(starts, used);
      // A binary counter for each lane, with one word for each digit of them all.
      long[] digits = new long[Integer.SIZE];
      while (search.next() >= 0) {
        long carry = search.arrivals();
        for (int digit = 0; carry != 0; digit++) {
          digits[digit] ^= carry;
          carry &= ~digits[digit];
        }
      }
      graph.run.passed(search.nodesReached());
      for (int digit = 0; digit < digits.length; digit++) {
        for (long lanes = digits[digit]; lanes != 0; lanes &= lanes - 1) {
          counts[starts[Long.numberOfTrailingZeros(lanes)]] += 1L << digit;
        }
      }
    }

    /** Gives rows that differ only in their starts one row for each end, with the sum of counts. */
    boolean byEnd(Batch input, int[] starts, Sink sink) {
      long[] weights = RowCounts.of(input, plan.countSlot());
      Batch rows = input.without(path.start(), plan.countSlot(), plan.countSlot() + 1);
      int[] slots =
          IntStream.range(0, rows.columns().length)
              .filter(slot -> rows.column(slot) != null)
              .toArray();
      RowGroups groups =
          new RowGroups(new TupleSet(slots.length), rows.columns(slots), rows.size());
      long[][] sums = {new long[16]};
      Pairs pairs =
          new Pairs(
              graph.run,
              rows,
              0,
              sink,
              (left, nodes, _) ->
                  RowCounts.with(
                      graph.bind(left, path.end(), nodes), plan.countSlot(), sums[0], 0));
      int[] lanes = new int[search.lanes()];
      long[] laneWeights = new long[lanes.length];
      boolean wanted = true;
      for (int group = 0; wanted && group < groups.count(); group++) {
        int reached = 0;
        int used = 0;
        for (int row = groups.first(group); row != END; row = groups.next(row)) {
          int lane = 0;
          while (lane < used && lanes[lane] != starts[row]) {
            lane++;
          }
          laneWeights[lane] = RowCounts.plus(lane < used ? laneWeights[lane] : 0, weights[row]);
          lanes[lane] = starts[row];
          used = Math.max(used, lane + 1);
          if (used == lanes.length || groups.next(row) == END) {
            reached = addUp(lanes, laneWeights, used, reached);
            used = 0;
          }
        }
        for (int at = 0; at < reached; at++) {
          if (pairs.waiting() == sums[0].length) {
            sums[0] = Arrays.copyOf(sums[0], 4 * pairs.waiting());
          }
          sums[0][pairs.waiting()] = counts[ends[at]];
          counts[ends[at]] = 0;
          wanted = wanted && pairs.add(groups.first(group), ends[at]);
        }
      }
      return wanted && pairs.flush();
    }

    /**
     * Adds each lane's weight to the nodes that it reaches. Returns how many ends there are now.
     */
    private int addUp(int[] starts, long[] weights, int used, int before) {
      start(starts, used);
      long heavy = 0;
      for (int lane = 0; lane < used; lane++) {
        heavy |= weights[lane] > 1 ? 1L << lane : 0;
      }
      int reached = before;
      for (int node = search.next(); node >= 0; node = search.next()) {
        if (counts[node] == 0) {
          ends[reached++] = node;
        }
        long sum = RowCounts.plus(counts[node], Long.bitCount(search.arrivals() & ~heavy));
        for (long lanes = search.arrivals() & heavy; lanes != 0; lanes &= lanes - 1) {
          sum = RowCounts.plus(sum, weights[Long.numberOfTrailingZeros(lanes)]);
        }
        counts[node] = sum;
      }
      graph.run.passed(search.nodesReached());
      return reached;
    }

    private void start(int[] starts, int used) {
      search.clear();
      search.open(-1L, graph.forward, graph.edges());
      for (int lane = 0; lane < used; lane++) {
        search.start(starts[lane], 1L << lane);
      }
    }
  }
}
