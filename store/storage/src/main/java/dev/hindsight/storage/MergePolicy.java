package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses what to merge. A segment is rewritten only once the newer ones, and its own cleared rows,
 * come to an eighth of its size. So sizes fall geometrically, and small changes leave big segments
 * alone.
 *
 * <p>In a long run of loads that would rewrite each row a dozen times. So while loads come, a new
 * segment rests for a time that goes with its size, unless the newer ones come to five times that.
 * Small writes that fill a delta every few seconds get a {@linkplain #ratioFor lower ratio}.
 */
final class MergePolicy {
  /** A smaller segment counts as this big, because each one costs every reader something. */
  private static final long FLOOR_ROWS = 1024;

  /** Rows are read far more often than written, and each large layer costs a probe cache misses. */
  static final int RATIO = 8;

  /** A lower one saves little more, and leaves readers another layer. */
  private static final int LEAST_RATIO = 2;

  /** For the one merge that follows a run of loads, which leaves readers a single large layer. */
  static final int SETTLING_RATIO = 128;

  private static final long LEAST_RESTING_ROWS = 1 << 16;
  private static final int NEWER_PER_RESTING_ROW = 5;

  /** About forty times what merging a row takes. */
  private static final long REST_NANOS_PER_ROW = 10_000;

  /** Each state that is kept for a rollback would otherwise pin a rewritten shard of its own. */
  private static final long LEAST_REST_NANOS = TimeUnit.MINUTES.toNanos(2);

  private static final int SAMPLED_ROWS = 256;

  /**
   * What counts of a segment.
   *
   * @param hidden how many of its rows newer segments clear
   * @param ageNanos {@linkplain Growth#ageOf of its rest}, or the greatest long if it may not rest
   */
  record Candidate(long rows, long hidden, long ageNanos) {}

  private MergePolicy() {}

  /**
   * The ratio when small writes fill a delta in this time. A row is rewritten about as often as the
   * ratio says, so merges take much the same share of a core at any pace.
   */
  static int ratioFor(long fillingNanos) {
    return Math.clamp(TimeUnit.NANOSECONDS.toSeconds(fillingNanos), LEAST_RATIO, RATIO);
  }

  /** Where a merge that runs to the end of the list should start, or the list's size for none. */
  static int start(List<Candidate> segments, int ratio) {
    int start = segments.size();
    long newerRows = 0;
    long allRows = 0;
    for (int i = segments.size() - 1; i >= 0; i--) {
      Candidate segment = segments.get(i);
      boolean resting =
          segment.rows > LEAST_RESTING_ROWS
              && segment.ageNanos < Math.max(LEAST_REST_NANOS, segment.rows * REST_NANOS_PER_ROW);
      boolean due =
          resting
              ? newerRows >= NEWER_PER_RESTING_ROW * (segment.rows - segment.hidden)
              : ratio * (newerRows + segment.hidden) >= segment.rows;
      allRows += segment.rows;
      if (newerRows > 0 && due) {
        start = i;
        // They become one segment, however many have piled up behind a slow merge.
        newerRows = Math.max(FLOOR_ROWS, allRows);
      } else {
        newerRows += Math.max(FLOOR_ROWS, segment.rows);
      }
    }
    return start;
  }

  /**
   * @param loads null unless loads are coming
   */
  static List<Candidate> candidates(List<Segment> segments, @Nullable Growth loads, int ratio) {
    List<Candidate> candidates = new ArrayList<>();
    List<Segment> clearing = new ArrayList<>();
    boolean mayRest = true;
    long newerRows = 0;
    for (Segment segment : segments.reversed()) {
      // Readers check each row against a bulk delete, until that has been merged. With too few
      // newer rows for that, it needs an older segment.
      mayRest &= !segment.negated || ratio * newerRows >= segment.rowCount;
      newerRows += segment.rowCount;
      candidates.add(
          new Candidate(
              segment.rowCount,
              clearing.isEmpty() ? 0 : hiddenRows(segment, clearing),
              loads != null && mayRest && !segment.negated
                  ? loads.ageOf(segment.openedNanos, Time.nanos())
                  : Long.MAX_VALUE));
      if (segment.hasClears()) {
        clearing.add(segment);
      }
    }
    return candidates.reversed();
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
