package dev.hindsight.operators;

import static dev.hindsight.operators.RowGroups.END;

import dev.hindsight.core.Terms;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives rows all the nodes that their starts lead to. Rows with one start share a lane of a {@link
 * MultiSourceSearch}. If the walk {@linkplain Plan.Closure#merges merges}, rows that differ only in
 * their starts share one instead, and it starts from all of those.
 *
 * <p>Nodes come in growing instalments, so that a reader which needs only some can stop the walk.
 */
final class PathListing {
  private static final int GROWTH = 4;

  private final PathGraph graph;
  private final Plan.Closure plan;
  private final MultiSourceSearch search;

  // Where the last merged rows went, the other slots that they had, and the lanes' values of those.
  private @Nullable Object destination;
  private int[] otherSlots = {};
  private @Nullable TupleSet others;

  private boolean isFirst = true;
  private @Nullable SingleWalk single;

  PathListing(PathGraph graph) {
    this.graph = graph;
    plan = graph.plan;
    search = new MultiSourceSearch(graph);
  }

  boolean run(Batch input, Sink sink) {
    RowGroups merged = plan.merges() ? merged(input, sink) : null;
    if (merged == null) {
      startAfresh();
    }
    destination = null;
    boolean wanted = list(input, merged, sink);
    destination = wanted && plan.merges() ? sink.destination() : null;
    return wanted;
  }

  /**
   * The first walk of a run keeps no edges if it has one lane, since it is likely to be the last.
   */
  private boolean list(Batch input, @Nullable RowGroups merged, Sink sink) {
    boolean hasOneLane = (merged == null ? input.size() : merged.count()) == 1;
    if (isFirst && hasOneLane && plan.transitive() && plan.carried().length == 0) {
      single = new SingleWalk(graph, graph.forward);
    }
    isFirst = false;
    if (single != null && hasOneLane) {
      return single.run(input, sink);
    }
    int[] starts = graph.nodesOf(input, plan.start());
    return new Listing(input, starts, merged == null ? RowGroups.by(starts) : merged, sink)
        .complete();
  }

  private void startAfresh() {
    search.clear();
    single = null;
  }

  /**
   * While rows go to one destination, a lane keeps out of what it has given for earlier batches.
   */
  private RowGroups merged(Batch input, Sink sink) {
    int[] slots =
        IntStream.range(0, input.columns().length)
            .filter(slot -> slot != plan.start() && input.column(slot) != null)
            .toArray();
    TupleSet keys = others;
    if (keys == null
        || keys.size() > search.lanes()
        || destination == null
        || !Objects.equals(destination, sink.destination())
        || !Arrays.equals(slots, otherSlots)) {
      startAfresh();
      keys = new TupleSet(slots.length);
    }
    others = keys;
    otherSlots = slots;
    int before = keys.size();
    RowGroups groups = new RowGroups(keys, input.columns(slots), input.size());
    if (groups.count() - before < input.size()) {
      graph.run.took(Shortcut.MERGED_STARTS);
    }
    return groups;
  }

  /** The walks of one batch. */
  private final class Listing {
    private final Batch rows;
    private final int[] starts;
    private final RowGroups groups;
    private final @Nullable FirstMatches exists;
    private final int @Nullable [] wantedEnds;
    private final Pairs pairs;

    Listing(Batch rows, int[] starts, RowGroups groups, Sink sink) {
      this.rows = rows;
      this.starts = starts;
      this.groups = groups;
      exists = graph.run.firstMatches(rows);
      wantedEnds = rows.column(plan.end());
      pairs =
          new Pairs(
              graph.run, rows, 0, sink, (left, nodes, _) -> graph.bind(left, plan.end(), nodes));
    }

    boolean complete() {
      int givenEdges = -1;
      PathGraph.Frontier frontier = graph.forward.from(starts);
      for (long allowed = graph.plainWork(rows.size()); ; allowed *= GROWTH) {
        frontier.explore(allowed);
        for (int first = 0; first < groups.count(); first += search.lanes()) {
          if (!give(first, Math.min(search.lanes(), groups.count() - first), givenEdges)) {
            return false;
          }
        }
        if (!pairs.flush()) {
          return false;
        }
        if (exists != null && !frontier.isExhausted()) {
          int[] open = IntStream.range(0, starts.length).filter(this::isOpen).toArray();
          frontier = graph.forward.from(Batch.gather(starts, open, open.length));
        }
        if (frontier.isExhausted()) {
          return true;
        }
        givenEdges = graph.edges();
      }
    }

    /**
     * Walks for some neighbouring groups. It leaves out what the first {@code givenEdges} lead to,
     * unless that is negative.
     */
    private boolean give(int first, int count, int givenEdges) {
      if (groups.count() > search.lanes()) {
        search.clear();
        if (givenEdges >= 0) {
          start(first, count, givenEdges);
          search.finish();
        }
      }
      start(first, count, graph.edges());
      if (givenEdges >= 0) {
        search.resume();
      }
      long given = 0;
      for (int node = search.next(); node >= 0; node = search.next()) {
        for (long lanes = search.arrivals(); lanes != 0; lanes &= lanes - 1, given++) {
          if (!pair(first, Long.numberOfTrailingZeros(lanes), node)) {
            return false;
          }
        }
      }
      graph.run.passed(given);
      return true;
    }

    private void start(int first, int count, int edges) {
      long lanes = 0;
      for (int lane = 0; lane < count; lane++) {
        lanes |= hasOpenRow(first + lane) ? 1L << lane : 0;
      }
      search.open(lanes, graph.forward, edges);
      for (; lanes != 0; lanes &= lanes - 1) {
        int row = groups.first(first + Long.numberOfTrailingZeros(lanes));
        for (; row != END; row = plan.merges() ? groups.next(row) : END) {
          search.start(starts[row], Long.lowestOneBit(lanes));
        }
      }
    }

    /** Pairs a node with the rows of a lane. One row stands for all those that were merged. */
    private boolean pair(int first, int lane, int node) {
      int group = first + lane;
      if (!hasOpenRow(group)) {
        search.close(1L << lane);
        return true;
      }
      for (int row = groups.first(group), before = END; row != END; row = groups.next(row)) {
        if (before != END && !isOpen(row)) {
          groups.remove(group, before, row);
          continue;
        }
        if (mayEndAt(row, node) && !pairs.add(row, node)) {
          return false;
        }
        if (plan.merges()) {
          break;
        }
        before = row;
      }
      return true;
    }

    /** Drops rows from the front of a group until one is open. */
    private boolean hasOpenRow(int group) {
      while (groups.first(group) != END && !isOpen(groups.first(group))) {
        groups.remove(group, END, groups.first(group));
      }
      return groups.first(group) != END;
    }

    private boolean isOpen(int row) {
      return exists == null || exists.isOpen(rows, row);
    }

    private boolean mayEndAt(int row, int node) {
      return wantedEnds == null
          || wantedEnds[row] == Terms.UNBOUND
          || wantedEnds[row] == graph.termOf(node);
    }
  }
}
