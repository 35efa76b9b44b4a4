package dev.hindsight.operators;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.Terms;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows that stores gave for keys, which are numbered from 1. A key's rows lie side by side, so
 * a join reads them without hashing. Keys are added in order, each with all of its rows.
 */
public final class KeyedRows {
  /** A key's set of values has this many cells for each, so most misses end at the first. */
  private static final int CELLS_PER_VALUE = 3;

  private static final int SPARSE_CELLS_PER_VALUE = 16;
  private static final int LEAST_SCATTERED = 16;
  private static final int MOST_BATCHES = 4;

  private final int keySlot;
  private final int[][] columns;

  /** By key, the row after its last. */
  private int[] ends = new int[2];

  private int keys;

  /** A hash set for each key so far, of its one column. Null once a key has repeats, or a gap. */
  private int @Nullable [] sets = {};

  private int keysWithSets;

  /** The first rows again, for a join on values that the sets cannot serve. */
  private @Nullable JoinTable hashed;

  private int[] hashedSlots = {};

  /** The key's slot must be free in the batches that it is joined to. */
  public KeyedRows(int keySlot, int width) {
    this.keySlot = keySlot;
    columns = new int[width][0];
  }

  /** About the memory of so many rows, once they are joined to a batch in some slots. */
  public static long bytes(Batch input, int[] slots, int rows) {
    long own = JoinTable.bytes(slots.length + 1, rows);
    for (int slot : slots) {
      if (slots.length > 1 && input.column(slot) != null) {
        return own + 2L * Integer.BYTES * slots.length * rows;
      }
    }
    return own;
  }

  public int size() {
    return ends[keys];
  }

  /**
   * Adds all the rows of the keys that are new up to a last one, and says how many it kept.
   *
   * @param rows the keys' numbers, and then their columns. They may be changed.
   * @param sourceEnds the row after the last of each store or shard. The last is their number.
   * @param dropsRepeats whether a row that several sources gave is to be kept once
   */
  public int add(int[][] rows, int[] sourceEnds, int lastKey, boolean dropsRepeats) {
    int first = size();
    int count = sourceEnds.length == 0 ? 0 : sourceEnds[sourceEnds.length - 1];
    int[] numbers = rows[0];
    if (ends.length <= lastKey) {
      ends = Arrays.copyOf(ends, Math.max(lastKey + 1, 2 * ends.length));
    }
    int[] own = ends;
    // Rows come in runs of one key, which move as a whole.
    int[] starts = new int[count + 1];
    int runs = findRuns(numbers, sourceEnds, starts);
    BitSet mixed = new BitSet();
    for (int run = 0; run < runs; run++) {
      int key = numbers[starts[run]];
      if (dropsRepeats && own[key] != 0) {
        mixed.set(key);
      }
      own[key] += starts[run + 1] - starts[run];
    }
    for (int key = keys + 1, start = first; key <= lastKey; key++) {
      start += own[key];
      own[key] = start - own[key];
    }
    // Each key's start moves on to its end, and the runs' places take the place of the numbers.
    for (int run = 0; run < runs; run++) {
      int key = numbers[starts[run]];
      numbers[run] = own[key];
      own[key] += starts[run + 1] - starts[run];
    }
    for (int i = 0; i < columns.length; i++) {
      if (columns[i].length < first + count) {
        columns[i] = Arrays.copyOf(columns[i], Math.max(first + count, 2 * first));
      }
      moveRuns(rows[i + 1], starts, runs, columns[i], numbers);
    }
    if (!mixed.isEmpty()) {
      dropRepeats(lastKey, mixed);
    }
    keys = lastKey;
    return size() - first;
  }

  /** Writes where each run of one key and one source starts and the last ends, and counts them. */
  private static int findRuns(int[] numbers, int[] sourceEnds, int[] starts) {
    int runs = 0;
    int row = 0;
    for (int end : sourceEnds) {
      for (int last = 0; row < end; last = numbers[row++]) {
        starts[runs] = row;
        runs += -(numbers[row] ^ last) >>> 31;
      }
    }
    starts[runs] = row;
    return runs;
  }

  private static void moveRuns(int[] from, int[] starts, int runs, int[] to, int[] places) {
    for (int run = 0; run < runs; run++) {
      int length = starts[run + 1] - starts[run];
      if (length == 1) {
        to[places[run]] = from[starts[run]];
      } else {
        System.arraycopy(from, starts[run], to, places[run], length);
      }
    }
  }

