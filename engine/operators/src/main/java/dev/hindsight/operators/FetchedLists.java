package dev.hindsight.operators;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The lists that stores gave for the rows of a batch, with one column and no repeats in a list. Two
 * of them close a cycle at the gateway, as an {@link Intersection} does in one shard.
 *
 * @param numbers the key of each row
 */
public record FetchedLists(KeyedRows lists, int[] numbers) {
  /** Marking a value and taking the mark away costs as much as testing so many. */
  private static final int TESTS_PER_MARK = 2;

  /** A look-up in a list's hash set costs as much as testing so many values for marks. */
  private static final int TESTS_PER_LOOK_UP = 8;

  /** Hears of the values that a row's two lists share. */
  public interface Shared {
    /** The array lasts only for the call. It says whether more rows are wanted. */
    boolean accept(int row, int[] values, int count);
  }

  /** The sum of all rows' lengths. */
  public long total() {
    long total = 0;
    for (int row = 0; row < numbers.length; row++) {
      total += length(row);
    }
    return total;
  }

  /**
   * Gives each row the values that it has in both, if any. Neighbouring rows with one key mark its
   * list once, and test their other lists. No row costs much more than its shorter list.
   */
  public boolean intersect(Run run, FetchedLists other, Shared sink) {
    return changes() <= other.changes()
        ? marking(run, other, sink)
        : other.marking(run, this, sink);
  }

  private boolean marking(Run run, FetchedLists other, Shared sink) {
    Marks marks = new Marks();
    int[] found = {};
    for (int from = 0, to; from < numbers.length; from = to) {
      int length = length(from);
      long saved = 0;
      for (to = from; to < numbers.length && numbers[to] == numbers[from]; to++) {
        int theirs = other.length(to);
        saved += Math.max(0, (long) TESTS_PER_LOOK_UP * Math.min(length, theirs) - theirs);
      }
      boolean isMarked = saved > (long) TESTS_PER_MARK * length;
      if (isMarked) {
        marks.replace(lists.values(), start(from), length);
      }
      found = found.length > length ? found : new int[2 * length + 1];
      for (int row = from; length > 0 && row < to; row++) {
        int theirs = other.length(row);
        int count;
        if (isMarked && theirs < (long) TESTS_PER_LOOK_UP * length) {
          count = marks.select(other.lists.values(), other.start(row), theirs, found);
        } else {
          count = theirs < length ? other.among(this, row, found) : among(other, row, found);
        }
        run.spend(1L + Math.min(length, theirs));
        if (count > 0 && !sink.accept(row, found, count)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Writes those of a row's values that its other list has, and counts them. */
  private int among(FetchedLists other, int row, int[] into) {
    int[] values = lists.values();
    int count = 0;
    for (int at = start(row), end = at + length(row); at < end; at++) {
      into[count] = values[at];
      count += other.lists.has(other.numbers[row], values[at]) ? 1 : 0;
    }
    return count;
  }

  private int changes() {
    int changes = 0;
    for (int row = 1; row < numbers.length; row++) {
      changes += numbers[row] != numbers[row - 1] ? 1 : 0;
    }
    return changes;
  }

  private int start(int row) {
    return lists.end(numbers[row] - 1);
  }

  private int length(int row) {
    return lists.end(numbers[row]) - start(row);
  }

  /** One list as a hash set, behind a sparse bitmap that turns most other values away. */
  private static final class Marks {
    private static final int BITS_PER_VALUE = 64;
    private static final int CELLS_PER_VALUE = 4;

    private long[] words = {};
    private int[] cells = {};
    private int @Nullable [] passed;
    private int shift;
    private int mask;

    void replace(int[] values, int from, int count) {
      int room = 2 * Integer.highestOneBit(count);
      if (words.length < room) {
        words = new long[room];
        cells = new int[CELLS_PER_VALUE * room / 2];
      }
      Arrays.fill(words, 0, room, 0);
      mask = CELLS_PER_VALUE * room / 2 - 1;
      Arrays.fill(cells, 0, mask + 1, 0);
      shift = Long.numberOfLeadingZeros((long) BITS_PER_VALUE * room - 1);
      for (int at = from; at < from + count; at++) {
        long bit = bitOf(values[at], shift);
        words[(int) (bit >>> 6)] |= 1L << bit;
        cells[cellOf(values[at])] = values[at];
      }
    }

    /**
     * Writes those of some values that it has, and counts them. There must be room for all it has.
     */
    int select(int[] values, int from, int count, int[] into) {
      int[] likely = passed == null || passed.length < count ? new int[2 * count] : passed;
      passed = likely;
      long[] bits = words;
      int by = shift;
      int size = 0;
      for (int at = from; at < from + count; at++) {
        long bit = bitOf(values[at], by);
        likely[size] = values[at];
        size += (int) (bits[(int) (bit >>> 6)] >>> bit) & 1;
      }
      int kept = 0;
      for (int at = 0; at < size; at++) {
        into[kept] = likely[at];
        kept += cells[cellOf(likely[at])] == 0 ? 0 : 1;
      }
      return kept;
    }

    private static long bitOf(int value, int shift) {
      return (value * 0x9E3779B97F4A7C15L) >>> shift;
    }

    private int cellOf(int value) {
      int cell = (int) (bitOf(value, shift) >>> 5) & mask;
      while (cells[cell] != 0 && cells[cell] != value) {
        cell = (cell + 1) & mask;
      }
      return cell;
    }
  }
}
