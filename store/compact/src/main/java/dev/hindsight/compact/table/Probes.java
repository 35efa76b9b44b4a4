package dev.hindsight.compact.table;

import static java.util.Objects.requireNonNull;

import dev.hindsight.compact.memory.Memory;
import dev.hindsight.quads.ShardView;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Looks up some keys of one table together, a step of all at a time, so that their cache misses
 * overlap. A list that a reader sees as its chunk has it is read from there, and any other through
 * a {@link TableScan}. For one thread.
 */
public final class Probes implements ShardView.Stretch {
  private static final int ANY = TableScan.ANY;
  private static final int MOST = ShardView.Cursor.PREPARED;
  private static final int LEAST_WARMED = 3;

  /** In place of a count: the list needs a scan. */
  private static final int IRREGULAR = -1;

  private static final int NOT_SINGLES = -1;

  private static final int MOST_NEAR_GAP = 64;

  /** So many look-ups in one chunk bring most of it into the cache. */
  private static final int MANY_ROWS = 2048;

  private static final int LEAST_KEYS_PER_CHUNK = 8;

  /** Those entries that lie in one chunk. */
  private static final class Share {
    final int[] entries = new int[MOST];
    final int[] keys = new int[MOST];
    final long[] lists = new long[MOST];
    final int[] firsts = new int[MOST];
    final int[] counts = new int[MOST];
  }

  private final Visibility visibility;
  private final Supplier<TableScan> scans;
  private @Nullable Table table;
  private @Nullable Share share;

  // By entry, which is a key and perhaps the one value that is wanted. Equal neighbours share one.
  private int[] keys = {};
  private int[] values = {};
  private Chunk[] chunks = {};
  private long[] lists = {};
  private int[] counts = {};
  private int[] firstValues = {};
  private long[] addresses = {};

  /** Keeps the compiler from dropping the reads that only warm the cache. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  // The last value that was sought, which is mostly a constant.
  private @Nullable Chunk codedIn;
  private int codedValue;
  private int code;

  /** By row, its entry; or -1 for a row with a term that is unbound or unknown. */
  private int[] entries = {};

  private int entryCount;

  /** If every row has an entry, and no entry two matches: the matches of all entries. */
  private int singles = NOT_SINGLES;

  private int firstRow;
  private int endRow;

  // The stretch.
  private int stretchStart;
  private int stretchEnd;
  private int mostEach;
  private int mostMatches;
  private int lookUps;
  private int entriesRead;

  public Probes(Visibility visibility, Supplier<TableScan> scans) {
    this.visibility = visibility;
    this.scans = scans;
  }

  /** Forgets the rows that it has looked up. */
  public void clear() {
    firstRow = endRow = 0;
    singles = NOT_SINGLES;
  }

  /** Looks up rows from one on. Where there is no column, a constant stands in. */
  public void lookUp(
      Table in,
      int @Nullable [] keyColumn,
      int key,
      int @Nullable [] valueColumn,
      int value,
      int from,
      int size) {
    table = in;
    firstRow = from;
    endRow = Math.min(size, from + MOST);
    makeRoom(endRow - from);
    boolean valued = valueColumn != null || value != ANY;
    int count = 0;
    int[] ownKeys = keys;
    int[] ownValues = values;
    int[] ofRows = entries;
    int leastValue = valued ? 1 : 0;
    int unknown = 0;
    for (int row = from, end = endRow, lastKey = 0, lastValue = 0; row < end; row++) {
      int ownKey = keyColumn == null ? key : keyColumn[row];
      int ownValue = valueColumn == null ? value : valueColumn[row];
      if (ownKey <= 0 || ownValue < leastValue) {
        ofRows[row - from] = unknown = -1;
        continue;
      }
      // Whether a row repeats the one before is hard to predict, so it is written either way.
      int difference = (ownKey ^ lastKey) | (ownValue ^ lastValue);
      ownKeys[count] = lastKey = ownKey;
      ownValues[count] = lastValue = ownValue;
      count += -difference >>> 31;
      ofRows[row - from] = count - 1;
    }
    if (count == 0 || !lookUpTogether(in, count, valued, size >= MANY_ROWS)) {
      lookUpApart(in, count, valued);
    }
    int longest = 0;
    int sum = 0;
    int[] lengths = counts;
    for (int entry = 0; entry < count; entry++) {
      longest |= lengths[entry];
      sum += lengths[entry];
    }
    entryCount = count;
    singles = unknown == 0 && longest >>> 1 == 0 ? sum : NOT_SINGLES;
  }

