package dev.hindsight.operators.fragment;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Terms;
import dev.hindsight.operators.ColumnReader;
import dev.hindsight.operators.Footprint;
import dev.hindsight.operators.ShardRun;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's answer: the next rows of a fragment, and the work done since the last page.
 *
 * <pre>
 * cursor (0 after the last page), rows, probes, entries, rows passed, entries announced,
 * microseconds computed,
 * (item + 1, rows in, rows out)* 0, flags, a footprint if they say so (only on the last page),
 * the rows
 * </pre>
 *
 * A row has its key's number, and the outputs. From cluster level 3 the rows are in columns, as a
 * {@link ColumnReader} reads them. Below that they come in turn, with for each output 0 (unbound),
 * 1 and a term, or 2 + the number of a term that came earlier in the page.
 */
public final class Page {
  static final int HAS_FOOTPRINT = 1;
  static final int IN_COLUMNS = 2;

  static final int UNBOUND = 0;
  static final int NEW_TERM = 1;
  static final int FIRST_REFERENCE = 2;
  private static final int ROWS_PER_BREATH = 1024;

  private final Decoder in;
  private final byte[] reply;
  private final long cursor;
  private final int rows;
  private final long probes;
  private final long entries;
  private final long passed;
  private final long announced;
  private final long micros;
  private @Nullable BitSet dropped;
  private boolean isContinued;

  public Page(byte[] reply) {
    in = new Decoder(reply);
    this.reply = reply;
    cursor = in.fixed();
    rows = in.count();
    probes = in.number();
    entries = in.number();
    passed = in.number();
    announced = in.number();
    micros = in.number();
  }

  public int bytes() {
    return reply.length;
  }

  public boolean isLast() {
    return cursor == 0 && !isContinued;
  }

  /** Notes that pages of other shards follow it in the same call. */
  public void markContinued() {
    isContinued = true;
  }

  public long cursor() {
    return cursor;
  }

  public int rows() {
    return dropped == null ? rows : rows - dropped.cardinality();
  }

  public long probes() {
    return probes;
  }

  public long entries() {
    return entries;
  }

  /** About how many index entries the replica will read for one pattern if it goes on, or 0. */
  public long announced() {
    return announced;
  }

  /** The replica's processor time. It leaves out a fragment that never had to give way. */
  public long nanos() {
    return 1000 * micros;
  }

  public long passed() {
    return passed;
  }

  /**
   * Reads the rest of the page, once: its counters into the run, its terms into the run's, and its
   * rows into columns, from an index on.
   *
   * @param keys what to write in the first column, for each key of the request
   */
  public void read(
      ShardRun run,
      int[] keys,
      int keyCount,
      int[][] columns,
      int from,
      @Nullable Footprint footprint) {
    for (int item; (item = in.below(run.rowsIn().length + 1)) != 0; ) {
      run.count(item - 1, in.number(), in.number());
    }
    int[][] all = dropped == null ? columns : new int[columns.length][rows];
    int first = dropped == null ? from : 0;
    if (readFlags(in, footprint)) {
      readColumns(run, keys, keyCount, all, first);
    } else {
      readRows(run, keys, keyCount, all, first);
    }
    if (dropped == null) {
      return;
    }
    int to = from;
    for (int row = dropped.nextClearBit(0); row < rows; row = dropped.nextClearBit(row + 1), to++) {
      for (int i = 0; i < columns.length; i++) {
        columns[i][to] = all[i][row];
      }
    }
  }

  /** Reads the flags and any footprint, and says whether the rows are in columns. */
  private static boolean readFlags(Decoder in, @Nullable Footprint footprint) {
    int flags = in.below((HAS_FOOTPRINT | IN_COLUMNS) + 1);
    if ((flags & HAS_FOOTPRINT) != 0) {
      (footprint == null ? new Footprint() : footprint).read(in);
    }
    return (flags & IN_COLUMNS) != 0;
  }

