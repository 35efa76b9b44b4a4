package dev.hindsight.views;

import dev.hindsight.core.Term;
import dev.hindsight.functions.RunningSum;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The state of one aggregate in each of some {@link Subgroups}. Whatever is added can be taken
 * away.
 */
sealed interface Column permits Column.Count, Column.Sum, ValueColumn {
  void grow(int capacity);

  /** See {@link Subgroups#add}. */
  void add(int subgroup, int[] ids, long[] counts);

  /** Adds a subgroup of a column of the same aggregate. */
  void merge(int subgroup, Column other, int theirs);

  /** Null for an error. */
  @Nullable Term result(int subgroup);

  /** The result's {@link Magnitude} if it is a number and that is cheap to know, or else NaN. */
  double number(int subgroup);

  long bytes();

  /** Adds up one of the input's counts. */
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
    public void add(int subgroup, int[] ids, long[] counts) {
      totals[subgroup] += counts[place];
    }

    @Override
    public void merge(int subgroup, Column other, int theirs) {
      totals[subgroup] += ((Count) other).totals[theirs];
    }

    @Override
    public Term result(int subgroup) {
      return Term.integer(totals[subgroup]);
    }

    @Override
    public double number(int subgroup) {
      return (double) totals[subgroup];
    }

    @Override
    public long bytes() {
      return 40 + 8L * totals.length;
    }
  }

  /** SUM or AVG of one of the input's ids. */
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
    public void add(int subgroup, int[] ids, long[] counts) {
      RunningSum sum = sum(subgroup);
      heldBytes -= sum.bytesHeld();
      sum.add(dictionary.term(ids[place]), counts[0]);
      heldBytes += sum.bytesHeld();
    }

    @Override
    public void merge(int subgroup, Column other, int theirs) {
      RunningSum sum = sum(subgroup);
      heldBytes -= sum.bytesHeld();
      sum.add(((Sum) other).sum(theirs));
      heldBytes += sum.bytesHeld();
    }

    @Override
    public @Nullable Term result(int subgroup) {
      return sum(subgroup).result(average);
    }

    @Override
    public double number(int subgroup) {
      return sum(subgroup).magnitude(average);
    }

    @Override
    public long bytes() {
      return 48 + 4L * sums.length + heldBytes;
    }

    private RunningSum sum(int subgroup) {
      RunningSum sum = sums[subgroup];
      if (sum == null) {
        sum = new RunningSum();
        sums[subgroup] = sum;
        heldBytes += sum.bytesHeld();
      }
      return sum;
    }
  }
}
