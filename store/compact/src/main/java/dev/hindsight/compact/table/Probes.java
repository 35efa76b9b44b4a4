package dev.hindsight.compact.table;

import static java.util.Objects.requireNonNull;

import dev.hindsight.storage.ShardView;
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

  /** In place of a count: the list needs a scan. */
  private static final int IRREGULAR = -1;

  private final Sight sight;
  private final Supplier<TableScan> scans;
  private @Nullable Table table;

  // By entry, which is a key and perhaps the one value that is wanted. Equal neighbours share one.
  private int[] keys = {};
  private int[] values = {};
  private Chunk[] chunks = {};
  private long[] lists = {};
  private int[] counts = {};
  private int[] firstValues = {};

  /** By row, its entry; or -1 for a row with a term that is unbound or unknown. */
  private int[] entries = {};

  private int firstRow;
  private int endRow;

  // The stretch.
  private int stretchStart;
  private int stretchEnd;
  private int mostEach;
  private int mostMatches;
  private int lookUps;
  private int entriesRead;

  public Probes(Sight sight, Supplier<TableScan> scans) {
    this.sight = sight;
    this.scans = scans;
  }

  /** Forgets the rows that it has looked up. */
  public void clear() {
    firstRow = endRow = 0;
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
    for (int row = from; row < endRow; row++) {
      int ownKey = keyColumn == null ? key : keyColumn[row];
      int ownValue = valueColumn == null ? value : valueColumn[row];
      boolean known = ownKey > 0 && (!valued || ownValue > 0);
      if (known && (count == 0 || keys[count - 1] != ownKey || values[count - 1] != ownValue)) {
        keys[count] = ownKey;
        values[count++] = ownValue;
      }
      entries[row - from] = known ? count - 1 : -1;
    }
    findChunks(in, count, valued);
    for (int entry = 0; entry < count; entry++) {
      lists[entry] = chunks[entry].keys.slotOf(keys[entry]);
      counts[entry] |= chunks[entry].mayBeChanged(keys[entry]) ? IRREGULAR : 0;
    }
    for (int entry = 0; entry < count; entry++) {
      lists[entry] = chunks[entry].list((int) lists[entry]);
    }
    for (int entry = 0; entry < count; entry++) {
      firstValues[entry] = lists[entry] == 0 ? 0 : chunks[entry].first(lists[entry]);
    }
    for (int entry = 0; entry < count; entry++) {
      counts[entry] |= valued ? holds(entry) : chunks[entry].count(lists[entry]);
    }
  }

  private void findChunks(Table in, int count, boolean valued) {
    Chunk last = null;
    boolean seesAll = false;
    for (int entry = 0; entry < count; entry++) {
      int index = in.indexOf(Pairs.of(keys[entry], values[entry]));
      Chunk chunk = in.chunks[index];
      if (chunk != last) {
        last = chunk;
        seesAll = sight.seesAll(chunk);
      }
      chunks[entry] = chunk;
      counts[entry] = seesAll && (valued || !in.continues(index, keys[entry])) ? 0 : IRREGULAR;
    }
  }

  private int holds(int entry) {
    boolean isFirst = firstValues[entry] == values[entry];
    firstValues[entry] = values[entry];
    return isFirst
            || (lists[entry] >>> Integer.SIZE > 1
                && chunks[entry].find(lists[entry], values[entry]) != Chunk.NO_MEMBER)
        ? 1
        : 0;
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
    }
  }

  /** See {@link ShardView.Cursor#stretch}. */
  public ShardView.@Nullable Stretch stretch(int from, boolean oneEach, int inAllAtMost) {
    mostEach = oneEach ? 1 : Integer.MAX_VALUE;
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
    int at = from;
    lookUps = 0;
    entriesRead = 0;
    for (int row = stretchStart, previous = -1, own = 0; row < stretchEnd; row++) {
      int entry = entries[row - firstRow];
      if (entry != previous) {
        previous = entry;
        own = readList(entry, into, at, from + mostMatches);
        lookUps++;
        entriesRead += own;
      } else {
        for (int i = at; into != null && i < at + own; i++) {
          into[i] = into[i - own];
        }
      }
      for (int end = at + own; at < end; at++) {
        rows[at] = row;
      }
    }
    return at;
  }

  private int readList(int entry, int @Nullable [] into, int at, int limit) {
    int count = Math.min(mostEach, counts[entry]);
    if (count == IRREGULAR) {
      return scanOf(entry).read(null, into, null, at, at + Math.min(mostEach, limit - at)) - at;
    }
    if (into != null && count == 1) {
      into[at] = firstValues[entry];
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
