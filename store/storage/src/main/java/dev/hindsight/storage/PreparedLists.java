package dev.hindsight.storage;

import static dev.hindsight.quads.ShardView.ANY;
import static dev.hindsight.quads.ShardView.Cursor.PREPARED;

import dev.hindsight.quads.ShardView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some lists of one predicate, looked up together: their rows in the bottom segment of a stack, and
 * the newer layers that may change them. An entry is a key, or a key and the one value that is
 * wanted of its list.
 */
final class PreparedLists implements ShardView.Stretch {
  static final int NO_ENTRY = -1;

  /** In place of the entry of a row with a term that the shard lacks, which has no matches. */
  private static final int NO_MATCHES = -2;

  private static final int FEW = 8;

  /** A look-up costs as much as unpacking well over so many values. */
  private static final int UNPACKED_PER_CHECK = 8;

  private static final int LEAST_CHECKS_TO_UNPACK = 24;

  private final Stack stack;
  private final Segment bottom;

  /** Whether some of the bottom segment's graphs may be cleared. */
  final boolean testsGraphs;

  // The last tag whose graph was tested.
  private int testedTag = -1;
  private boolean shown;

  KeyRanges ranges = new KeyRanges(FEW);

  /** By entry, as bits. */
  int[] changedLevels = new int[FEW];

  int predicate;
  boolean backward;
  Adjacency index;

  private long[] hashes = new long[FEW];
  private int count;

  // The rows that were prepared, and the entry of each.
  private int firstRow;
  private int endRow;
  private int[] entries = new int[FEW];

  // The list of the last constant that many values were checked against.
  private long constantList;
  private @Nullable DecodedList decoded;

  // The stretch.
  private int stretchStart;
  private int stretchEnd;
  private int mostEach;
  private int mostMatches;
  private int lookUps;
  private int entriesRead;

  PreparedLists(Stack stack, Segment bottom) {
    this.stack = stack;
    this.bottom = bottom;

    testsGraphs = stack.clearsAbove(0);
    index = bottom.forward;
  }

  /** See {@link ShardView.Cursor#prepare}. */
  void prepare(
      int[] pattern, int @Nullable [] subjects, int @Nullable [] objects, int from, int size) {
    int to = Math.min(size, from + PREPARED);
    if (to - from > entries.length) {
      ranges = new KeyRanges(to - from > PREPARED / 2 ? PREPARED : PREPARED / 2);
      changedLevels = new int[ranges.keys.length];
      hashes = new long[changedLevels.length];
      entries = new int[changedLevels.length];
    }
    boolean hasSubject = subjects != null || pattern[0] != ANY;
    boolean valued = hasSubject && (objects != null || pattern[2] != ANY);
    DecodedList constant =
        valued && (subjects == null) != (objects == null)
            ? decode(pattern[1], objects == null, pattern[objects == null ? 2 : 0], size - from)
            : null;
    aim(pattern[1], !hasSubject || (constant != null && objects == null));
    int[] keys = backward ? objects : subjects;
    int[] values = backward ? subjects : objects;
    int entry = NO_ENTRY;
    for (int row = from; row < to; row++) {
      int key = keys == null ? pattern[backward ? 2 : 0] : keys[row];
      int value = values == null ? pattern[backward ? 0 : 2] : values[row];
      boolean known = predicate > 0 && key > 0 && (!valued || value > 0);
      if (known && (entry == NO_ENTRY || !isEntry(entry, key, value))) {
        ranges.keys[++entry] = key;
        ranges.values[entry] = value;
      }
      entries[row - from] = known ? entry : (key | value) < 0 ? NO_MATCHES : NO_ENTRY;
    }
    firstRow = from;
    endRow = to;
    lookUp(entry + 1, constant);
  }

  /** A constant's list, if it is short enough to unpack for so many checks. */
  private @Nullable DecodedList decode(int wantedPredicate, boolean ofObject, int key, int checks) {
    long list = KeyMarks.name(wantedPredicate, ofObject, key);
    if (key <= 0
        || wantedPredicate <= 0
        || (list != constantList && checks < LEAST_CHECKS_TO_UNPACK)) {
      return null;
    }
    if (list != constantList) {
      constantList = list;
      lookUpOne(wantedPredicate, ofObject, key, 0);
      int rows = ranges.ends[0] - ranges.starts[0];
      decoded =
          rows > 0 && rows / UNPACKED_PER_CHECK <= checks
              ? new DecodedList(index.values, ranges.starts[0], ranges.ends[0])
              : null;
    }
    return decoded;
  }

  /** The entry of a pattern: one from a given entry on, or else a new one in place of all. */
  int entryOf(int subject, int wantedPredicate, int object, int from) {
    int key = backward ? object : subject;
    int value = backward ? subject : object;
    for (int entry = from; entry < count && wantedPredicate == predicate; entry++) {
      if (isEntry(entry, key, value)) {
        return entry;
      }
    }
    lookUpOne(
        wantedPredicate,
        subject == ANY,
        subject == ANY ? object : subject,
        subject == ANY ? ANY : object);
    return 0;
  }

  private boolean isEntry(int entry, int key, int value) {
    return ranges.keys[entry] == key && ranges.values[entry] == value;
  }

  private void aim(int wantedPredicate, boolean byObject) {
    predicate = wantedPredicate;
    backward = byObject;
    index = backward ? bottom.backward : bottom.forward;
  }