  /**
   * Only a key with several runs can have repeats. One table serves all keys in turn, since it
   * takes the rows of earlier ones for empty cells.
   */
  private void dropRepeats(int lastKey, BitSet mixed) {
    int[] table = {};
    int kept = size();
    for (int key = keys + 1, row = kept; key <= lastKey; key++) {
      int end = ends[key];
      if (mixed.get(key)) {
        int cells = CELLS_PER_VALUE * (end - row);
        table = table.length < cells ? new int[Math.max(2 * cells, 2 * table.length)] : table;
        kept =
            columns.length == 1
                ? keepNewValues(columns[0], row, end, kept, table)
                : keepNewRows(row, end, kept, table);
      } else {
        for (int i = 0; kept < row && i < columns.length; i++) {
          System.arraycopy(columns[i], row, columns[i], kept, end - row);
        }
        kept += end - row;
      }
      row = end;
      ends[key] = kept;
    }
  }

  /** Moves the distinct rows of a range to a start, and returns the place after the last. */
  private int keepNewRows(int from, int to, int start, int[] table) {
    int cells = CELLS_PER_VALUE * (to - from);
    int kept = start;
    for (int row = from; row < to; row++) {
      int hash = 0;
      for (int[] column : columns) {
        column[kept] = column[row];
        hash = 31 * spread(hash) + column[row];
      }
      int cell = cellOf(hash, cells);
      while (table[cell] > start && !areEqual(table[cell] - 1, kept)) {
        cell = cell + 1 == cells ? 0 : cell + 1;
      }
      if (table[cell] <= start) {
        table[cell] = ++kept;
      }
    }
    return kept;
  }

  /** Does {@link #keepNewRows} for rows of one value, which most are, at half the cost. */
  private static int keepNewValues(int[] column, int from, int to, int start, int[] table) {
    int cells = (int) Math.min(table.length, (long) SPARSE_CELLS_PER_VALUE * (to - from));
    int kept = start;
    for (int row = from; row < to; row++) {
      int value = column[row];
      int cell = cellOf(value, cells);
      while (table[cell] > start && column[table[cell] - 1] != value) {
        cell = cell + 1 == cells ? 0 : cell + 1;
      }
      if (table[cell] <= start) {
        column[kept] = value;
        table[cell] = ++kept;
      }
    }
    return kept;
  }

  private static int spread(int value) {
    return value * 0x9E3779B9;
  }

  private static int cellOf(int value, int cells) {
    return (int) ((Integer.toUnsignedLong(spread(value)) * cells) >>> Integer.SIZE);
  }

  private boolean areEqual(int row, int other) {
    for (int[] column : columns) {
      if (column[row] != column[other]) {
        return false;
      }
    }
    return true;
  }

  /**
   * Pushes the merge of each input row with each compatible row of its key. They come in the
   * input's order, unless an EXISTS waits for them. A key that was not added has no rows.
   *
   * @param slots those that the columns go into
   */
  public boolean join(Run run, Batch input, int[] numbers, int[] slots, Sink sink) {
    if (size() == 0) {
      return true;
    }
    for (int slot : slots) {
      int[] values = input.column(slot);
      if (values != null) {
        int[] all =
            slots.length == 1 && !JoinTable.anyUnbound(values, input.size()) ? sets() : null;
        return all != null
            ? members(all, input, numbers, values).pushTo(sink)
            : joinOnValues(run, input, numbers, slots, sink);
      }
    }
    Pairs.Completion completion = (left, rows, count) -> complete(left, slots, rows, count);
    long total = 0;
    boolean oneEach = true;
    for (int row = 0; row < input.size(); row++) {
      int partners = end(numbers[row]) - end(numbers[row] - 1);
      total += partners;
      oneEach &= partners == 1;
    }
    if (oneEach) {
      int[] rows = new int[input.size()];
      Arrays.setAll(rows, row -> ends[numbers[row] - 1]);
      return sink.accept(completion.complete(input.without(), rows, rows.length));
    }
    FirstMatches exists = total > FirstMatches.PAIRS_AT_A_TIME ? run.firstMatches(input) : null;
    if (exists != null) {
      run.took(Shortcut.FIRST_MATCHES);
      Pairs pairs = new Pairs(run, input, size(), sink, completion);
      return exists.pair(input, row -> rowsOf(numbers[row]), pairs);
    }
    return extend(input, numbers, total, run.batchRows(), slots, sink);
  }

  /** The row after a key's last, which is the next key's first. */
  int end(int key) {
    return ends[Math.min(key, keys)];
  }

  /** The values of rows that have one column. The array may be replaced when rows are added. */
  int[] values() {
    return columns[0];
  }

