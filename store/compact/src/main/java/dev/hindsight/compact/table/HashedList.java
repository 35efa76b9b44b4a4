package dev.hindsight.compact.table;

import org.jspecify.annotations.Nullable;

/**
 * One key's values as a set. Many rows are checked against a constant more quickly by reading its
 * list once than by looking up the list of each. For one reader.
 */
final class HashedList {
  private static final int LEAST_ROWS = 12;

  /** A look-up costs about as much as reading and hashing so many values. */
  private static final int VALUES_PER_LOOK_UP = 8;

  private static final int MOST_VALUES = (1 << 14) - 1;
  private static final int AT_A_TIME = 64;

  private @Nullable Table table;
  private int key;
  private long length;

  /** Open addressing. It is empty until the list has been read. */
  private int[] places = {};

  /** Holds a key's list, if that pays for checking so many rows. It may use the scan. */
  boolean take(Table of, int wanted, int rows, TableScan scan) {
    if (of != table || wanted != key) {
      if (rows < LEAST_ROWS || wanted <= 0) {
        return false;
      }
      table = of;
      key = wanted;
      places = new int[0];
      scan.seek(of, key, key, TableScan.ANY, false, null);
      length = scan.estimate();
    }
    if (places.length == 0 && length <= Math.min(MOST_VALUES, (long) VALUES_PER_LOOK_UP * rows)) {
      read(of, scan);
    }
    return places.length > 0;
  }

  private void read(Table of, TableScan scan) {
    int[] filled = new int[4 * Integer.highestOneBit((int) length | 1)];
    int[] values = new int[(int) Math.min(AT_A_TIME, length + 1)];
    scan.seek(of, key, key, TableScan.ANY, false, null);
    for (int count = values.length; count == values.length; ) {
      count = scan.read(null, values, null, 0, values.length);
      for (int i = 0; i < count; i++) {
        filled[placeOf(values[i], filled)] = values[i];
      }
    }
    places = filled;
  }

  /** 1 if it has a value, and otherwise 0. */
  int count(int value) {
    return Integer.signum(places[placeOf(value, places)]);
  }

  private static int placeOf(int value, int[] in) {
    int mask = in.length - 1;
    int place = (value * 0x9E3779B1) >>> Integer.numberOfLeadingZeros(mask);
    // One branch for both ends, since whether it is there is hard to predict.
    while ((long) in[place] * (in[place] - value) != 0) {
      place = (place + 1) & mask;
    }
    return place;
  }
}