  /** Keys that lie in a few chunks need few steps each, a chunk at a time. */
  private boolean lookUpTogether(Table in, int count, boolean valued, boolean isCached) {
    int[] ownKeys = keys;
    int least = Integer.MAX_VALUE;
    int most = 0;
    for (int entry = 0; entry < count; entry++) {
      least = Math.min(least, ownKeys[entry]);
      most = Math.max(most, ownKeys[entry]);
    }
    int first = in.indexOf(Pairs.of(least, 0));
    int last = in.reaches(first, most) ? first : in.indexOf(Pairs.of(most, Integer.MAX_VALUE));
    if (last > first && (last - first + 1) * LEAST_KEYS_PER_CHUNK > count) {
      return false;
    }
    for (int index = first; index <= last; index++) {
      if (!visibility.seesAll(in.chunks[index])) {
        return false;
      }
    }
    boolean isCold =
        (!isCached || last > first)
            && count >= LEAST_WARMED
            && most - least > MOST_NEAR_GAP * count;
    if (last == first) {
      Chunk chunk = in.chunks[first];
      touched += chunk.touch();
      Arrays.fill(chunks, 0, count, chunk);
      touched +=
          chunk.lookUp(ownKeys, count, lists, firstValues, counts, addresses, isCold ? count : 0);
    } else {
      for (int index = first; index <= last; index++) {
        lookUpShare(in, index, count, isCold);
      }
    }
    for (int entry = 0; valued && entry < count; entry++) {
      counts[entry] = holds(entry);
    }
    for (int index = first; index <= last; index++) {
      markIrregular(in, index, count, !valued && index < last);
    }
    return true;
  }

  /** Looks up the entries that lie in one of several chunks. */
  private void lookUpShare(Table in, int index, int count, boolean isCold) {
    Share own = share == null ? new Share() : share;
    share = own;
    long low = in.fences[index];
    long high = index + 1 < in.fences.length ? in.fences[index + 1] - 1 : Long.MAX_VALUE;
    int[] ownKeys = keys;
    int[] ownValues = values;
    int size = 0;
    for (int entry = 0; entry < count; entry++) {
      long pair = Pairs.of(ownKeys[entry], ownValues[entry]);
      own.entries[size] = entry;
      own.keys[size] = ownKeys[entry];
      size += (int) (~((pair - low) | (high - pair)) >>> 63);
    }
    Chunk chunk = in.chunks[index];
    touched +=
        chunk.lookUp(
            own.keys, size, own.lists, own.firsts, own.counts, addresses, isCold ? size : 0);
    for (int i = 0; i < size; i++) {
      int entry = own.entries[i];
      chunks[entry] = chunk;
      lists[entry] = own.lists[i];
      firstValues[entry] = own.firsts[i];
      counts[entry] = own.counts[i];
    }
  }

  /** Marks a chunk's entries that may have changed, and if asked those that go on in the next. */
  private void markIrregular(Table in, int index, int count, boolean mayContinue) {
    Chunk chunk = in.chunks[index];
    long[] marks = chunk.marks();
    for (int entry = 0; marks != null && entry < count; entry++) {
      if (Chunk.isMarked(marks, keys[entry]) && chunks[entry] == chunk) {
        counts[entry] = IRREGULAR;
      }
    }
    int continued = mayContinue ? Pairs.key(in.fences[index + 1]) : 0;
    for (int entry = mayContinue ? 0 : count; entry < count; entry++) {
      if (keys[entry] == continued && chunks[entry] == chunk) {
        counts[entry] = IRREGULAR;
      }
    }
  }

