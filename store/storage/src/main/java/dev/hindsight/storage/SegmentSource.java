package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The quads that a segment inserts under some predicates, less those that are no longer held. */
final class SegmentSource implements QuadSource {
  private static final int KEYS_AT_A_TIME = 256;
  private static final int SEARCH_STEPS = 5;

  private final SegmentBody body;
  private final BitSet cleared;
  private final @Nullable SegmentBytes deleted;
  private final Runnable release;
  private final int[] predicates;

  /** Null if about all of the segment's terms are. */
  private final @Nullable UsedTerms used;

  /**
   * It reads the wanted rows once, unless those are about all.
   *
   * @param cleared the numbers of the graphs that are left out
   * @param deleted the {@link DeletedRows}, if there are any
   * @param memory gives zeroed memory that outlasts this source
   */
  SegmentSource(
      SegmentBody body,
      Predicate<Term> wanted,
      BitSet cleared,
      @Nullable SegmentBytes deleted,
      SegmentAllocator memory,
      Runnable release) {
    this.body = body;
    this.cleared = cleared;
    this.deleted = deleted;
    this.release = release;
    Slice term = new Slice();
    predicates =
        Arrays.stream(body.forward().parts)
            .mapToInt(Adjacency.Part::predicate)
            .filter(
                predicate -> {
                  body.dictionary().read(predicate, term);
                  return wanted.test(term.toTerm());
                })
            .toArray();
    used =
        predicates.length == body.forward().parts.length && cleared.isEmpty()
            ? null
            : findUsed(memory);
  }

  private UsedTerms findUsed(SegmentAllocator memory) {
    int terms = predicates.length == 0 ? 0 : body.dictionary().size();
    MemorySegment bits = memory.allocate(ValueLayout.JAVA_LONG, terms / Long.SIZE + 1L);
    int[] graphs = body.graphs().ordinals;
    UsedTerms.mark(bits, graphs, predicates.length == 0 ? 0 : graphs.length);
    UsedTerms.mark(bits, predicates, predicates.length);
    int[][] columns = new int[3][KEYS_AT_A_TIME];
    for (int predicate : predicates) {
      RowReader rows = new PartReader(predicate, false, 0, Integer.MAX_VALUE);
      for (int count; (count = rows.next(columns[0], columns[1], columns[2])) > 0; ) {
        UsedTerms.mark(bits, columns[0], count);
        UsedTerms.mark(bits, columns[1], count);
      }
    }
    return new UsedTerms(bits, memory);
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
    IntUnaryOperator ordinals = used == null ? IntUnaryOperator.identity() : used.walker();
    return (number, into) -> reader.read(ordinals.applyAsInt(number), into);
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
        new PartReader(ordinalOf(predicate), backward, boundOf(fromKey), boundOf(endKey));
    UsedTerms numbering = used;
    return numbering == null
        ? rows
        : (keys, values, graphNumbers) -> {
          int count = rows.next(keys, values, graphNumbers);
          for (int i = 0; i < count; i++) {
            keys[i] = numbering.numberOf(keys[i]);
            values[i] = numbering.numberOf(values[i]);
          }
          return count;
        };
  }

  @Override
  public void close() {
    release.run();
  }

  /** It gives the segment's own ordinals. */
  private final class PartReader implements RowReader {
    private final boolean backward;
    private final Adjacency index;
    private final Adjacency.Part part;
    private final int[] someKeys = new int[KEYS_AT_A_TIME];
    private final int[] ends = new int[KEYS_AT_A_TIME];
    private final byte[] scratch = Column.newScratch();
    private final int endKey;
    private final int endRow;
    private int row;
    private int nextKey;
    private int keyAt;
    private int keyCount;

    PartReader(int predicate, boolean backward, int low, int end) {
      this.backward = backward;
      index = backward ? body.backward() : body.forward();
      part = index.parts[index.findPart(predicate)];
      nextKey = indexFrom(low);
      endKey = indexFrom(end);
      row = nextKey == endKey ? 0 : index.start(part, nextKey);
      endRow = nextKey == endKey ? 0 : index.start(part, endKey);
    }

    private int indexFrom(int key) {
      if (key <= part.lowest() || key > part.highest()) {
        return key <= part.lowest() ? part.firstKey() : part.endKey();
      }
      return index.keys.lowerBound(
          (int) (index.directoryWord(part, key, 0) >>> Integer.SIZE),
          index.endOfWord(part, key),
          key);
    }

    @Override
    public int next(int[] keys, int[] values, int[] graphNumbers) {
      int kept = 0;
      while (kept == 0 && row < endRow) {
        long first = body.placeOf(backward, row);
        int count = read(keys, values, graphNumbers);
        if (deleted == null && !index.tagged && !cleared.get(0)) {
          return count;
        }
        long word = 0;
        for (int i = 0; i < count; i++) {
          long place = first + i;
          if (deleted != null && (i == 0 || place % Long.SIZE == 0)) {
            word = deleted.getLong(place / Long.SIZE * Long.BYTES);
          }
          int tag = graphNumbers[i];
          keys[kept] = keys[i];
          values[kept] = values[i];
          graphNumbers[kept] = tag >>> 1;
          kept += ((tag | (word >>> place)) & 1) != 0 || cleared.get(tag >>> 1) ? 0 : 1;
        }
      }
      return kept;
    }

    private int read(int[] keys, int[] values, int[] tags) {
      if (keyAt == keyCount) {
        keyAt = 0;
        keyCount = Math.min(KEYS_AT_A_TIME, endKey - nextKey);
        index.keys.scan(nextKey, someKeys, keyCount, scratch);
        if (part.hasOneRowPerKey()) {
          index.readStarts(part, nextKey + 1, ends, keyCount);
        } else {
          index.starts.scan(nextKey + 1, ends, keyCount, scratch);
        }
        nextKey += keyCount;
      }
      int count = Math.min(keys.length, ends[keyCount - 1] - row);
      index.values.scan(row, values, count, scratch);
      if (index.tagged) {
        index.tags.scan(row, tags, count, scratch);
      } else {
        Arrays.fill(tags, 0, count, 0);
      }
      spreadKeys(keys, count);
      row += count;
      return count;
    }

    /**
     * Writes each key at its first row, and then carries it on, so that no row waits for a load.
     */
    private void spreadKeys(int[] keys, int count) {
      Arrays.fill(keys, 0, count, 0);
      int key = keyAt;
      keys[0] = someKeys[key];
      for (int next; (next = ends[key] - row) < count; ) {
        keys[next] = someKeys[++key];
      }
      keyAt = ends[key] - row == count ? key + 1 : key;
      for (int i = 0, last = 0; i < count; i++) {
        last = Math.max(last, keys[i]);
        keys[i] = last;
      }
    }
  }
}