  private void lookUpOne(int wantedPredicate, boolean byObject, int key, int value) {
    aim(wantedPredicate, byObject);
    ranges.keys[0] = key;
    ranges.values[0] = value;
    endRow = firstRow;
    lookUp(1, null);
  }

  private void lookUp(int entryCount, @Nullable DecodedList constant) {
    count = entryCount;
    Arrays.fill(changedLevels, 0, count, 0);
    for (int entry = 0; entry < count && stack.layers.length > 1; entry++) {
      hashes[entry] = KeyMarks.hash(predicate, backward, ranges.keys[entry]);
    }

    for (int level = 1; level < stack.layers.length; level++) {
      stack.links[level].markLists(ranges.keys, hashes, count, changedLevels, level);
    }
    int part = index.findPart(predicate);
    if (constant != null) {
      constant.find(ranges, count);
    } else if (part >= 0) {
      ranges.find(index, index.parts[part], count, testsGraphs);
    } else {
      Arrays.fill(ranges.starts, 0, count, 0);
      Arrays.fill(ranges.ends, 0, count, 0);
    }

    if (count > 0 && ranges.values[0] != ANY) {
      unmarkOtherValues();
    }
  }

  /** A layer that has a triple has the lists of both its ends. */
  private void unmarkOtherValues() {
    for (int entry = 0; entry < count; entry++) {
      for (int rest = changedLevels[entry]; rest != 0; rest &= rest - 1) {
        int value = ranges.values[entry];
        LayerLink link = stack.links[Integer.numberOfTrailingZeros(rest)];
        changedLevels[entry] ^=
            link.mayHaveList(value, KeyMarks.hash(predicate, !backward, value)) ? 0 : rest & -rest;
      }
    }
  }

  /** See {@link ShardView.Cursor#stretch}. */
  @Nullable PreparedLists stretch(int from, boolean oneEach, int inAllAtMost) {
    int eachAtMost = oneEach ? 1 : Integer.MAX_VALUE;
    if (from < firstRow) {
      return null;
    }
    int row = from;
    int matches = 0;
    for (; row < endRow; row++) {
      int entry = entries[row - firstRow];
      if (entry == NO_MATCHES) {
        continue;
      }
      if (entry == NO_ENTRY || changedLevels[entry] != 0) {
        break;
      }
      int length = ranges.ends[entry] - ranges.starts[entry];
      int own = Math.min(eachAtMost, length);
      if (own > inAllAtMost - matches || (testsGraphs && own < length)) {
        break;
      }
      matches += own;
    }
    stretchStart = from;
    stretchEnd = row;
    mostEach = eachAtMost;
    mostMatches = matches;
    return row == from ? null : this;
  }

  @Override
  public int endRow() {
    return stretchEnd;
  }

  @Override
  public int mostMatches() {
    return mostMatches;
  }

  @Override
  public int read(int @Nullable [] values, int[] rows, int from) {
    // Repeats can be told only by their values, for which the column of rows has room meanwhile.
    int[] into = values == null ? rows : values;
    int at = from;
    int previous = NO_ENTRY;
    lookUps = 0;
    entriesRead = 0;
    for (int row = stretchStart, own = 0; row < stretchEnd; row++) {
      int entry = entries[row - firstRow];
      if (entry == NO_MATCHES) {
        continue;
      }
      if (entry != previous) {
        previous = entry;
        own = readList(entry, into, at);
        lookUps++;
        entriesRead += own;
      } else {
        for (int i = at; i < at + own; i++) {
          into[i] = into[i - own];
        }
      }
      for (int end = at + own; at < end; at++) {
        rows[at] = row;
      }
    }
    return at;
  }

  private int readList(int entry, int[] into, int at) {
    int length = Math.min(mostEach, ranges.ends[entry] - ranges.starts[entry]);
    if (length == 1) {
      into[at] = ranges.firstValues[entry];
    } else {
      index.values.read(ranges.starts[entry], into, at, at + length);
    }
    int end = testsGraphs ? dropHidden(ranges.starts[entry], into, at, at + length) : at + length;
    return (length > 1 && bottom.repeatsTriples ? dropRepeats(into, at, end, ANY) : end) - at;
  }

  /** Of the values of some rows from one on, keeps those that are shown, and returns their end. */
  int dropHidden(int row, int[] values, int from, int to) {
    int kept = from;
    for (int at = from; at < to; at++) {
      values[kept] = values[at];
      kept += shows(row + at - from) ? 1 : 0;
    }
    return kept;
  }

  /** Whether a row's graph may be read, and is not cleared. */
  boolean shows(int row) {
    int tag = index.tag(row);
    if (tag != testedTag) {
      testedTag = tag;
      shown = stack.shows(0, graphOf(row));
    }
    return shown;
  }

  int graphOf(int row) {
    return bottom.graphOrdinals[index.tag(row) >>> 1];
  }

  /** Keeps the ascending values that are above the one before them, and returns their end. */
  static int dropRepeats(int[] values, int from, int to, int before) {
    int kept = from;
    int last = before;
    for (int at = from; at < to; at++) {
      int value = values[at];
      values[kept] = value;
      kept += (last - value) >>> 31;
      last = value;
    }
    return kept;
  }

  @Override
  public int lookUps() {
    return lookUps;
  }

  @Override
  public int entriesRead() {
    return entriesRead;
  }
}
