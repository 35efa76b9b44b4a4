package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses what to merge. A segment is rewritten only once the newer ones, and its own cleared rows,
 * come to an eighth of its size. So sizes fall geometrically, and small changes leave big segments
 * alone.
 */
final class MergePolicy {
  /** A smaller segment counts as this big, because each one costs every reader something. */
  private static final long FLOOR_ROWS = 1024;

  /** Rows are read far more often than written, and each large layer costs a probe cache misses. */
  static final int RATIO = 8;

  /** For the one merge that follows a run of loads, which leaves readers a single large layer. */
  static final int SETTLING_RATIO = 128;

  private MergePolicy() {}

  /** Where a merge that runs to the end of the list should start, or the list's size for none. */
  static int start(List<Segment> segments, int ratio) {
    int start = segments.size();
    long newerRows = 0;
    Set<Term> cleared = new HashSet<>();
    Slice scratch = new Slice();
    for (int i = segments.size() - 1; i >= 0; i--) {
      Segment segment = segments.get(i);
      long hidden = 0;
      for (Term graph : cleared) {
        hidden +=
            segment.rowsIn(
                segment.find(graph.hash(), graph.bytes(), 0, graph.bytes().length, scratch));
      }
      if (newerRows > 0 && ratio * (newerRows + hidden) >= segment.rowCount) {
        start = i;
      }
      newerRows += Math.max(FLOOR_ROWS, segment.rowCount);
      for (int number = 0; segment.hasClears() && number < segment.graphs.size(); number++) {
        if (segment.graphs.get(number).cleared()) {
          segment.read(segment.graphOrdinals[number], scratch);
          cleared.add(scratch.toTerm());
        }
      }
    }
    return start;
  }
}
