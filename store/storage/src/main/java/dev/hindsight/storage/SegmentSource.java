package dev.hindsight.storage;

import java.util.Arrays;

/** A segment's inserted quads, which it takes over. */
record SegmentSource(Segment segment) implements QuadSource {
  private static final int KEYS_AT_A_TIME = 256;

  @Override
  public int termCount() {
    return segment.termCount();
  }

  @Override
  public TermReader terms() {
    return segment.dictionary.reader()::read;
  }

  @Override
  public int[] graphs() {
    return segment.graphOrdinals;
  }

  @Override
  public long quadsIn(int graph) {
    return segment.graphs.rows[graph];
  }

  @Override
  public int[] predicates() {
    return Arrays.stream(segment.forward.parts).mapToInt(Adjacency.Part::predicate).toArray();
  }

  @Override
  public long quadsOf(int predicate) {
    Adjacency.Part part = segment.forward.parts[segment.forward.findPart(predicate)];
    return (long) part.endRow() - part.firstRow();
  }

  @Override
  public RowReader rows(int predicate, boolean backward) {
    Adjacency index = backward ? segment.backward : segment.forward;
    return new PartReader(index, index.parts[index.findPart(predicate)]);
  }

  @Override
  public void close() {
    segment.release();
  }

  private static final class PartReader implements RowReader {
    private final Adjacency index;
    private final Adjacency.Part part;
    private final int[] someKeys = new int[KEYS_AT_A_TIME];
    private final int[] ends = new int[KEYS_AT_A_TIME];
    private int row;
    private int nextKey;
    private int keyAt;
    private int keyCount;

    PartReader(Adjacency index, Adjacency.Part part) {
      this.index = index;
      this.part = part;
      row = part.firstRow();
      nextKey = part.firstKey();
    }

    @Override
    public int next(int[] keys, int[] values, int[] graphNumbers) {
      if (row == part.endRow()) {
        return 0;
      }
      if (keyAt == keyCount) {
        keyAt = 0;
        keyCount = Math.min(KEYS_AT_A_TIME, part.endKey() - nextKey);
        index.keys.read(nextKey, someKeys, 0, keyCount);
        index.readStarts(part, nextKey + 1, ends, keyCount);
        nextKey += keyCount;
      }
      int count = Math.min(keys.length, ends[keyCount - 1] - row);
      index.values.read(row, values, 0, count);
      index.readTags(row, graphNumbers, count);
      for (int i = 0; i < count; i++) {
        keys[i] = someKeys[keyAt];
        graphNumbers[i] >>>= 1;
        keyAt += (ends[keyAt] - row - i - 2) >>> 31;
      }
      row += count;
      return count;
    }
  }
}
