package dev.hindsight.operators;

import static dev.hindsight.operators.MatchOperator.NO_SLOT;
import static dev.hindsight.operators.SampleMatches.LOST;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a path leads from the start of each scout of a {@link JoinSample}. The walks stop after
 * about a batch of ends in all, so a sample costs little however far the path goes.
 */
final class WalkSample {
  /** Walks that were stopped are taken to go on for so many times as long. */
  private static final int UNSEEN = 16;

  final int member;

  /** The scouts' starts; null if the path begins at a constant. */
  final int @Nullable [] starts;

  /** About how many ends each scout has. */
  final long[] degrees;

  private final boolean isWhole;

  /** The number of each scout's start. */
  private final int[] lanes;

  /** The ends that were found, by the numbers of their starts, and where those of each begin. */
  private final int[] ends;

  private final int[] firsts;

  WalkSample(Run run, ConjunctionMembers members, int member, int[][] columns, int scouts) {
    this.member = member;
    int startSlot = members.walkStart(member);
    int endSlot = members.walkEnd(member);
    starts = startSlot == NO_SLOT ? null : columns[startSlot];
    TupleSet different = new TupleSet(1).expect(scouts);
    lanes = new int[scouts];
    different.addAll(new int[][] {starts == null ? new int[scouts] : starts}, 0, scouts, lanes);

    int origin = columns.length;
    Batch all = new Batch(new int[origin + 1][], different.size()).numbered(origin);
    Batch asked =
        starts == null
            ? all
            : all.with(startSlot, different.column(0)).where(at -> different.column(0)[at] != LOST);
    List<Batch> found = new ArrayList<>(List.of(all.range(0, 0)));
    int[] rows = {0};
    Sink holding = more -> found.add(more) && (rows[0] += more.size()) < run.batchRows();
    isWhole =
        run.aside(() -> asked.pushTo(some -> members.operators[member].run(run, some, holding)));

    int[][] pairs = Buffer.concatenate(found).columns(new int[] {origin, endSlot});
    firsts = new int[different.size() + 1];
    ends = new int[rows[0]];
    sortByStart(pairs[0], pairs[1]);
    degrees = new long[scouts];
    for (int scout = 0; scout < scouts; scout++) {
      int seen = firsts[lanes[scout] + 1] - firsts[lanes[scout]];
      degrees[scout] = isWhole ? seen : UNSEEN * (seen + 1L);
    }
  }

  private void sortByStart(int[] origins, int[] values) {
    for (int at = 0; at < ends.length; at++) {
      firsts[origins[at]]++;
    }
    for (int lane = 1; lane < firsts.length; lane++) {
      firsts[lane] += firsts[lane - 1];
    }
    int[] next = firsts.clone();
    for (int at = 0; at < ends.length; at++) {
      ends[next[origins[at] - 1]++] = values[at];
    }
  }

  /** One end for each scout. Those that share a start take different ones. */
  int[] draw() {
    int[] drawn = new int[lanes.length];
    for (int scout = 0; scout < drawn.length; scout++) {
      int first = firsts[lanes[scout]];
      int count = firsts[lanes[scout] + 1] - first;
      drawn[scout] = count == 0 ? LOST : ends[first + (int) ((scout + 1) * 0.618_034 % 1 * count)];
    }
    return drawn;
  }

  /** For each scout, 1 if its path leads to its own end, or else 0. Null if that is not known. */
  long @Nullable [] reaching(int[] wanted) {
    if (!isWhole) {
      return null;
    }
    long[] reached = new long[lanes.length];
    for (int scout = 0; scout < reached.length; scout++) {
      for (int at = firsts[lanes[scout]]; at < firsts[lanes[scout] + 1]; at++) {
        reached[scout] |= ends[at] == wanted[scout] ? 1 : 0;
      }
    }
    return reached;
  }
}
