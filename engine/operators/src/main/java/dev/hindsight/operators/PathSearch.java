package dev.hindsight.operators;

import dev.hindsight.operators.KnownPaths.Verdict;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes on the rows that have a path from their start to their end. It explores from the starts
 * and from the ends in turn, with equal effort, until each row's two sides have met or one has run
 * out. Rows leave as soon as they are known to be connected.
 */
final class PathSearch {
  /** Most paths of many rows are so short that they run out before this much work for each. */
  private static final int FIRST_LOOK_PER_ROW = 16;

  private static final int GROWTH = 32;

  private final PathGraph graph;
  private final KnownPaths known;
  private final Batch rows;
  private final Sink sink;
  private final @Nullable FirstMatches exists;
  private final int[] starts;
  private final int[] ends;
  private final boolean[] decided;
  private boolean wanted = true;

  PathSearch(PathGraph graph, KnownPaths known, Batch rows, Sink sink) {
    this.graph = graph;
    this.known = known;
    this.rows = rows;
    this.sink = sink;
    exists = graph.run.firstMatches(rows);
    starts = graph.nodesOf(rows, graph.plan.start());
    ends = graph.nodesOf(rows, graph.plan.end());
    decided = new boolean[rows.size()];
  }

  /**
   * Rows whose paths turn out long are taken a few at a time, since the reader may want only one.
   * What is explored for them serves the others too.
   */
  boolean complete() {
    if (rows.size() > 1) {
      search(open(rows.size()), graph.plainWork(rows.size()));
    }
    for (long most = 1; wanted; most *= GROWTH) {
      int[] some = open(most);
      if (some.length == 0) {
        break;
      }
      search(some, Long.MAX_VALUE);
    }
    return wanted;
  }

  /** The first so many rows that are neither decided nor settled by another row's match. */
  private int[] open(long most) {
    int[] open = new int[(int) Math.min(most, decided.length)];
    int count = 0;
    for (int row = 0; row < decided.length && count < open.length; row++) {
      open[count] = row;
      count += isOpen(row) ? 1 : 0;
    }
    return Arrays.copyOf(open, count);
  }

  private boolean isOpen(int row) {
    return !decided[row] && (exists == null || exists.isOpen(rows, row));
  }

  /** Decides some rows, unless that takes more than so many nodes and edges. */
  private void search(int[] some, long mostWork) {
    int[] open = some;
    // The optimizer chose the direction, so that gets a head start.
    long headStart = graph.plainWork(open.length);
    PathGraph.Frontier ahead = frontier(graph.forward, starts, open);
    PathGraph.Frontier behind = null;
    long lead = -headStart;
    long work = 0;
    // Looking at what is known may cost no more than the exploring since the last look.
    long nextLook = FIRST_LOOK_PER_ROW * (open.length - 1L);
    while (!ahead.isExhausted() && (behind == null || !behind.isExhausted())) {
      long spent;
      if (lead > 0 && graph.backward != null) {
        behind = behind == null ? frontier(graph.backward, ends, open) : behind;
        spent = behind.advance(Math.max(headStart, work));
        lead -= spent;
      } else {
        spent = ahead.advance(Math.max(headStart, work));
        lead += spent;
      }
      work += spent;
      if (work >= Math.min(nextLook, mostWork)) {
        int before = open.length;
        open = decide(open, false);
        if (!wanted || open.length == 0 || work >= mostWork) {
          return;
        }
        nextLook = work + known.visits();
        if (open.length < before) {
          ahead = frontier(graph.forward, starts, open);
          behind = null;
        }
      }
    }
    decide(open, true);
  }

  private static PathGraph.Frontier frontier(PathGraph.Side side, int[] nodes, int[] open) {
    return side.from(Batch.gather(nodes, open, open.length));
  }

  /**
   * Closes the rows that the known edges decide, and returns the others.
   *
   * @param exhausted whether one side of every row has run out
   */
  private int[] decide(int[] open, boolean exhausted) {
    Verdict[] verdicts =
        known.verdicts(
            Batch.gather(starts, open, open.length), Batch.gather(ends, open, open.length));
    int[] connected = new int[open.length];
    int count = 0;
    for (int at = 0; at < open.length; at++) {
      decided[open[at]] = exhausted || verdicts[at] != Verdict.UNDECIDED;
      connected[count] = open[at];
      count += verdicts[at] == Verdict.CONNECTED ? 1 : 0;
    }
    wanted = rows.keep(connected, count).pushTo(sink);
    return IntStream.of(open).filter(this::isOpen).toArray();
  }
}
