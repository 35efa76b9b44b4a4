package dev.hindsight.storage;

import dev.hindsight.quads.QuadSource;
import dev.hindsight.quads.TermScan;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The quads that a segment inserts under some predicates, less those that are no longer held. */
final class SegmentSource implements QuadSource {
  private static final int SEARCH_STEPS = 5;

  private final SegmentBody body;
  private final BitSet cleared;
  private final @Nullable SegmentBytes deleted;
  private final Runnable release;
  private final int[] predicates;

  /** Null if about all of the segment's terms are. */
  private final @Nullable UsedTerms used;

  /**
   * @param predicates the ordinals of those that are wanted
   * @param cleared the numbers of the graphs that are left out
   * @param deleted the {@link DeletedRows}, if there are any
   */
  SegmentSource(
      SegmentBody body,
      int[] predicates,
      @Nullable UsedTerms used,
      BitSet cleared,
      @Nullable SegmentBytes deleted,
      Runnable release) {
    this.body = body;
    this.predicates = predicates;
    this.used = used;
    this.cleared = cleared;
    this.deleted = deleted;
    this.release = release;
  }

  static SegmentSource whole(SegmentBody body, Runnable release) {
    return new SegmentSource(body, body.predicates(_ -> true), null, new BitSet(), null, release);
  }

  private int[] numbersOf(int[] ordinals) {
    return used == null ? ordinals : Arrays.stream(ordinals).map(used::numberOf).toArray();
  }

  private int ordinalOf(int number) {
    return used == null ? number : used.ordinalOf(number);
  }

  @Override
  public int termCount() {
    return used == null ? body.dictionary().size() : used.count();
  }

  @Override
  public TermReader terms() {
    Dictionary.Reader reader = body.dictionary().reader();
    return (number, into) -> reader.read(ordinalOf(number), into);
  }

  @Override
  public TermScan scan(int first, int end) {
    return body.dictionary().scan(ordinalOf(first), ordinalOf(end - 1), used);
  }

  @Override
  public int[] graphs() {
    return predicates.length == 0 ? new int[0] : numbersOf(body.graphs().ordinals);
  }

  @Override
  public long quadsIn(int graph) {
    return cleared.get(graph) ? 0 : body.graphs().rows[graph];
  }

  @Override
  public int[] predicates() {
    return numbersOf(predicates);
  }

  @Override
  public long quadsOf(int predicate) {
    Adjacency.Part part = body.forward().parts[body.forward().findPart(ordinalOf(predicate))];
    return (long) part.endRow() - part.firstRow();
  }

  @Override
  public int keyAt(int predicate, boolean backward, long row) {
    Adjacency index = backward ? body.backward() : body.forward();
    Adjacency.Part part = index.parts[index.findPart(ordinalOf(predicate))];
    int low = part.firstKey();
    int high = part.endKey();
    int wanted = part.firstRow() + (int) row;
    // Each step may be a round trip, so after a few it takes the lists to be of one length.
    for (int step = 0; step < SEARCH_STEPS && high - low > 1; step++) {
      int middle = (low + high) >>> 1;
      if (index.start(part, middle) <= wanted) {
        low = middle;
      } else {
        high = middle;
      }
    }
    long first = index.start(part, low);
    int key =
        index.keys.get(
            low + (int) ((high - low) * (wanted - first) / (index.start(part, high) - first)));
    return used == null ? key : Math.max(1, used.numberOf(key));
  }

  private int boundOf(int number) {
    return number > termCount() ? Integer.MAX_VALUE : ordinalOf(number);
  }

  @Override
  public RowReader rows(int predicate, boolean backward, int fromKey, int endKey) {
    RowReader rows =
        new RowScan(
            body,
            cleared,
            deleted,
            ordinalOf(predicate),
            backward,
            boundOf(fromKey),
            boundOf(endKey));
    UsedTerms numbering = used;
    return numbering == null
        ? rows
        : (keys, values, graphNumbers) -> {
          int count = rows.next(keys, values, graphNumbers);
          numbering.number(keys, count);
          numbering.number(values, count);
          return count;
        };
  }

  @Override
  public void close() {
    release.run();
  }
}