  private void readColumns(ShardRun run, int[] keys, int keyCount, int[][] columns, int from) {
    ColumnReader reader = new ColumnReader(in, rows, columns.length);
    int[] numbers = columns[0];
    reader.cells(0, numbers, from);
    for (int row = from; row < from + rows; row++) {
      if (numbers[row] < 0 || numbers[row] >= keyCount) {
        throw Decoder.malformed("a row's key");
      }
      numbers[row] = keys[numbers[row]];
    }
    reader.read(run, 1, columns, from);
  }

  /** The page as it arrived, however much of this one has been read. */
  Page unread() {
    return new Page(reply);
  }

  /** Has {@link #rows} and {@link #read} leave some rows out. */
  void drop(BitSet unwanted) {
    dropped = unwanted;
  }

  /** Two longs for each row of an unread page. They depend on nothing but its key and its terms. */
  long[] fingerprints(Hasher128 hasher, int outputs) {
    Decoder ahead = in.copy();
    while (ahead.number() != 0) {
      ahead.number();
      ahead.number();
    }
    return readFlags(ahead, null)
        ? new ColumnReader(ahead, rows, outputs + 1).fingerprints(hasher)
        : fingerprintsOfCells(ahead, hasher, outputs);
  }

  private long[] fingerprintsOfCells(Decoder ahead, Hasher128 hasher, int outputs) {
    long[] prints = new long[2 * rows];
    List<HashValue128> seen = new ArrayList<>();
    HashStream128 stream = hasher.hashStream();
    Slice slice = new Slice();
    for (int row = 0; row < rows; row++) {
      breatheAt(row);
      stream.reset().putLong(ahead.number());
      for (int i = 0; i < outputs; i++) {
        int cell = ahead.below(FIRST_REFERENCE + seen.size());
        if (cell == NEW_TERM) {
          ahead.termSlice(slice);
          seen.add(hasher.hashBytesTo128Bits(slice.array(), slice.offset(), slice.length()));
        }
        if (cell != UNBOUND) {
          HashValue128 term = cell == NEW_TERM ? seen.getLast() : seen.get(cell - FIRST_REFERENCE);
          stream
              .putInt(i)
              .putLong(term.getMostSignificantBits())
              .putLong(term.getLeastSignificantBits());
        }
      }
      HashValue128 print = stream.get();
      prints[2 * row] = print.getMostSignificantBits();
      prints[2 * row + 1] = print.getLeastSignificantBits();
    }
    return prints;
  }

  private static void breatheAt(int row) {
    if (row % ROWS_PER_BREATH == ROWS_PER_BREATH - 1) {
      Fiber.maybeYield();
    }
  }

  /** Numbers the page's terms from 1 at first, so that they can be interned together. */
  private void readRows(ShardRun run, int[] keys, int keyCount, int[][] columns, int from) {
    Slice slice = new Slice();
    int[] terms = new int[Math.min(64, rows * (columns.length - 1))];
    int[] lengths = new int[terms.length];
    int termCount = 0;
    for (int row = from; row < from + rows; row++) {
      breatheAt(row - from);
      columns[0][row] = keys[in.below(keyCount)];
      for (int i = 1; i < columns.length; i++) {
        int cell = in.below(FIRST_REFERENCE + termCount);
        if (cell == NEW_TERM) {
          in.termSlice(slice);
          if (termCount == terms.length) {
            terms = Arrays.copyOf(terms, 4 * termCount);
            lengths = Arrays.copyOf(lengths, terms.length);
          }
          terms[termCount] = slice.offset();
          lengths[termCount] = slice.length();
          columns[i][row] = ++termCount;
        } else {
          columns[i][row] = cell == UNBOUND ? 0 : cell - FIRST_REFERENCE + 1;
        }
      }
    }
    if (in.hasMore()) {
      throw Decoder.malformed("bytes follow a page's rows");
    }
    run.internAll(reply, terms, lengths, termCount);
    for (int i = 1; i < columns.length; i++) {
      int[] column = columns[i];
      for (int row = from; row < from + rows; row++) {
        column[row] = column[row] == 0 ? Terms.UNBOUND : terms[column[row] - 1];
      }
    }
  }
}
