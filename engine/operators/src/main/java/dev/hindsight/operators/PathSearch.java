package dev.hindsight.operators;

import java.util.Arrays;

/**
 * Finds which rows have a path from their start to their end. It explores from the starts and from
 * the ends in turn, with equal effort, until each row's two sides have met or one has run out.
 */
final class PathSearch {
  /** Most paths of many rows are so short that they run out before this much work for each. */
  private static final int FIRST_LOOK_PER_ROW = 16;

  private final PathGraph graph;
  private final Batch rows;
  private final int[] starts;
  private final int[] ends;
  private final boolean[] connected;

  /** The rows that are not yet decided, with equal starts side by side. */
  private int[] open;

  PathSearch(PathGraph graph, Plan.Closure plan, Batch rows) {
    this.graph = graph;
    this.rows = rows;
    starts = graph.nodesOf(rows, plan.start());
    ends = graph.nodesOf(rows, plan.end());
    connected = new boolean[rows.size()];
    long[] byStart = new long[rows.size()];
    Arrays.setAll(byStart, row -> (long) starts[row] << Integer.SIZE | row);
    Arrays.sort(byStart);
    open = new int[rows.size()];
    Arrays.setAll(open, at -> (int) byStart[at]);
  }

  /** The optimizer chose the direction, so that gets a head start of so many nodes and edges. */
  Batch connectedRows(long headStart) {
    PathGraph.Frontier ahead = frontier(graph.forward, starts);
    PathGraph.Frontier behind = null;
    long lead = -headStart;
    long work = 0;
    // Looking at what is known may cost no more than the exploring since the last look.
    long nextLook = FIRST_LOOK_PER_ROW * (open.length - 1L);
    while (!ahead.isExhausted() && (behind == null || !behind.isExhausted())) {
      long spent;
      if (lead > 0 && graph.backward != null) {
        behind = behind == null ? frontier(graph.backward, ends) : behind;
        spent = behind.advance(Math.max(headStart, work));
        lead -= spent;
      } else {
        spent = ahead.advance(Math.max(headStart, work));
        lead += spent;
      }
      work += spent;
      if (work >= nextLook) {
        int before = open.length;
        nextLook = work + decide();
        if (open.length < before) {
          ahead = frontier(graph.forward, starts);
          behind = null;
        }
      }
    }
    decide();
    return rows.where(row -> connected[row]);
  }

  private PathGraph.Frontier frontier(PathGraph.Side side, int[] nodes) {
    return side.from(Batch.gather(nodes, open, open.length));
  }

  /** Closes the rows that the known edges decide, and returns how many nodes that visited. */
  private long decide() {
    long visits = open.length;
    int left = 0;
    int walked = -1;
    boolean goesOn = false;
    for (int row : open) {
      if (starts[row] != walked) {
        walked = starts[row];
        int count = graph.walk(walked, graph.edges());
        visits += count;
        goesOn = !graph.forward.isExpanded(walked);
        for (int at = count - 1; at >= 0 && !goesOn; at--) {
          goesOn = !graph.forward.isExpanded(graph.reached(at));
        }
      }
      connected[row] = graph.wasReached(ends[row]);
      if (goesOn && !connected[row]) {
        open[left++] = row;
      }
    }
    open = Arrays.copyOf(open, left);
    return visits;
  }
}
