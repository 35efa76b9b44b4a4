package dev.hindsight.operators;

import static dev.hindsight.operators.MatchOperator.NO_SLOT;
import static dev.hindsight.quads.ShardView.ANY;
import static dev.hindsight.quads.ShardView.Cursor.PREPARED;

import dev.hindsight.quads.ShardView;
import org.jspecify.annotations.Nullable;

/**
 * The lists that a pattern has for the rows of a batch. One of its ends is the key, and the list is
 * what the other end may be. A list can be read, or values can be tested against it: by a probe
 * each, or through a bitmap if the rows that share the key repay it: its neighbours, or those
 * anywhere in the run.
 */
final class AdjacencyLists {
  // In nanoseconds, roughly.
  static final int READ_COST = 2;
  private static final int FILL_COST = 3;
  private static final int LEAST_FILL_COST = 30;
  private static final int NEW_BITMAP_COST = 150;
  private static final int LEAST_PROBE_COST = 8;
  private static final int MOST_PROBE_COST = 70;
  private static final int BATCHED_PROBE_COST = 15;
  private static final int SEEK_COST = 150;

  /** A shorter list is searched as quickly as a bitmap that is not in the cache. */
  private static final int LEAST_RECURRING = 12;

  private final ShardRun run;
  private final ShardView.Cursor cursor;
  private final ListBitmaps bitmaps;
  private final ListBitmaps.Places places;
  private final int keyPlace;
  private final int[] ids;
  private final int size;

  /** Null if the key is a constant. */
  private final int @Nullable [] keys;

  private final int constant;
  private int preparedTo;
  private boolean isBlockPrepared;

  // The list at hand, and the neighbouring rows that share it.
  private int firstRow;
  private int endRow;
  private int key;
  private long name;
  private ListBitmaps.Place place;
  private long length;
  private boolean isPrepared;
  private int nextIndex;

  /**
   * The pattern must be {@linkplain MatchOperator#isPlain plain}.
   *
   * @param keyPlace 0 or 2: a constant, or a variable that every row binds
   */
  AdjacencyLists(
      ShardRun run, MatchOperator pattern, int keyPlace, Batch rows, ShardView.Cursor cursor) {
    this.run = run;
    this.keyPlace = keyPlace;
    this.cursor = cursor;
    bitmaps = run.listBitmaps();
    places = bitmaps.of(pattern);
    place = places.shared;
    ids = pattern.constants(run);
    size = rows.size();
    constant = ids[keyPlace];
    keys = pattern.slot(keyPlace) == NO_SLOT ? null : rows.column(pattern.slot(keyPlace));
  }

  /** Turns to a row's list, and says about how long it is, and no less. Rows must ascend. */
  long moveTo(int row) {
    if (row >= endRow) {
      lookUp(row);
    }
    return length;
  }

  /** The end of the neighbouring rows that share the list at hand. */
  int endRow() {
    return endRow;
  }

  private void lookUp(int row) {
    key = keys == null ? constant : keys[row];
    int end = keys == null ? size : row + 1;
    while (keys != null && end < size && keys[end] == key) {
      end++;
    }
    firstRow = row;
    endRow = end;
    ids[keyPlace] = key;
    ids[2 - keyPlace] = ANY;
    name = (long) ids[1] << Integer.SIZE | Integer.toUnsignedLong(keyPlace == 0 ? key : -key);
    place = places.find(key, name);
    if (row >= preparedTo) {
      prepare(row);
    }
    length = isBlockPrepared ? cursor.matchesOf(row) : -1;
    isPrepared = length >= 0;
    if (isPrepared) {
      run.probed(1);
    } else {
      length = run.seek(cursor, ids, false) ? cursor.estimate() : 0;
    }
  }

  private void prepare(int row) {
    // A key that fills a block is looked up alone.
    int end = endRow - row >= PREPARED / 2 ? row + 1 : size;
    preparedTo = Math.min(end, row + PREPARED);
    isBlockPrepared = run.seesPlainLists();
    if (isBlockPrepared) {
      cursor.prepare(ids, keyPlace == 0 ? keys : null, keyPlace == 2 ? keys : null, row, end);
    } else {
      run.willSeek(keys, row, preparedTo);
    }
  }

  /** Starts to {@link #read} the list at hand, which must not be empty. */
  void rewind() {
    nextIndex = 0;
    if (!isPrepared) {
      ids[2 - keyPlace] = ANY;
      run.peek(cursor, ids, false);
    }
  }

