package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import java.util.ArrayList;
import java.util.List;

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

  private static final int SAMPLED_ROWS = 256;

  private MergePolicy() {}

  /** Where a merge that runs to the end of the list should start, or the list's size for none. */
  static int start(List<Segment> segments, int ratio) {
    int start = segments.size();
    long newerRows = 0;
    List<Segment> clearing = new ArrayList<>();
    for (int i = segments.size() - 1; i >= 0; i--) {
      Segment segment = segments.get(i);
      long hidden = clearing.isEmpty() ? 0 : hiddenRows(segment, clearing);
      if (newerRows > 0 && ratio * (newerRows + hidden) >= segment.rowCount) {
        start = i;
      }
      newerRows += Math.max(FLOOR_ROWS, segment.rowCount);
      if (segment.hasClears()) {
        clearing.add(segment);
      }
    }
    return start;
  }

  /**
   * About how many of a segment's rows some newer ones clear. Writes wait for the answer, so it
   * looks only at the graphs of a few evenly spaced rows.
   */
  private static long hiddenRows(Segment segment, List<Segment> clearing) {
    long spacing = Math.max(1, segment.rowCount / SAMPLED_ROWS);
    Slice name = new Slice();
    Slice scratch = new Slice();
    long hidden = 0;
    for (long row = spacing - 1; row < segment.rowCount; row += spacing) {
      segment.read(segment.graphOrdinals[segment.forward.tag((int) row) >>> 1], name);
      if (clearing.stream()
          .anyMatch(
              newer ->
                  newer.clears(
                      newer.find(
                          name.hash(), name.array(), name.offset(), name.length(), scratch)))) {
        hidden += spacing;
      }
    }
    return hidden;
  }
}
