package dev.hindsight.operators;

import dev.hindsight.wire.Fiber;
import java.util.Arrays;

/** Distinct tuples of ints, numbered from 0 in the order that they came. */
public final class TupleSet {
  /** The tuples that are expected may well be repeats, so room is made for no more than this. */
  private static final int MAX_EXPECTED = 511;

  /** Past so many buckets they leave the processor's cache, so misses are made to overlap. */
  private static final int MOST_CACHED = 1 << 15;

  private static final int AT_A_TIME = 128;
  private static final int LEAST_BY_COLUMNS = 8;

  private final int[][] columns;
  private final boolean isRoomy;
  private int[] buckets = new int[16];
  private int size;

  /** In a set of single values, it takes the place of the buckets for those that it has. */
  private IdWindow window = IdWindow.NONE;

  /** How many tuples are in the buckets. */
  private int hashed;

  /** Keeps the compiler from dropping the reads that only warm the cache. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  /** One that takes about what {@link JoinTable#bytes} says. */
  public TupleSet(int width) {
    this(width, false);
  }

  /** One that may take up to 2 MB more, to be quicker. Its holder must book its {@link #bytes}. */
  static TupleSet roomy(int width) {
    return new TupleSet(width, true);
  }

  private TupleSet(int width, boolean isRoomy) {
    this.isRoomy = isRoomy;
    columns = new int[width][];
    Arrays.setAll(columns, _ -> new int[8]);
  }

  /** Makes room for more tuples in one step. */
  public TupleSet expect(int more) {
    int length = 4 * Integer.highestOneBit(Math.min(MAX_EXPECTED, size + more));
    if (length > buckets.length && hashed == size) {
      grow(length);
    }
    return this;
  }

  /** The number of the tuple in a row of some columns, which is added if it is new. */
  public int add(int[][] source, int row) {
    if (columns.length == 1 && window.has(source[0][row])) {
      return addToWindow(source[0][row]);
    }
    int bucket = bucketOf(source, row);
    if (buckets[bucket] != 0) {
      return buckets[bucket] - 1;
    }
    makeRoom();
    for (int i = 0; i < columns.length; i++) {
      columns[i][size] = source[i][row];
    }
    buckets[bucket] = ++size;
    if (2 * ++hashed == buckets.length) {
      int length =
          Math.max(buckets.length, Integer.highestOneBit(2 * size)) * (size < 4096 ? 4 : 2);
      buckets = Fiber.offload(size, () -> grow(length));
    }
    return size - 1;
  }

  private int addToWindow(int id) {
    int[] cells = window.cells();
    int cell = id - window.least();
    if (cells[cell] == 0) {
      makeRoom();
      columns[0][size] = id;
      cells[cell] = ++size;
    }
    return cells[cell] - 1;
  }

  private void makeRoom() {
    if (columns.length == 1 && size == columns[0].length) {
      columns[0] = Arrays.copyOf(columns[0], 2 * size);
    }
  }

  /** Adds some neighbouring rows, and writes each one's number into its place among the numbers. */
  public void addAll(int[][] source, int from, int to, int[] numbers) {
    if (window.cells().length > 0) {
      for (int row = addWithinWindow(source[0], from, to, numbers);
          row < to;
          row = addWithinWindow(source[0], row + 1, to, numbers)) {
        numbers[row] = add(source, row);
      }
      return;
    }
    if (buckets.length > MOST_CACHED) {
      warm(source, from, to, numbers);
    }
    if (columns.length == 1) {
      int[] values = source[0];
      for (int row = from; row < to; row++) {
        int found = buckets[bucket(mix(0, values[row]))] - 1;
        numbers[row] = found >= 0 && columns[0][found] == values[row] ? found : add(source, row);
      }
    } else if (columns.length == 2) {
      int[] firsts = source[0];
      int[] seconds = source[1];
      for (int row = from; row < to; row++) {
        int found = buckets[bucket(mix(mix(0, firsts[row]), seconds[row]))] - 1;
        numbers[row] =
            found >= 0 && columns[0][found] == firsts[row] && columns[1][found] == seconds[row]
                ? found
                : add(source, row);
      }
    } else {
      for (int row = from; row < to; row++) {
        numbers[row] = add(source, row);
      }
    }
  }