  /** Writes up to so many more values, and says how many. Fewer means that they have run out. */
  int read(int[] into, int most) {
    int count;
    if (isPrepared) {
      count = (int) Math.min(most, length - nextIndex);
      cursor.readMatches(firstRow, nextIndex, into, 0, count);
      nextIndex += count;
    } else {
      count =
          cursor.next(
              keyPlace == 0 ? null : into, null, keyPlace == 0 ? into : null, null, 0, most);
    }
    run.scanned(count);
    return count;
  }

  /**
   * The lists of some neighbouring rows, to be read at once: from the row at hand, and for as long
   * as each is prepared and no longer than a limit. Null unless it has several.
   */
  ShardView.@Nullable Stretch stretch(int row, int end, long longest, long mostValues) {
    int values = 0;
    int next = row;
    for (int own;
        isBlockPrepared
            && next < end
            && (own = cursor.matchesOf(next)) >= 0
            && own <= longest
            && values + own <= mostValues;
        next++) {
      values += own;
    }
    return next - row > 1 ? cursor.stretch(row, false, values) : null;
  }

  /** The longest list that is better read than probed for each value of another. */
  static long longestRead(long other) {
    return other * LEAST_PROBE_COST / READ_COST + MOST_PROBE_COST / READ_COST;
  }

  boolean isInBitmap() {
    return place.holds(name);
  }

  /** What it costs a row to test so many values against the list at hand, beyond reading them. */
  long testCost(int row, long values) {
    if (isInBitmap()) {
      return 0;
    }
    long byProbes = values * probeCost();
    return repays(place, fillCost(), byProbes * (endRow - row))
        ? Math.min(byProbes, fillCost() / (endRow - row))
        : byProbes;
  }

  /**
   * Says that so many values will now be tested against the list at hand, which is not empty.
   *
   * @param rows how often about as many will be, this time included
   */
  void expectTests(long values, int rows) {
    long byProbes = values * probeCost();
    if (isInBitmap()
        || fills(place, fillCost(), byProbes * rows, byProbes)
        || length < LEAST_RECURRING) {
      return;
    }
    ListBitmaps.Place own = places.forRecurring(key);
    if (own != null && fills(own, NEW_BITMAP_COST + fillCost(), byProbes, byProbes)) {
      place = own;
    }
  }

  /**
   * Whether the list at hand is now in a bitmap, for so many rows. If not, they must be looked up
   * by their own keys, and that counts toward filling it for later ones.
   */
  boolean fillsForBatch(int rows) {
    long byLookUps = (long) rows * (isBlockPrepared ? BATCHED_PROBE_COST : SEEK_COST);
    return isInBitmap() || fills(place, fillCost(), byLookUps, byLookUps);
  }

  /**
   * Puts the list at hand into a place, if the probes so far and those ahead cost as much.
   *
   * @param atOnce the part of those that is spent now if it does not
   */
  private boolean fills(ListBitmaps.Place into, long cost, long ahead, long atOnce) {
    into.turnTo(name);
    if (!repays(into, cost, ahead)) {
      into.spent += atOnce;
      return false;
    }
    long before = into.bitmap.bytes();
    rewind();
    into.bitmap.fill(read(into.bitmap.clear((int) length), (int) length));
    into.isFilled = true;
    bitmaps.grew(into.bitmap.bytes() - before);
    return true;
  }

  private boolean repays(ListBitmaps.Place into, long cost, long ahead) {
    return cost <= ahead + (into.list == name ? into.spent : 0) && bitmaps.hasRoom(into, length);
  }

  private long fillCost() {
    return (isPrepared ? LEAST_FILL_COST : SEEK_COST) + FILL_COST * length;
  }

  private long probeCost() {
    return isPrepared ? Math.min(MOST_PROBE_COST, LEAST_PROBE_COST + length / 2) : SEEK_COST;
  }

  /** Like {@link IdBitmap#select}, with the list at hand. The values must be bound. */
  int select(int[] values, int from, int to, int[] indexes, int at) {
    if (isInBitmap()) {
      run.spend(to - from);
      return place.bitmap.select(values, from, to, indexes, at);
    }
    int end = at;
    for (int i = from; i < to; i++) {
      indexes[end] = i;
      end += (isPrepared ? cursor.hasMatch(firstRow, values[i]) : isFound(values[i])) ? 1 : 0;
    }
    run.probed(isPrepared ? to - from : 0);
    return end;
  }

  private boolean isFound(int value) {
    ids[2 - keyPlace] = value;
    return run.peek(cursor, ids, false) && cursor.next(null, null, null, null, 0, 1) == 1;
  }
}
