package dev.hindsight.engine.fragment;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import dev.hindsight.engine.Footprint;
import dev.hindsight.engine.Run;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A replica's answer: the next rows of a fragment, and the work done since the last page.
 *
 * <pre>
 * cursor (0 after the last page), rows, probes, entries, rows passed,
 * (item + 1, rows in, rows out)* 0, whether a footprint follows (only on the last page),
 * for each row: its key's number, and for each output 0 (unbound), 1 and a term, or 2 + the
 * number of a term that came earlier in the page
 * </pre>
 */
public final class Page {
  static final int UNBOUND = 0;
  static final int NEW_TERM = 1;
  static final int FIRST_REFERENCE = 2;

  private final Decoder in;
  private final long cursor;
  private final int rows;
  private final long probes;
  private final long entries;
  private final long passed;

  public Page(byte[] reply) {
    in = new Decoder(reply);
    cursor = in.fixed();
    rows = in.count();
    probes = in.number();
    entries = in.number();
    passed = in.number();
  }

  public boolean isLast() {
    return cursor == 0;
  }

  public long cursor() {
    return cursor;
  }

  public int rows() {
    return rows;
  }

  public long probes() {
    return probes;
  }

  public long entries() {
    return entries;
  }

  public long passed() {
    return passed;
  }

  /**
   * Reads the rest of the page, once: its counters into the run, its terms into the run's, and its
   * rows into columns, from an index on.
   *
   * @param keys what to write in the first column, for each key of the request
   */
  public void read(
      Run run, int[] keys, int keyCount, int[][] columns, int from, @Nullable Footprint footprint) {
    for (int item; (item = in.below(run.rowsIn().length + 1)) != 0; ) {
      run.count(item - 1, in.number(), in.number());
    }
    if (in.bool()) {
      (footprint == null ? new Footprint() : footprint).read(in);
    }
    Terms terms = run.terms();
    Slice slice = new Slice();
    int[] seen = new int[Math.min(64, rows * (columns.length - 1))];
    int seenCount = 0;
    for (int row = from; row < from + rows; row++) {
      columns[0][row] = keys[in.below(keyCount)];
      for (int i = 1; i < columns.length; i++) {
        int cell = in.below(FIRST_REFERENCE + seenCount);
        if (cell == NEW_TERM) {
          in.termSlice(slice);
          if (seenCount == seen.length) {
            seen = Arrays.copyOf(seen, 4 * seenCount);
          }
          seen[seenCount] = terms.intern(slice.array(), slice.offset(), slice.length());
          columns[i][row] = seen[seenCount++];
        } else {
          columns[i][row] = cell == UNBOUND ? Terms.UNBOUND : seen[cell - FIRST_REFERENCE];
        }
      }
    }
    if (in.hasMore()) {
      throw Decoder.malformed("bytes follow a page's rows");
    }
  }
}
