package dev.hindsight.operators;

import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Writes rows as columns, for a {@link ColumnReader}. It needs cluster level 3.
 *
 * <pre>
 * count of entries, entries, and for each column: bytes per cell, cells; then padding
 * </pre>
 *
 * An entry is the first term of a {@link Series}, or a term that is in none. A cell is a code,
 * whose index counts the entries from 1, or 0 for an unbound value. So the text of a series travels
 * once, and a member whose code the run knows is written without being read.
 */
public final class ColumnWriter implements RowsWriter {
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** Bytes after the last column, so that each cell can be read as an int. */
  static final int PADDING = Integer.BYTES - 1;

  private static final int CELLS_AT_A_TIME = 2048;
  private static final int MOST_RECENT = 1024;
  private static final int MOST_RECENTLY_READ = 4096;

  /** A cell whose term has yet to be read. */
  private static final int PENDING = -1;

  private final ShardRun run;
  private final int plainColumns;
  private final int[][] cells;
  private final Encoder entries = new Encoder();
  private final Slice slice = new Slice();

  /** The indexes of the run's codes that have come, and the first cell of each. */
  private final TupleSet series = new TupleSet(1);

  private int[] seriesCells = new int[8];

  /** Some of those indexes again, each above its cell, in the place that its low bits name. */
  private long[] recent = {};

  /** The ids that have been read, and the cell of each. */
  private final TupleSet readIds = new TupleSet(1);

  private int[] readCells = new int[8];

  /** The same as {@link #recent} for those ids. It is empty until a page has read many cells. */
  private long[] recentlyRead = {};

  private final int[][] one = new int[1][1];
  private int[] scratch = {};
  private int entryCount;
  private int rows;
  private long longTermBytes;

  /** The first {@code plainColumns} hold numbers that are not negative, and no terms. */
  public ColumnWriter(ShardRun run, int plainColumns, int width) {
    this.run = run;
    this.plainColumns = plainColumns;
    cells = new int[width][0];
  }

  @Override
  public int rows() {
    return rows;
  }

  @Override
  public long bytes() {
    return entries.size() + (long) Integer.BYTES * cells.length * rows;
  }

  @Override
  public long bytesHeld() {
    return entries.array().length
        + longTermBytes
        + slice.ownBytes()
        + (long) Integer.BYTES * cells.length * (rows + cells[0].length)
        + (long) Long.BYTES * recentlyRead.length
        + JoinTable.bytes(1, series.size() + readIds.size());
  }

  @Override
  public int add(int[][] columns, int from, int to, long mostBytes) {
    int count = Math.min(to - from, Math.max(1, CELLS_AT_A_TIME / Math.max(1, cells.length)));
    scratch = scratch.length < count ? new int[count] : scratch;
    boolean pending = false;
    for (int i = 0; i < cells.length; i++) {
      if (cells[i].length < rows + count) {
        cells[i] = Arrays.copyOf(cells[i], Math.max(rows + to - from, 4 * rows));
      }
      if (i < plainColumns) {
        System.arraycopy(columns[i], from, cells[i], rows, count);
      } else {
        pending |= addKnown(columns[i], from, count, cells[i]);
      }
    }
    int taken = pending ? addPending(columns, from, count, mostBytes) : count;
    rows += taken;
    return from + taken;
  }

  /** Writes the cells that need no text of their own, and says whether others are left. */
  private boolean addKnown(int[] ids, int from, int count, int[] into) {
    int[] codes = scratch;
    run.codes(ids, from, count, codes);
    if (recent.length < Math.min(MOST_RECENT, rows + count)) {
      recent = new long[Math.min(MOST_RECENT, 2 * Integer.highestOneBit(rows + count))];
      Arrays.fill(recent, -1);
    }
    long[] cache = recent;
    boolean pending = false;
    for (int at = 0; at < count; at++) {
      int code = codes[at];
      int index = code >>> Series.NUMBER_BITS;
      long known = cache[index & (cache.length - 1)];
      int first = (int) known;
      if (code == 0) {
        first = recentCell(ids[from + at]);
        pending |= first == PENDING;
      } else if ((int) (known >>> Integer.SIZE) != index) {
        first = firstCell(ids[from + at], index);
        cache[index & (cache.length - 1)] = (long) index << Integer.SIZE | first;
      }
      into[rows + at] = first | (code & Series.NUMBER_MASK);
    }
    return pending;
  }