  /** Adds rows up to the first that lies outside the window or finds no room, and says which. */
  private int addWithinWindow(int[] values, int from, int to, int[] numbers) {
    int[] cells = window.cells();
    int[] column = columns[0];
    int least = window.least();
    int count = size;
    int row = from;
    for (; row < to && count < column.length; row++) {
      int cell = values[row] - least;
      if (cell < 0 || cell >= cells.length) {
        break;
      }
      // Whether a value is new is hard to predict, so it is written either way.
      int isNew = (cells[cell] - 1) >>> 31;
      column[count] = values[row];
      count += isNew;
      int number = cells[cell] | (count & -isNew);
      cells[cell] = number;
      numbers[row] = number - 1;
    }
    size = count;
    return row;
  }

  /** Reads each row's bucket, and the tuples there and in the next. */
  private void warm(int[][] source, int from, int to, int[] places) {
    for (int row = from; row < to; row++) {
      places[row] = bucket(hash(source, row));
    }
    int sum = 0;
    for (int row = from; row < to; row++) {
      sum += buckets[places[row]];
    }
    int mask = buckets.length - 1;
    for (int[] column : columns) {
      for (int row = from; row < to; row++) {
        sum +=
            column[Math.max(0, buckets[places[row]] - 1)]
                + column[Math.max(0, buckets[(places[row] + 1) & mask] - 1)];
      }
    }
    touched = sum;
  }

  /**
   * Adds as many rows as the array has places. It lists there those that were new, and counts them.
   */
  int addNew(int[][] source, int[] rows) {
    int before = size;
    int row = 0;
    if (columns.length > 1 && rows.length >= LEAST_BY_COLUMNS) {
      long[] hashes = new long[Math.min(AT_A_TIME, rows.length)];
      for (; row < rows.length && size + AT_A_TIME < MOST_CACHED / 4; row += AT_A_TIME) {
        int count = Math.min(AT_A_TIME, rows.length - row);
        if (2 * (size + count) >= buckets.length) {
          // The other rows will probably be new as often.
          long likely = (long) (size - before) * (rows.length - row) / Math.max(1, row);
          grow(4 * Integer.highestOneBit(Math.clamp(size + likely, size + count, MOST_CACHED / 4)));
        }
        addByColumns(source, row, count, hashes, rows, before);
      }
    }
    for (; row < rows.length; row++) {
      rows[size - before] = row;
      add(source, row);
    }
    return size - before;
  }

  /** Hashes some rows a column at a time, and adds them. There must be room for all. */
  private void addByColumns(
      int[][] source, int from, int count, long[] hashes, int[] fresh, int before) {
    Arrays.fill(hashes, 0);
    for (int place = 0; place < columns.length; place++) {
      int[] column = source[place];
      for (int i = 0; i < count; i++) {
        hashes[i] = mix(hashes[i], column[from + i]);
      }
    }
    int[] own = buckets;
    for (int i = 0; i < count; i++) {
      int bucket = bucket(hashes[i]);
      while (own[bucket] != 0 && !holds(own[bucket] - 1, source, from + i)) {
        bucket = (bucket + 1) & (own.length - 1);
      }
      if (own[bucket] == 0) {
        for (int place = 0; place < columns.length; place++) {
          columns[place][size] = source[place][from + i];
        }
        fresh[size - before] = from + i;
        own[bucket] = ++size;
      }
    }
    hashed = size;
  }

  /** Adds a batch with a column for each place, and gives those of its rows that were new. */
  public Batch addNew(Batch rows) {
    int[] numbers = new int[rows.size()];
    int next = size;
    for (int from = 0; from < numbers.length; from += AT_A_TIME) {
      addAll(rows.columns(), from, Math.min(numbers.length, from + AT_A_TIME), numbers);
    }
    int count = 0;
    for (int row = 0; row < numbers.length; row++) {
      if (numbers[row] == next + count) {
        numbers[count++] = row;
      }
    }
    return rows.keep(numbers, count);
  }

  public boolean addIfNew(int[][] source, int row) {
    int before = size;
    return add(source, row) == before;
  }