  private void lookUpApart(Table in, int count, boolean valued) {
    findChunks(in, count, valued);
    // A table's chunks are mostly alike.
    for (int step = 0; count >= LEAST_WARMED && step < chunks[0].keys.steps(); step++) {
      for (int entry = 0; entry < count; entry++) {
        addresses[entry] = chunks[entry].keys.addressOf(keys[entry], step);
      }
      touched += Memory.touch(addresses, count);
    }
    for (int entry = 0; entry < count; entry++) {
      Chunk chunk = chunks[entry];
      int slot = chunk.keys.slotOf(keys[entry]);
      lists[entry] = slot;
      addresses[entry] = chunk.addressOfSlot(slot);
      counts[entry] |= chunk.mayBeChanged(keys[entry]) ? IRREGULAR : 0;
    }
    touched += Memory.touch(addresses, count);
    for (int entry = 0; entry < count; entry++) {
      lists[entry] = chunks[entry].list((int) lists[entry]);
      addresses[entry] = chunks[entry].addressOfList(lists[entry]);
    }
    touched += Memory.touch(addresses, count);
    for (int entry = 0; entry < count; entry++) {
      firstValues[entry] = lists[entry] == 0 ? 0 : chunks[entry].first(lists[entry]);
      counts[entry] |= valued ? holds(entry) : chunks[entry].count(lists[entry]);
    }
  }

  private void findChunks(Table in, int count, boolean valued) {

    // Of the first 64 chunks, those that are known to be seen whole.
    long seen = 0;
    for (int entry = 0; entry < count; entry++) {
      int index = in.indexOf(Pairs.of(keys[entry], values[entry]));
      long bit = index < Long.SIZE ? 1L << index : 0;
      chunks[entry] = in.chunks[index];
      touched += chunks[entry].touch();
      boolean seesAll = (seen & bit) != 0 || visibility.seesAll(chunks[entry]);
      seen |= seesAll ? bit : 0;
      counts[entry] = seesAll && (valued || !in.continues(index, keys[entry])) ? 0 : IRREGULAR;
    }
  }

  private int holds(int entry) {
    boolean isFirst = firstValues[entry] == values[entry] && lists[entry] != 0;
    firstValues[entry] = values[entry];
    if (lists[entry] >>> Integer.SIZE > 1 && !isFirst) {
      return chunks[entry].findCode(lists[entry], codeOf(chunks[entry], values[entry]))
              == Chunk.NO_MEMBER
          ? 0
          : 1;
    }
    return isFirst ? 1 : 0;
  }

  private int codeOf(Chunk chunk, int value) {
    if (chunk != codedIn || value != codedValue) {
      codedIn = chunk;
      codedValue = value;
      code = chunk.codeOf(value);
    }
    return code;
  }

  private void makeRoom(int rows) {
    if (rows > keys.length) {
      int room = rows > MOST / 4 ? MOST : MOST / 4;
      keys = new int[room];
      values = new int[room];
      chunks = new Chunk[room];
      lists = new long[room];
      counts = new int[room];
      firstValues = new int[room];
      entries = new int[room];
      addresses = new long[room];
    }
  }

  /** See {@link ShardView.Cursor#stretch}. */
  public ShardView.@Nullable Stretch stretch(int from, boolean oneEach, int inAllAtMost) {
    mostEach = oneEach ? 1 : Integer.MAX_VALUE;
    if (singles != NOT_SINGLES && from == firstRow && endRow - from <= inAllAtMost) {
      return stretchOfSingles();
    }
    int row = from;
    int matches = 0;
    long own = 0;
    for (int previous = -1;
        row >= firstRow && row < endRow && entries[row - firstRow] >= 0;
        row++) {
      int entry = entries[row - firstRow];
      if (entry != previous) {
        previous = entry;
        own =
            counts[entry] != IRREGULAR
                ? Math.min(mostEach, counts[entry])
                : oneEach ? 1 : scanOf(entry).estimate();
      }
      if (own > inAllAtMost - matches) {
        break;
      }
      matches += (int) own;
    }
    stretchStart = from;
    stretchEnd = row;
    mostMatches = matches;
    return row == from ? null : this;
  }

  private ShardView.@Nullable Stretch stretchOfSingles() {
    int rows = endRow - firstRow;
    int matches = rows == entryCount ? singles : 0;
    for (int row = rows == entryCount ? rows : 0; row < rows; row++) {
      matches += counts[entries[row]];
    }
    stretchStart = firstRow;
    stretchEnd = endRow;
    mostMatches = matches;
    return rows == 0 ? null : this;
  }

