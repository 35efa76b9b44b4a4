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

  private final PathGraph graph;
  private final MultiSourceSearch search;
  private @Nullable StrongComponents components;
  private long visits;

  KnownPaths(PathGraph graph) {
    this.graph = graph;
    search = new MultiSourceSearch(graph);
  }

  /** How many pairs and nodes the last verdicts took. */
  long visits() {
    return visits;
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
