package dev.hindsight.views;

import dev.hindsight.core.Term;
import dev.hindsight.functions.RunningSum;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The state of one aggregate in each of some {@link Cells}. Whatever is added can be taken away.
 */
sealed interface Column permits Column.Count, Column.Sum, ValueColumn {
  void grow(int capacity);

  /** See {@link Cells#add}. */
  void add(int cell, int[] ids, long[] counts);

  /** Adds a cell of a column of the same aggregate. */
  void merge(int cell, Column other, int theirs);

  /** Null for an error. */
  @Nullable Term result(int cell);

  /** The result's {@link Magnitude} if it is a number and that is cheap to know, or else NaN. */
  double number(int cell);

  long bytes();

  /** Adds up one of the feed's counts. */
  final class Count implements Column {
    private final int place;
    private long[] totals = {};

    Count(int place) {
      this.place = place;
    }

    @Override
    public void grow(int capacity) {
      totals = Arrays.copyOf(totals, capacity);
    }

    @Override
    public void add(int cell, int[] ids, long[] counts) {
      totals[cell] += counts[place];
    }

    @Override
    public void merge(int cell, Column other, int theirs) {
      totals[cell] += ((Count) other).totals[theirs];
    }

    @Override
    public Term result(int cell) {
      return Term.integer(totals[cell]);
    }

    @Override
    public double number(int cell) {
      return (double) totals[cell];
    }

    @Override
    public long bytes() {
      return 40 + 8L * totals.length;
    }
  }

  /** SUM or AVG of one of the feed's ids. */
  final class Sum implements Column {
    private final int place;
    private final boolean average;
    private final Dictionary dictionary;
    private @Nullable RunningSum[] sums = {};
    private long heldBytes;

    Sum(int place, boolean average, Dictionary dictionary) {
      this.place = place;
      this.average = average;
      this.dictionary = dictionary;
    }

    @Override
    public void grow(int capacity) {
      sums = Arrays.copyOf(sums, capacity);
    }

    @Override
    public void add(int cell, int[] ids, long[] counts) {
      RunningSum sum = sum(cell);
      heldBytes -= sum.bytesHeld();
      sum.add(dictionary.term(ids[place]), counts[0]);
      heldBytes += sum.bytesHeld();
    }

    @Override
    public void merge(int cell, Column other, int theirs) {
      RunningSum sum = sum(cell);
      heldBytes -= sum.bytesHeld();
      sum.add(((Sum) other).sum(theirs));
      heldBytes += sum.bytesHeld();
    }

    @Override
    public @Nullable Term result(int cell) {
      return sum(cell).result(average);
    }

    @Override
    public double number(int cell) {
      return sum(cell).magnitude(average);
    }

    @Override
    public long bytes() {
      return 48 + 4L * sums.length + heldBytes;
    }

    private RunningSum sum(int cell) {
      RunningSum sum = sums[cell];
      if (sum == null) {
        sum = new RunningSum();
        sums[cell] = sum;
        heldBytes += sum.bytesHeld();
      }
      return sum;
    }
  }
}
