package dev.hindsight.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The rows of a pattern in a segment, in index order: the graphs of a triple come together. */
final class SegmentRows extends Layer.Rows {
  /** Whether a pattern with neither end is read by object. */
  boolean scansBackward;

  private static final int[] NO_VALUES = {};

  private final Segment segment;
  private int[] unwanted = NO_VALUES;
  private Adjacency index;
  private boolean backward;
  private int wantedKey;
  private int wantedValue;
  private int soughtPredicate;
  private int soughtPart;
  private int nextPart;
  private int endPart;
  private int nextKey;
  private int endKey;
  private int key;
  private int row;
  private int endRow;

  SegmentRows(Segment segment) {
    this.segment = segment;
    this.index = segment.forward;
  }

  @Override
  boolean seek(int subject, int predicate, int object) {
    return (subject == 0 && (object != 0 || scansBackward))
        ? seek(true, predicate, object, 0)
        : seek(false, predicate, subject, object);
  }

  /** Seeks in one direction of the index. A value needs a key. */
  boolean seek(boolean backward, int predicate, int key, int value) {
    this.backward = backward;
    index = backward ? segment.backward : segment.forward;
    wantedKey = key;
    wantedValue = value;
    if (predicate != soughtPredicate) {
      // Both directions have the same predicates, and a join seeks one with key after key.
      soughtPredicate = predicate;
      soughtPart = predicate == 0 ? 0 : index.findPart(predicate);
    }
    nextPart = soughtPart;
    endPart = predicate == 0 ? index.parts.length : nextPart < 0 ? nextPart : nextPart + 1;
    nextKey = endKey;
    row = endRow;
    return hasRow();
  }

  @Override
  boolean advance() {
    if (!hasRow()) {
      return false;
    }
    pace();
    int value = index.values.get(row);
    int tag = index.tag(row++);
    subject = backward ? value : key;
    object = backward ? key : value;
    graph = segment.graphOrdinals[tag >>> 1];
    deleted = segment.isDeletion(tag);
    return true;
  }

  /** Copies rows into the columns that are not null, and returns the index after the last. */
  int fill(
      int @Nullable [] subjects,
      int @Nullable [] predicates,
      int @Nullable [] objects,
      int @Nullable [] graphs,
      int from,
      int to) {
    int[] keys = backward ? objects : subjects;
    int[] values = backward ? subjects : objects;
    int at = from;
    while (at < to && hasRow()) {
      int end = at + Math.min(to - at, endOfRun() - row);
      if (predicates != null) {
        Arrays.fill(predicates, at, end, predicate);
      }
      if (values != null) {
        index.values.read(row, values, at, end);
      }
      if (graphs != null) {
        for (int i = at; i < end; i++) {
          graphs[i] = segment.graphOrdinals[index.tag(row + i - at) >>> 1];
        }
      }
      fillKeys(keys, at, end);
      at = end;
    }
    return at;
  }

  /**
   * Like {@link #fill}, with each triple once however many graphs hold it. It reads no tag, which
   * spares each key a cache miss or two.
   */
  int fillTriples(
      int @Nullable [] subjects,
      int @Nullable [] predicates,
      int @Nullable [] objects,
      int from,
      int to) {
    int[] keys = backward ? objects : subjects;
    int[] values = backward ? subjects : objects;
    if (values == null) {
      unwanted = unwanted.length < to ? new int[2 * to] : unwanted;
      values = unwanted;
    }
    int at = from;
    while (at < to && hasRow()) {
      int read = Math.min(to - at, endRow - row);
      index.values.read(row, values, at, at + read);
      row += read;
      int end = at + 1;
      for (int i = end; i < at + read; i++) {
        values[end] = values[i];
        end += values[end] == values[end - 1] ? 0 : 1;
      }
      row = index.endOfValue(row, endRow, values[end - 1]);
      for (; at < end; at++) {
        if (keys != null) {
          keys[at] = key;
        }
        if (predicates != null) {
          predicates[at] = predicate;
        }
      }
    }
    return at;
  }

  /** Moves over rows of the current predicate. */
  private void fillKeys(int @Nullable [] keys, int from, int to) {
    int at = from;
    while (at < to) {
      if (row == endRow) {
        stepKey();
      }
      int end = at + Math.min(to - at, endRow - row);
      for (int i = at; keys != null && i < end; i++) {
        keys[i] = key;
      }
      row += end - at;
      at = end;
    }
  }

  /** The end of the current predicate's matching rows. */
  private int endOfRun() {
    return wantedKey == 0 ? index.parts[nextPart - 1].endRow() : endRow;
  }

  private void stepKey() {
    key = index.keys.get(nextKey++);
    endRow = index.start(index.parts[nextPart - 1], nextKey);
  }

  @Override
  long remaining() {
    if (!hasRow()) {
      return 0;
    }
    long count = (long) endOfRun() - row;
    for (int later = nextPart; later < endPart; later++) {
      Adjacency.Part part = index.parts[later];
      if (wantedKey == 0) {
        count += part.endRow() - part.firstRow();
      } else {
        int found = index.findKey(part, wantedKey);
        count += found < 0 ? 0 : index.start(part, found + 1) - index.start(part, found);
      }
    }
    return count;
  }

  /** It stays within the current predicate. */
  @Override
  void skip(long rows) {
    if (hasRow()) {
      row += (int) Math.min(rows, endOfRun() - 1 - row);
      if (row >= endRow) {
        nextKey = index.keyOfRow(nextKey, endKey, row);
        stepKey();
      }
    }
  }

  @Override
  long skipAll() {
    long count = 0;
    while (hasRow()) {
      count += endOfRun() - row;
      nextKey = endKey;
      row = endRow;
    }
    return count;
  }

  /** Passes over all rows of a pattern that has just been sought, and counts their triples. */
  long skipTriples() {
    if (!segment.repeatsTriples) {
      return skipAll();
    }
    long count = 0;
    while (hasRow()) {
      int part = nextPart - 1;
      int triples = wantedKey == 0 ? segment.tripleCounts.get(part) : 0;
      if (triples == 0) {
        for (int end = endOfRun(); row < end && hasRow(); triples++) {
          pace();
          row = index.endOfValue(row, endRow, index.values.get(row));
        }
        if (wantedKey == 0) {
          segment.tripleCounts.set(part, triples);
        }
      }
      count += triples;
      nextKey = endKey;
      row = endRow;
    }
    return count;
  }

  private boolean hasRow() {
    while (row == endRow) {
      if (nextKey < endKey) {
        stepKey();
      } else if (nextPart < endPart) {
        enter(index.parts[nextPart++]);
      } else {
        return false;
      }
    }
    return true;
  }

  private void enter(Adjacency.Part part) {
    pace();
    predicate = part.predicate();
    if (wantedKey == 0) {
      nextKey = part.firstKey();
      endKey = part.endKey();
      row = part.firstRow();
      endRow = row;
      return;
    }
    int found = index.findKey(part, wantedKey);
    if (found >= 0) {
      key = wantedKey;
      row = index.start(part, found);
      endRow = index.start(part, found + 1);
      if (wantedValue != 0) {
        row = index.values.lowerBound(row, endRow, wantedValue);
        endRow = index.endOfValue(row, endRow, wantedValue);
      }
    }
  }
}