  /** The cell of an id that has no code, if that is at hand, and else {@link #PENDING}. */
  private int recentCell(int id) {
    long known = recentlyRead.length == 0 ? 0 : recentlyRead[id & (recentlyRead.length - 1)];
    return id == Terms.UNBOUND ? 0 : (int) (known >>> Integer.SIZE) == id ? (int) known : PENDING;
  }

  /** The cell of the first term of an id's series, which has that index in the id's code. */
  private int firstCell(int id, int index) {
    int fresh = series.size();
    int number = add(series, index);
    if (number == fresh) {
      run.readAnyOfSeries(id, index, slice);
      seriesCells = with(seriesCells, number, addEntry() & ~Series.NUMBER_MASK);
    }
    return seriesCells[number];
  }

  private int add(TupleSet set, int value) {
    one[0][0] = value;
    return set.add(one, 0);
  }

  private int addPending(int[][] columns, int from, int count, long mostBytes) {
    if (recentlyRead.length == 0 && rows + count >= MOST_RECENT) {
      recentlyRead = new long[MOST_RECENTLY_READ];
    }
    for (int at = 0; at < count; at++) {
      if (at % Terms.READ_AHEAD == 0) {
        willRead(columns, from, at, Math.min(count, at + Terms.READ_AHEAD));
      }
      for (int i = plainColumns; i < cells.length; i++) {
        if (cells[i][rows + at] == PENDING) {
          cells[i][rows + at] = readCell(columns[i][from + at]);
        }
      }
      if (entries.size() >= mostBytes) {
        return at + 1;
      }
    }
    return count;
  }

  private void willRead(int[][] columns, int from, int first, int end) {
    int[] ids = new int[(end - first) * (cells.length - plainColumns)];
    int count = 0;
    for (int i = plainColumns; i < cells.length; i++) {
      for (int at = first; at < end; at++) {
        ids[count] = columns[i][from + at];
        count += cells[i][rows + at] == PENDING ? 1 : 0;
      }
    }
    if (count > 1) {
      run.willRead(new int[][] {ids}, 0, count);
    }
  }

  private int readCell(int id) {
    int fresh = readIds.size();
    int number = add(readIds, id);
    if (number == fresh) {
      run.read(id, slice);
      int code = run.codes().note(id, slice);
      int cell =
          code == 0
              ? addEntry()
              : firstCell(id, code >>> Series.NUMBER_BITS) | (code & Series.NUMBER_MASK);
      readCells = with(readCells, number, cell);
    }
    if (recentlyRead.length > 0) {
      recentlyRead[id & (recentlyRead.length - 1)] = (long) id << Integer.SIZE | readCells[number];
    }
    return readCells[number];
  }

  /** Writes the entry that the slice's term needs, and gives that term's cell. */
  private int addEntry() {
    if (slice.length() > LONG_TERM_BYTES) {
      // The entries are copied into the message, and that into the connection's buffer.
      longTermBytes += 2L * slice.length();
      run.reserve(0);
    }
    int digits = Series.digits(slice.array(), slice.offset(), slice.length());
    entries.slice(slice);
    Series.spell(entries.array(), entries.size(), digits, 0);
    return ++entryCount << Series.NUMBER_BITS | Series.number(slice.array(), slice.end(), digits);
  }

  private static int[] with(int[] values, int index, int value) {
    int[] roomy = index < values.length ? values : Arrays.copyOf(values, 2 * index);
    roomy[index] = value;
    return roomy;
  }

  @Override
  public byte[] after(Encoder head) {
    int[] widths = new int[cells.length];
    long length = (long) head.number(entryCount).size() + entries.size();
    for (int i = 0; i < cells.length; i++) {
      int bits = 1;
      for (int row = 0; row < rows; row++) {
        bits |= cells[i][row];
      }
      widths[i] = Integer.BYTES - Integer.numberOfLeadingZeros(bits) / Byte.SIZE;
      length += 1 + (long) widths[i] * rows;
    }
    byte[] message = new byte[Math.toIntExact(length + PADDING)];
    System.arraycopy(head.array(), 0, message, 0, head.size());
    System.arraycopy(entries.array(), 0, message, head.size(), entries.size());
    int at = head.size() + entries.size();
    for (int i = 0; i < cells.length; i++) {
      int width = widths[i];
      int[] column = cells[i];
      message[at++] = (byte) width;
      for (int row = 0; row < rows; row++, at += width) {
        INTS.set(message, at, column[row]);
      }
    }
    return message;
  }
}
