package dev.hindsight.operators;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import dev.hindsight.wire.Fiber;
import java.util.Arrays;

/** The rows that a {@link ColumnWriter} wrote. Malformed input fails as {@code CORRUPT}. */
public final class ColumnReader {
  private static final int AT_A_TIME = 1024;
  private static final int ROWS_PER_SOUGHT_SERIES = 4;
  private static final int[] NO_IDS = {};

  private final byte[] array;
  private final int rows;

  /** By entry, from 1. Entry 0 stands for the unbound value. */
  private final int[] offsets;

  private final int[] lengths;
  private final int[] sizes;

  /** Where each column's cells begin. The byte before gives their width. */
  private final int[] starts;

  /** It takes all that is left in the decoder. */
  public ColumnReader(Decoder in, int rows, int width) {
    this.rows = rows;
    offsets = new int[in.count() + 1];
    lengths = new int[offsets.length];
    sizes = new int[offsets.length];
    sizes[0] = 1;
    Slice slice = new Slice();
    for (int entry = 1; entry < offsets.length; entry++) {
      in.termSlice(slice);
      offsets[entry] = slice.offset();
      lengths[entry] = slice.length();
      int digits = Series.digits(slice.array(), slice.offset(), slice.length());
      sizes[entry] = Series.size(digits);
      if (Series.number(slice.array(), slice.end(), digits) != 0) {
        throw Decoder.malformed("an entry is not the first of its series");
      }
    }
    array = in.rest(slice).array();
    starts = new int[width];
    long at = slice.offset();
    for (int i = 0; i < width; i++) {
      int bytes = at < slice.end() ? array[(int) at] : 0;
      if (bytes < 1 || bytes > Integer.BYTES) {
        throw Decoder.malformed("a column's width");
      }
      starts[i] = (int) at + 1;
      at += 1 + (long) bytes * rows;
    }
    if (at + ColumnWriter.PADDING != slice.end()) {
      throw Decoder.malformed("the length of some columns");
    }
  }

  /** Writes a column's cells as they came into an array, from an index on. */
  public void cells(int column, int[] into, int from) {
    int at = starts[column];
    int width = array[at - 1];
    int mask = -1 >>> (Integer.SIZE - Byte.SIZE * width);
    for (int row = from; row < from + rows; row++, at += width) {
      into[row] = (int) ColumnWriter.INTS.get(array, at) & mask;
    }
  }

  /**
   * Two longs for each row, whose first column holds plain numbers. They depend on nothing but its
   * number and its terms.
   */
  public long[] fingerprints(Hasher128 hasher) {
    HashValue128[] ofEntries = new HashValue128[sizes.length];
    Arrays.setAll(ofEntries, at -> hasher.hashBytesTo128Bits(array, offsets[at], lengths[at]));
    int[][] columns = new int[starts.length][rows];
    for (int i = 0; i < columns.length; i++) {
      cells(i, columns[i], 0);
    }
    long[] prints = new long[2 * rows];
    HashStream128 stream = hasher.hashStream();
    for (int row = 0; row < rows; row++) {
      if (row % AT_A_TIME == AT_A_TIME - 1) {
        Fiber.maybeYield();
      }
      stream.reset().putInt(columns[0][row]);
      for (int i = 1; i < columns.length; i++) {
        HashValue128 entry = ofEntries[entryOf(columns[i][row])];
        stream
            .putLong(entry.getMostSignificantBits())
            .putLong(entry.getLeastSignificantBits())
            .putInt(columns[i][row] & Series.NUMBER_MASK);
      }
      HashValue128 print = stream.get();
      prints[2 * row] = print.getMostSignificantBits();
      prints[2 * row + 1] = print.getLeastSignificantBits();
    }
    return prints;
  }

  private int entryOf(int cell) {
    int entry = cell >>> Series.NUMBER_BITS;
    if (entry >= sizes.length || (cell & Series.NUMBER_MASK) >= sizes[entry]) {
      throw Decoder.malformed("a cell names no term");
    }
    return entry;
  }

  /** Writes a run's ids for the terms of the columns from one on, from an index on in each. */
  public void read(ShardRun run, int firstColumn, int[][] into, int from) {
    run.willMove((long) rows * (starts.length - firstColumn));
    int[] firstIds = new int[sizes.length];
    int[][] knownIds = new int[sizes.length][];
    resolveEntries(run, firstIds, knownIds);
    Unknown unknown = new Unknown(knownIds);
    for (int i = firstColumn; i < starts.length; i++) {
      int[] column = into[i];
      cells(i, column, from);
      for (int row = from; row < from + rows; row++) {
        int cell = column[row];
        int entry = entryOf(cell);
        int number = cell & Series.NUMBER_MASK;
        int[] known = knownIds[entry];
        if (known == null) {
          column[row] = firstIds[entry] + number;
          continue;
        }
        int id = number < known.length ? known[number] : Terms.UNBOUND;
        if (id == Terms.UNBOUND) {
          unknown.add(i, row);
        } else {
          column[row] = id == TermCodes.LACKING ? unknown.unsorted(run, entry, number) : id;
        }
      }
      Fiber.maybeYield();
    }
    if (unknown.count > 0) {
      unknown.resolve(run, into);
    }
  }

