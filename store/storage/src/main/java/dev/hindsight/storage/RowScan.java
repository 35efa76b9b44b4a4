package dev.hindsight.storage;

import dev.hindsight.quads.QuadSource;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads a segment's rows of one predicate and a range of keys, by the segment's own ordinals. It
 * leaves out those that are deleted or cleared.
 */
final class RowScan implements QuadSource.RowReader {
  private static final int KEYS_AT_A_TIME = 1024;

  private final SegmentBody body;
  private final BitSet cleared;
  private final @Nullable SegmentBytes deleted;
  private final boolean backward;
  private final Adjacency index;
  private final Adjacency.Part part;
  private final int[] someKeys = new int[KEYS_AT_A_TIME];
  private final int[] ends = new int[KEYS_AT_A_TIME];
  private final byte[] scratch = Column.newScratch();
  private final int endKey;
  private final int endRow;
  private final int usualRows;
  private int row;
  private int nextKey;
  private int keyAt;
  private int keyCount;

  /** Null if there are no rows. */
  private final @Nullable Ahead ahead;

  /** It may block. */
  RowScan(
      SegmentBody body,
      BitSet cleared,
      @Nullable SegmentBytes deleted,
      int predicate,
      boolean backward,
      int low,
      int end) {
    this.body = body;
    this.cleared = cleared;
    this.deleted = deleted;
    this.backward = backward;
    index = backward ? body.backward() : body.forward();
    part = index.parts[index.findPart(predicate)];
    nextKey = indexFrom(low);
    endKey = indexFrom(end);
    row = nextKey == endKey ? 0 : index.start(part, nextKey);
    endRow = nextKey == endKey ? 0 : index.start(part, endKey);
    usualRows = Math.max(1, (endRow - row) / Math.max(1, endKey - nextKey));
    ahead = row == endRow ? null : new Ahead();
  }

  /** Fetches each stretch of the files that the rows are in. The columns' blocks lie together. */
  private final class Ahead {
    private final Prefetch keyTable = index.keys.prefetchTable(nextKey, endKey);
    private final Prefetch valueTable = index.values.prefetchTable(row, endRow);
    private final @Nullable Prefetch startTable =
        part.hasOneRowPerKey() ? null : index.starts.prefetchTable(nextKey, endKey + 1);
    private final @Nullable Prefetch tagTable =
        index.tagged ? index.tags.prefetchTable(row, endRow) : null;
    private final @Nullable Prefetch deletions =
        deleted == null
            ? null
            : new Prefetch(deleted, deletionOf(row), deletionOf(endRow) + Long.BYTES);
    private final Prefetch blocks = index.values.prefetchBlocks(row, endRow);

    private long deletionOf(int number) {
      return body.placeOf(backward, number) / Long.SIZE * Long.BYTES;
    }

    void moveOn() {
      keyTable.reach(index.keys.entryOf(nextKey));
      valueTable.reach(index.values.entryOf(row));
      blocks.reach(index.values.positionOf(row));
      if (startTable != null) {
        startTable.reach(index.starts.entryOf(nextKey));
        if (keyAt == keyCount) {
          int later = Math.min(endKey - 1, nextKey + 2 * Column.BLOCK - 1);
          blocks.alsoBlockOf(index.keys, later);
          blocks.alsoBlockOf(index.starts, later + 1);
        }
      }
      if (tagTable != null) {
        tagTable.reach(index.tags.entryOf(row));
      }
      if (deletions != null) {
        deletions.reach(deletionOf(row));
      }
    }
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
    while (kept == 0 && ahead != null && row < endRow) {
      ahead.moveOn();
      long first = body.placeOf(backward, row);
      int count = read(keys, values, graphNumbers);
      if (deleted == null && !index.tagged && !cleared.get(0)) {
        return count;
      }
      if (deleted == null && cleared.isEmpty() && takeGraphs(graphNumbers, count)) {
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

  /** Turns tags into the numbers of their graphs, unless one of them is a deletion. */
  private static boolean takeGraphs(int[] tags, int count) {
    int any = 0;
    for (int i = 0; i < count; i++) {
      any |= tags[i];
    }
    for (int i = (any & 1) == 0 && any != 0 ? 0 : count; i < count; i++) {
      tags[i] >>>= 1;
    }
    return (any & 1) == 0;
  }

  private int read(int[] keys, int[] values, int[] tags) {
    if (keyAt == keyCount) {
      keyAt = 0;
      // Keys are written after their rows, so those of long lists lie far ahead.
      int most = Math.clamp(KEYS_AT_A_TIME / usualRows, Column.BLOCK, KEYS_AT_A_TIME);
      keyCount = Math.min(most, endKey - nextKey);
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

  /** Writes each key at its first row, and then carries it on, so that no row waits for a load. */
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