  /** Any first few of them are spread over all that the key has. */
  private IntSupplier rowsOf(int key) {
    int start = end(key - 1);
    int count = end(key) - start;
    int stride = count < LEAST_SCATTERED ? 1 : RowIndex.goldenStride(count);
    int[] given = {0};
    return () -> given[0] == count ? -1 : start + (int) ((long) stride * given[0]++ % count);
  }

  /** Its batches grow, since each may cost a round of requests at the next step. */
  private boolean extend(
      Batch input, int[] numbers, long total, int batchRows, int[] slots, Sink sink) {
    int[] left = new int[(int) Math.min(total, batchRows)];
    int[] right = new int[left.length];
    int count = 0;
    long rest = total;
    for (int row = 0; row < input.size(); row++) {
      for (int at = end(numbers[row] - 1), end = end(numbers[row]); at < end; at++) {
        left[count] = row;
        right[count++] = at;
        if (count == left.length) {
          if (!sink.accept(complete(input.select(left, count), slots, right, count))) {
            return false;
          }
          rest -= count;
          if (count < MOST_BATCHES * batchRows && rest > count) {
            left = new int[2 * count];
            right = new int[left.length];
          }
          count = 0;
        }
      }
    }
    return count == 0 || sink.accept(complete(input.select(left, count), slots, right, count));
  }

  /** The batch's list of columns is its own, so it is filled in place. */
  private Batch complete(Batch left, int[] slots, int[] rows, int count) {
    for (int i = 0; i < slots.length; i++) {
      left.columns()[slots[i]] = Batch.gather(columns[i], rows, count);
    }
    return left;
  }

  /** The rows whose value is among those of their key. */
  private Batch members(int[] all, Batch input, int[] numbers, int[] values) {
    int[] kept = new int[input.size()];
    int count = 0;
    for (int row = 0; row < kept.length; row++) {
      int start = end(numbers[row] - 1);
      int end = end(numbers[row]);
      kept[count] = row;
      count += start < end && all[place(all, start, end, values[row])] != Terms.UNBOUND ? 1 : 0;
    }
    return input.keep(kept, count);
  }

  /** Whether a key's list has a value. Lists must have no repeats, and no unbound value. */
  boolean has(int key, int value) {
    int start = end(key - 1);
    int end = end(key);
    int[] all = requireNonNull(keysWithSets == keys ? sets : sets());
    return start < end && all[place(all, start, end, value)] != Terms.UNBOUND;
  }

  /** Where a value is or belongs, in the set of the key that has some rows. */
  private static int place(int[] all, int start, int end, int value) {
    int cell = CELLS_PER_VALUE * start + cellOf(value, CELLS_PER_VALUE * (end - start));
    while (all[cell] != value && all[cell] != Terms.UNBOUND) {
      cell = cell + 1 == CELLS_PER_VALUE * end ? CELLS_PER_VALUE * start : cell + 1;
    }
    return cell;
  }

  private int @Nullable [] sets() {
    int[] all = sets;
    if (all == null) {
      return null;
    }
    if (all.length < CELLS_PER_VALUE * size()) {
      all = Arrays.copyOf(all, CELLS_PER_VALUE * columns[0].length);
    }
    sets = null;
    for (; keysWithSets < keys; keysWithSets++) {
      for (int start = ends[keysWithSets], end = ends[keysWithSets + 1], row = start;
          row < end;
          row++) {
        int value = columns[0][row];
        int cell = place(all, start, end, value);
        if (all[cell] == value) {
          return null;
        }
        all[cell] = value;
      }
    }
    sets = all;
    return all;
  }

  private boolean joinOnValues(Run run, Batch input, int[] numbers, int[] slots, Sink sink) {
    if (hashed == null || !Arrays.equals(slots, hashedSlots)) {
      hashedSlots = slots;
      int[] all = Arrays.copyOf(slots, slots.length + 1);
      all[slots.length] = keySlot;
      hashed = new JoinTable(all);
    }
    JoinTable table = hashed;
    int from = table.size();
    if (from < size()) {
      int[][] more = new int[slots.length + 1][];
      Arrays.setAll(
          more,
          i ->
              i < slots.length
                  ? Arrays.copyOfRange(columns[i], from, size())
                  : new int[size() - from]);
      for (int key = keys; ends[key] > from; key--) {
        Arrays.fill(more[slots.length], ends[key - 1] - from, ends[key] - from, key);
      }
      table.addAll(more, size() - from);
    }
    // With one key for all rows, its number need not be hashed.
    boolean isOneKey = keys == 1 && Arrays.stream(numbers).allMatch(number -> number == 1);
    return table.join(
        run,
        isOneKey ? input : input.with(keySlot, numbers),
        joined -> sink.accept(joined.without(keySlot)));
  }
}