  /**
   * Each entry gets an id to which its members' numbers are added, or else the ids known so far.
   */
  private void resolveEntries(ShardRun run, int[] firstIds, int[][] knownIds) {
    int[] places = new int[sizes.length];
    int[] plainLengths = new int[sizes.length];
    int plain = 0;
    Slice first = new Slice();
    // A search for a whole series in a copy costs as much as finding several of its members.
    long leastRows =
        run.sortedIds() == 0 ? 0 : (long) ROWS_PER_SOUGHT_SERIES * sizes.length / starts.length;
    for (int entry = 1; entry < sizes.length; entry++) {
      if (sizes[entry] == 1) {
        places[plain] = offsets[entry];
        plainLengths[plain++] = lengths[entry];
      } else {
        first.set(array, offsets[entry], lengths[entry]);
        int[] known = run.codes().ids(first);
        firstIds[entry] =
            known.length > 0 || rows < leastRows ? Terms.UNBOUND : run.internSeries(first);
        if (firstIds[entry] == Terms.UNBOUND) {
          knownIds[entry] = known;
        }
      }
    }
    run.internAll(array, places, plainLengths, plain);
    for (int entry = sizes.length - 1; plain > 0; entry--) {
      if (sizes[entry] == 1) {
        firstIds[entry] = places[--plain];
      }
    }
  }

  /** The cells whose terms must be spelt out, and looked up. */
  private final class Unknown {
    final int[][] knownIds;
    int[] places = NO_IDS;
    int count;

    /**
     * By entry, once a member is known to be unsorted: room to spell it, and its strangers' ids.
     */
    byte[][] texts = {};

    int[] strangers = NO_IDS;

    Unknown(int[][] knownIds) {
      this.knownIds = knownIds;
    }

    /** The id of a member that the run's sorted terms are known to lack. */
    int unsorted(ShardRun run, int entry, int number) {
      if (texts.length == 0) {
        texts = new byte[sizes.length][];
        strangers = new int[sizes.length];
      }
      int length = lengths[entry];
      if (texts[entry] == null) {
        texts[entry] = Arrays.copyOfRange(array, offsets[entry], offsets[entry] + length);
        strangers[entry] = run.strangersOfSeries(array, offsets[entry], length);
      }
      byte[] text = texts[entry];
      Series.spell(text, length, Series.digits(text, 0, length), number);
      int first = strangers[entry];
      return run.internUnsorted(text, length, first == Terms.UNBOUND ? first : first + number);
    }

    void add(int column, int row) {
      if (2 * count == places.length) {
        places = Arrays.copyOf(places, Math.max(16, 4 * count));
      }
      places[2 * count] = column;
      places[2 * count++ + 1] = row;
    }

    void resolve(ShardRun run, int[][] columns) {
      int[][] cells = {new int[count]};
      Arrays.setAll(cells[0], at -> columns[places[2 * at]][places[2 * at + 1]]);
      TupleSet distinct = new TupleSet(1).expect(count);
      int[] numbers = new int[count];
      distinct.addAll(cells, 0, count, numbers);
      int[] ids = new int[distinct.size()];
      for (int from = 0; from < ids.length; from += AT_A_TIME) {
        intern(run, distinct.column(0), from, Math.min(AT_A_TIME, ids.length - from), ids);
        Fiber.maybeYield();
      }
      for (int at = 0; at < count; at++) {
        columns[places[2 * at]][places[2 * at + 1]] = ids[numbers[at]];
      }
    }

    private void intern(ShardRun run, int[] cells, int from, int size, int[] ids) {
      Encoder text = Encoder.SPARES.borrow();
      Slice slice = new Slice();
      int[] found = new int[size];
      int[] spelt = new int[size];
      int sorted = run.sortedIds();
      for (int at = 0; at < size; at++) {
        int entry = entryOf(cells[from + at]);
        found[at] = text.size();
        spelt[at] = lengths[entry];
        text.raw(array, offsets[entry], lengths[entry]);
        int digits = Series.digits(array, offsets[entry], lengths[entry]);
        Series.spell(text.array(), text.size(), digits, cells[from + at] & Series.NUMBER_MASK);
      }
      run.internAll(text.array(), found, spelt, size);
      for (int at = 0, offset = 0; at < size; offset += spelt[at++]) {
        ids[from + at] = found[at];
        run.codes().note(found[at], slice.set(text.array(), offset, spelt[at]));
        int[] known = knownIds[entryOf(cells[from + at])];
        // A gateway keeps no trace of the terms that stores have sent it.
        if (known.length > 0 && (found[at] < 0 || found[at] > sorted) && !run.asksStores()) {
          known[cells[from + at] & Series.NUMBER_MASK] = TermCodes.LACKING;
        }
      }
      Encoder.SPARES.giveBack(text);
    }
  }
}