  /** See {@link ShardView.Cursor#matchesOf}. */
  int matchesOf(int row) {
    return row < firstRow || row >= endRow || entries[row - firstRow] < 0
        ? IRREGULAR
        : counts[entries[row - firstRow]];
  }

  /** See {@link ShardView.Cursor#readMatches}. */
  void readMatches(int row, int index, int[] into, int from, int to) {
    int entry = entries[row - firstRow];
    if (counts[entry] == 1 && to > from) {
      into[from] = firstValues[entry];
    } else {
      chunks[entry].read(lists[entry], index, into, null, from, to);
    }
  }

  /** See {@link ShardView.Cursor#hasMatch}. */
  boolean hasMatch(int row, int value) {
    int entry = entries[row - firstRow];
    return counts[entry] == 1
        ? firstValues[entry] == value
        : value > 0 && chunks[entry].find(lists[entry], value) != Chunk.NO_MEMBER;
  }

  private TableScan scanOf(int entry) {
    TableScan scan = scans.get();
    scan.seek(requireNonNull(table), keys[entry], keys[entry], values[entry], false, null);
    return scan;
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
  public int read(int @Nullable [] into, int[] rows, int from) {
    return singles != NOT_SINGLES && stretchStart == firstRow && stretchEnd == endRow
        ? readSingles(into, rows, from)
        : readLists(into, rows, from);
  }

  /** Whether a row has its match is hard to predict, so it is written either way. */
  private int readSingles(int @Nullable [] into, int[] rows, int from) {
    int[] ofRows = entries;
    int[] lengths = counts;
    int[] firsts = firstValues;
    int limit = from + mostMatches;
    for (int at = from, row = 0, first = firstRow; at < limit; row++) {
      int entry = ofRows[row];
      rows[at] = first + row;
      if (into != null) {
        into[at] = firsts[entry];
      }
      at += lengths[entry];
    }
    lookUps = entryCount;
    entriesRead = singles;
    return limit;
  }

  private int readLists(int @Nullable [] into, int[] rows, int from) {
    int[] ofRows = entries;
    int[] lengths = counts;
    int[] firsts = firstValues;
    int at = from;
    int limit = from + mostMatches;
    int sought = 0;
    int found = 0;
    // Where most lists are longer, one with a single value is not worth a branch.
    int fewest = 2 * mostMatches > 3 * (stretchEnd - stretchStart) && values[0] == ANY ? 0 : 1;
    for (int row = stretchStart, first = firstRow, end = stretchEnd, previous = -1, own = 0;
        row < end;
        row++) {
      int entry = ofRows[row - first];
      int isNew = (previous - entry) >>> 31;
      previous = entry;
      if (lengths[entry] >>> fewest == 0 && at < limit) {
        // Whether a row has its one match is hard to predict, so it is written either way.
        own = lengths[entry];
        rows[at] = row;
        if (into != null) {
          into[at] = firsts[entry];
        }
      } else {
        if (isNew != 0) {
          own = readList(entry, into, at, limit);
        } else if (into != null) {
          System.arraycopy(into, at - own, into, at, own);
        }
        fill(rows, at, at + own - 1, row);
      }
      at += own;
      sought += isNew;
      found += isNew * own;
    }
    lookUps = sought;
    entriesRead = found;
    return at;
  }

  /** Four at a time spare most short lists a mispredicted branch. */
  private static void fill(int[] rows, int first, int last, int row) {
    for (int at = first; at <= last; at += 4) {
      rows[at] = row;
      rows[Math.min(last, at + 1)] = row;
      rows[Math.min(last, at + 2)] = row;
      rows[Math.min(last, at + 3)] = row;
    }
  }

  private int readList(int entry, int @Nullable [] into, int at, int limit) {
    int count = Math.min(mostEach, counts[entry]);
    if (count == IRREGULAR) {
      return scanOf(entry).read(null, into, null, at, at + Math.min(mostEach, limit - at)) - at;
    }
    if (into != null && values[entry] != ANY && count > 0) {
      into[at] = values[entry];
    } else if (into != null) {
      chunks[entry].read(lists[entry], 0, into, null, at, at + count);
    }
    return count;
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
