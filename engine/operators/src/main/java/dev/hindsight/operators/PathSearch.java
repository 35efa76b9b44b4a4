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
  /** Hears of each row that is decided. */
  interface Listener {
    void decided(int row, boolean isConnected);
  }

  /** Most paths of many rows are so short that they run out before this much work for each. */
  private static final int FIRST_LOOK_PER_ROW = 16;

  /** A look passes over the edges of each node that it visits, which costs about so much work. */
  private static final int LOOK_COST = 4;

  private static final int FEW_ROWS = 16;

  /** A walk that keeps no edges, and is never looked at, takes so many times less time for each. */
  private static final int SINGLE_WALK_SPEED = 16;

  private static final int GROWTH = 4;

  private final PathGraph graph;
  private final KnownPaths known;
  private final Batch rows;
  private final Sink sink;
  private final Listener listener;
  private final @Nullable FirstMatches exists;
  private final int[] starts;
  private final int[] ends;
  private final boolean[] decided;
  private boolean wanted = true;

  PathSearch(PathGraph graph, KnownPaths known, Batch rows, Sink sink, Listener listener) {
    this.listener = listener;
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
    long plainWork = graph.plainWork(rows.size());
    // Beside the work of a large batch, a few more rounds cost little.
    if (graph.edges() == 0 && graph.isLarge(rows)) {
      search(1, plainWork / 4);
    }
    KnownPaths.SharedEnd shared = known.sharedBy(starts, ends);
    if (shared != null) {
      decideBy(shared, graph.isLarge(rows) ? plainWork : 0);
    }
    if (rows.size() > 1) {
      search(rows.size(), plainWork);
    }
    // One walk from an end that all rows share decides them all, unless their own end sooner.
    for (long work = plainWork; shared != null && wanted && open(1).length > 0; work *= GROWTH) {
      decideBy(shared, SINGLE_WALK_SPEED * work);
      search(rows.size(), work);
    }
    search(1, Long.MAX_VALUE);
    search(FEW_ROWS, Long.MAX_VALUE);
    search(rows.size(), Long.MAX_VALUE);
    return wanted;
  }

  /** The first so many rows that are neither decided nor settled by another row's match. */
  private int[] open(int most) {
    int[] open = new int[Math.min(most, decided.length)];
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

  /** Decides the first so many open rows, unless that takes more than so many nodes and edges. */
  private void search(int mostRows, long mostWork) {
    int[] open = open(mostRows);
    if (!wanted || open.length == 0) {
      return;
    }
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
        // New frontiers pass again over all that these have.
        long followed = ahead.followed() + (behind == null ? 0 : behind.followed());
        nextLook = work + Math.max(LOOK_COST * known.visits(), followed);
        if (open.length < before) {
          ahead = frontier(graph.forward, starts, open);
          behind = null;
        }
      }
    }
    decide(open, true);
  }

  /** Takes the shared walk on to so much work, and closes the rows that it decides. */
  private void decideBy(KnownPaths.SharedEnd shared, long work) {
    SingleWalk walk = shared.walk();
    walk.explore(rows.columns().length, work);
    int[] open = open(rows.size());
    Verdict[] verdicts = new Verdict[open.length];
    Arrays.setAll(
        verdicts,
        at ->
            walk.hasReached(graph.termOf(shared.others()[open[at]]))
                ? Verdict.CONNECTED
                : Verdict.UNDECIDED);
    if (work > 0) {
      graph.run.took(Shortcut.SHARED_PATH_END);
    }
    close(open, verdicts, walk.isExhausted());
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
    return close(open, verdicts, exhausted);
  }

  private int[] close(int[] open, Verdict[] verdicts, boolean exhausted) {
    int[] connected = new int[open.length];
    int count = 0;
    for (int at = 0; at < open.length; at++) {
      decided[open[at]] = exhausted || verdicts[at] != Verdict.UNDECIDED;
      if (decided[open[at]]) {
        listener.decided(open[at], verdicts[at] == Verdict.CONNECTED);
      }
      connected[count] = open[at];
      count += verdicts[at] == Verdict.CONNECTED ? 1 : 0;
    }
    wanted = wanted && rows.keep(connected, count).pushTo(sink);
    return IntStream.of(open).filter(this::isOpen).toArray();
  }
}