  /** The tuple's number, or -1. */
  public int find(int[][] source, int row) {
    return columns.length == 1 && window.has(source[0][row])
        ? window.cells()[source[0][row] - window.least()] - 1
        : buckets[bucketOf(source, row)] - 1;
  }

  /** About its memory, with so many more columns that its holder keeps for each tuple. */
  long bytes(int moreColumns) {
    return JoinTable.bytes(columns.length + moreColumns, size) + window.sparseBytes(size);
  }

  /** How many of its tuples it finds by their hashes. */
  int hashed() {
    return hashed;
  }

  public int size() {
    return size;
  }

  /** Its tuples so far, with a column for each place. */
  public Batch rows() {
    return new Batch(columns.clone(), size);
  }

  /** One place of every tuple. The array may be replaced when a tuple is added. */
  public int[] column(int index) {
    return columns[index];
  }

  private int bucketOf(int[][] source, int row) {
    int mask = buckets.length - 1;
    if (columns.length == 1) {
      return bucketOf(source[0][row], columns[0], mask);
    }
    int bucket = bucket(hash(source, row));
    while (buckets[bucket] != 0 && !holds(buckets[bucket] - 1, source, row)) {
      bucket = (bucket + 1) & mask;
    }
    return bucket;
  }

  private int bucketOf(int value, int[] values, int mask) {
    int bucket = bucket(mix(0, value));
    while (buckets[bucket] != 0 && values[buckets[bucket] - 1] != value) {
      bucket = (bucket + 1) & mask;
    }
    return bucket;
  }

  private static long mix(long hash, int value) {
    return (Long.rotateLeft(hash, 29) + value) * 0x9E3779B97F4A7C15L;
  }

  private boolean holds(int tuple, int[][] source, int row) {
    for (int i = 0; i < columns.length; i++) {
      if (columns[i][tuple] != source[i][row]) {
        return false;
      }
    }
    return true;
  }

  private long hash(int[][] source, int row) {
    long hash = 0;
    for (int i = 0; i < columns.length; i++) {
      hash = mix(hash, source[i][row]);
    }
    return hash;
  }

  /** By the highest bits, neighbouring ids hardly ever collide. */
  private int bucket(long hash) {
    return (int) (hash >>> (Integer.numberOfLeadingZeros(buckets.length) + Integer.SIZE + 1));
  }

  /** Moves most of a set's single values into a window, and says whether there is one for them. */
  private boolean openWindow() {
    int[] ids = columns[0];
    IdWindow wider = IdWindow.around(ids, size, isRoomy);
    int outside = 0;
    for (int tuple = 0; tuple < size; tuple++) {
      outside += wider.has(ids[tuple]) ? 0 : 1;
    }
    if (outside > size / 8 || size == 0) {
      window = IdWindow.NONE;
      hashed = size;
      return false;
    }
    window = wider;
    hashed = outside;
    // There is room for enough others that the next move is paid for.
    buckets = new int[Integer.highestOneBit(size)];
    for (int tuple = 0; tuple < size; tuple++) {
      if (wider.has(ids[tuple])) {
        wider.cells()[ids[tuple] - wider.least()] = tuple + 1;
      } else {
        buckets[bucketOf(ids[tuple], ids, buckets.length - 1)] = tuple + 1;
      }
    }
    return true;
  }

  private int[] grow(int length) {
    if (columns.length == 1 && openWindow()) {
      return buckets;
    }
    buckets = new int[length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = Arrays.copyOf(columns[i], buckets.length / 2);
    }
    int mask = buckets.length - 1;
    for (int tuple = 0; tuple < size; tuple++) {
      for (int ahead = tuple;
          length > MOST_CACHED
              && tuple % AT_A_TIME == 0
              && ahead < Math.min(size, tuple + AT_A_TIME);
          ahead++) {
        touched += buckets[bucket(hash(columns, ahead))];
      }
      int bucket = bucket(hash(columns, tuple));
      while (buckets[bucket] != 0) {
        bucket = (bucket + 1) & mask;
      }
      buckets[bucket] = tuple + 1;
    }
    return buckets;
  }
}
