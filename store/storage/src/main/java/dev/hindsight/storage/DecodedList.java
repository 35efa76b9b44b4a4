package dev.hindsight.storage;

/** One list of a segment, unpacked and indexed, for looking up many values in it. */
final class DecodedList {
  private final int firstRow;
  private final int[] values;
  private final int shift;

  /** For each stretch of {@code 2^shift} values from the lowest, where its first would be. */
  private final int[] buckets;

  /** The rows must be some. */
  DecodedList(Column column, int firstRow, int endRow) {
    this.firstRow = firstRow;
    values = new int[endRow - firstRow];
    column.read(firstRow, values, 0, values.length);
    int span = values[values.length - 1] - values[0];
    shift = Integer.SIZE - Integer.numberOfLeadingZeros(span / values.length);
    buckets = new int[(span >>> shift) + 2];
    for (int value : values) {
      buckets[((value - values[0]) >>> shift) + 1]++;
    }
    for (int bucket = 1; bucket < buckets.length; bucket++) {
      buckets[bucket] += buckets[bucket - 1];
    }
  }

  /** Finds the rows of the first so many values that are sought. */
  void find(KeyRanges ranges, int count) {
    for (int entry = 0; entry < count; entry++) {
      int value = ranges.values[entry];
      int first = firstNotBelow(value);
      int end = first < values.length && values[first] == value ? firstNotBelow(value + 1) : first;
      ranges.starts[entry] = firstRow + first;
      ranges.ends[entry] = firstRow + end;
      ranges.firstValues[entry] = value;
    }
  }

  private int firstNotBelow(int value) {
    if (value <= values[0] || value > values[values.length - 1]) {
      return value <= values[0] ? 0 : values.length;
    }
    int bucket = (value - values[0]) >>> shift;
    int low = buckets[bucket];
    for (int high = buckets[bucket + 1]; low < high; ) {
      int middle = (low + high) >>> 1;
      if (values[middle] < value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
