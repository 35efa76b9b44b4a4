package dev.hindsight.operators;

import static dev.hindsight.operators.RowGroups.END;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which pairs of nodes the known edges of a {@link PathGraph} connect. Many pairs are first
 * sorted out by their {@link StrongComponents}. The others are walked for, from whichever of their
 * ends has fewer different nodes.
 */
final class KnownPaths {
  enum Verdict {
    CONNECTED,
    APART,
    /** Edges that are not yet known may connect them. */
    UNDECIDED
  }

  /** A walk from the one end that some pairs share, and the node at each pair's other end. */
  record SharedEnd(SingleWalk walk, int[] others) {}

  private final PathGraph graph;
  private final MultiSourceSearch search;
  private @Nullable StrongComponents components;
  private long visits;

  // The one walk from a node that all pairs of a batch share. It is kept for later batches.
  private @Nullable SingleWalk shared;
  private int sharedNode;
  private boolean isSharedStart;

  KnownPaths(PathGraph graph) {
    this.graph = graph;
    search = new MultiSourceSearch(graph);
  }

  /** How many pairs and nodes the last verdicts took. */
  long visits() {
    return visits;
  }

  /**
   * A walk from the start that all pairs have, or else back from their one end, if there is any.
   */
  @Nullable SharedEnd sharedBy(int[] starts, int[] ends) {
    boolean isStart = isConstant(starts);
    int[] common = isStart ? starts : ends;
    PathGraph.Side side = isStart ? graph.forward : graph.backward;
    Plan.Closure plan = graph.plan;
    if (side == null
        || isStart == isConstant(ends)
        || !plan.transitive()
        || plan.carried().length > 0
        || !Split.isShareable(plan.step())
        || (shared != null && (sharedNode != common[0] || isSharedStart != isStart))) {
      return null;
    }
    if (shared == null) {
      shared = new SingleWalk(graph, side);
      shared.startAt(graph.termOf(common[0]));
      sharedNode = common[0];
      isSharedStart = isStart;
    }
    return new SharedEnd(shared, isStart ? ends : starts);
  }

  Verdict[] verdicts(int[] starts, int[] ends) {
    Verdict[] verdicts = new Verdict[starts.length];
    Arrays.fill(verdicts, Verdict.UNDECIDED);
    visits = starts.length;
    if (starts.length <= search.lanes()
        || !graph.plan.transitive()
        || isConstant(starts)
        || (graph.backward != null && isConstant(ends))) {
      walk(IntStream.range(0, starts.length).toArray(), starts, starts, ends, verdicts);
      return verdicts;
    }
    StrongComponents strong = components == null ? new StrongComponents(graph) : components;
    components = strong;
    graph.run.took(Shortcut.STRONG_COMPONENTS);
    visits += strong.search(starts);
    IntStream.Builder walked = IntStream.builder();
    int[] startComponents = new int[starts.length];
    for (int pair = 0; pair < starts.length; pair++) {
      int start = starts[pair];
      startComponents[pair] = strong.leaderOf(start);
      if (strong.shareCycle(start, ends[pair]) || (graph.plan.reflexive() && start == ends[pair])) {
        verdicts[pair] = Verdict.CONNECTED;
        continue;
      }
      verdicts[pair] = strong.isComplete(start) ? Verdict.APART : Verdict.UNDECIDED;
      if (strong.mayLeadOut(start, ends[pair])) {
        walked.add(pair);
      }
    }
    walk(walked.build().toArray(), startComponents, starts, ends, verdicts);
    return verdicts;
  }

  private static boolean isConstant(int[] nodes) {
    return IntStream.of(nodes).allMatch(node -> node == nodes[0]);
  }

  /** Walks for some pairs. Starts that have equal keys reach the same ends. */
  private void walk(int[] pairs, int[] startKeys, int[] starts, int[] ends, Verdict[] verdicts) {
    RowGroups byStart = RowGroups.by(Batch.gather(startKeys, pairs, pairs.length));
    if (byStart.count() > search.lanes() && graph.backward != null) {
      RowGroups byEnd = RowGroups.by(Batch.gather(ends, pairs, pairs.length));
      if (byEnd.count() < byStart.count()) {
        walk(graph.backward, byEnd, pairs, ends, starts, verdicts);
        return;
      }
    }
    walk(graph.forward, byStart, pairs, starts, ends, verdicts);
  }

  private void walk(
      PathGraph.Side side,
      RowGroups groups,
      int[] pairs,
      int[] near,
      int[] far,
      Verdict[] verdicts) {
    for (int first = 0; first < groups.count(); first += search.lanes()) {
      int count = Math.min(search.lanes(), groups.count() - first);
      search.clear();
      search.open(-1L, side, graph.edges());
      long unfinished = 0;
      for (int lane = 0; lane < count; lane++) {
        int node = near[pairs[groups.first(first + lane)]];
        search.start(node, 1L << lane);
        unfinished |= side.isExpanded(node) ? 0 : 1L << lane;
      }
      unfinished |= search.finish();
      visits += search.nodesReached();
      for (int lane = 0; lane < count; lane++) {
        for (int at = groups.first(first + lane); at != END; at = groups.next(at)) {
          if ((search.lanesAt(far[pairs[at]]) >>> lane & 1) != 0) {
            verdicts[pairs[at]] = Verdict.CONNECTED;
          } else if ((unfinished >>> lane & 1) == 0) {
            verdicts[pairs[at]] = Verdict.APART;
          }
        }
      }
    }
  }
}
