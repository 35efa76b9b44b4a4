package dev.hindsight.text.index;

import java.util.List;
import java.util.function.IntSupplier;
import org.apache.lucene.util.IntsRef;

/** Distinct ids, among which are all objects that match. They may be read many times. */
public final class Candidates {
  /** What a reading gives after the last id. */
  public static final int END = 0;

  private final List<SegmentQuery> queries;
  private final List<IntsRef> listed;

  Candidates(List<SegmentQuery> queries, List<IntsRef> listed) {
    this.queries = queries;
    this.listed = listed;
  }

  /** There are no more than this. */
  public long most() {
    return queries.stream().mapToLong(SegmentQuery::mostMatches).sum()
        + listed.stream().mapToLong(ids -> ids.length).sum();
  }

  public IntSupplier read() {
    return new IntSupplier() {
      private IntSupplier part = () -> END;
      private int begun;

      @Override
      public int getAsInt() {
        int id = part.getAsInt();
        while (id == END && begun < queries.size() + listed.size()) {
          part =
              begun < queries.size()
                  ? queries.get(begun).ids()
                  : read(listed.get(begun - queries.size()));
          begun++;
          id = part.getAsInt();
        }
        part = id == END ? () -> END : part;
        return id;
      }
    };
  }

  private static IntSupplier read(IntsRef ids) {
    int[] at = {0};
    return () -> at[0] < ids.length ? ids.ints[at[0]++] : END;
  }
}
