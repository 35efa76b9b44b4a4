package dev.hindsight.functions;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.core.Term;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * SUM or AVG. It adds {@link Scalar}s exactly in a few words for each group. Any other value, and
 * whatever those words cannot hold, goes to the group's {@link Fold.Sum}.
 */
final class SumAccumulator extends ScalarAccumulator {
  private static final int BYTES_PER_GROUP = 34;

  private final Aggregate.Kind kind;
  private final boolean average;

  // By group. Floats and doubles are summed apart from the exact numbers, as a pair of high and low
  // parts.
  private long[] counts = {};
  private byte[] types = {};
  private long[] sums = {};
  private byte[] scales = {};
  private double[] reals = {};

  SumAccumulator(Formula argument, FoldAccumulator rest, Aggregate.Kind kind) {
    super(argument, rest);
    this.kind = kind;
    average = kind == Aggregate.Kind.AVG;
  }

  @Override
  void grow(int groups) {
    counts = Arrays.copyOf(counts, groups);
    types = Arrays.copyOf(types, groups);
    sums = Arrays.copyOf(sums, groups);
    scales = Arrays.copyOf(scales, groups);
    reals = Arrays.copyOf(reals, 2 * groups);
  }

  @Override
  boolean take(Row row, long scalar, int group) {
    int type = Scalar.type(scalar);
    boolean taken =
        Scalar.isExact(scalar)
            ? addExact(Scalar.unscaled(scalar), Scalar.scale(scalar), group)
            : (type == Scalar.FLOAT || type == Scalar.DOUBLE)
                && addReal(Scalar.real(scalar), group);
    if (taken) {
      counts[group]++;
      types[group] = (byte) Math.max(types[group], type);
    }
    return taken;
  }

  @Override
  public void addCounted(Scope scope, int[][] columns, int[] groups, long[] times) {
    add(scope, columns, groups, times);
  }

  /** Mostly a number is exact, and has the scale of its group's sum. */
  @Override
  int takeUsual(
      long[] scalars, int first, int[] groups, long @Nullable [] times, int from, int to) {
    if (from == first
        && groups[from] == groups[to - 1]
        && takeAll(scalars, groups, times, from, to)) {
      return to;
    }
    int row = from;
    for (; row < to; row++) {
      long scalar = scalars[row - first];
      int group = groups[row];
      long count = times == null ? 1 : times[row];
      long more =
          count == 1 ? Scalar.unscaled(scalar) : Scalar.times(Scalar.unscaled(scalar), count);
      if (!Scalar.isExact(scalar)) {
        break;
      }
      if (Scalar.scale(scalar) == scales[group] && isSafeToAdd(more) && isSafeToAdd(sums[group])) {
        sums[group] += more;
      } else if (!addExact(more, Scalar.scale(scalar), group)) {
        break;
      }
      counts[group] += count;
      if (Scalar.type(scalar) > types[group]) {
        types[group] = (byte) Scalar.type(scalar);
      }
    }
    return row;
  }

  /**
   * Adds with no branch, and keeps the sum only if all rows were exact, of one group, and small
   * enough.
   */
  private boolean takeAll(long[] scalars, int[] groups, long @Nullable [] times, int from, int to) {
    int group = groups[from];
    int otherGroups = 0;
    for (int row = from; row < to; row++) {
      otherGroups |= groups[row] ^ group;
    }
    long otherForms = 0;
    long size = 0;
    for (int at = 0; at < to - from; at++) {
      otherForms |= scalars[at] ^ scalars[0];
      size |= Math.abs(scalars[at]);
    }
    if (otherGroups != 0 || Scalar.form(otherForms) != 0 || !Scalar.isExact(scalars[0])) {
      return false;
    }
    long sum = 0;
    long count = 0;
    for (int row = from; row < to; row++) {
      long each = times == null ? 1 : times[row];
      sum += Scalar.unscaled(scalars[row - from]) * each;
      count += each;
    }
    if (!isSafeToAdd(Scalar.times(Scalar.unscaled(size) + 1, count))
        || !addExact(sum, Scalar.scale(scalars[0]), group)) {
      return false;
    }
    counts[group] += count;
    types[group] = (byte) Math.max(types[group], Scalar.type(scalars[0]));
    return true;
  }

  @Override
  boolean takeFrom(ScalarAccumulator accumulator, int theirGroup, int group) {
    SumAccumulator other = (SumAccumulator) accumulator;
    boolean taken =
        other.types[theirGroup] < Scalar.FLOAT
            && addExact(other.sums[theirGroup], other.scales[theirGroup], group);
    if (taken) {
      counts[group] += other.counts[theirGroup];
      types[group] = (byte) Math.max(types[group], other.types[theirGroup]);
    }
    return taken;
  }

  private boolean addExact(long unscaled, int ownScale, int group) {
    int scale = Math.max(scales[group], ownScale);
    long sum =
        scale == scales[group] ? sums[group] : Scalar.shifted(sums[group], scale - scales[group]);
    long more = Scalar.shifted(unscaled, scale - ownScale);
    if (!isSafeToAdd(sum) || !isSafeToAdd(more)) {
      return false;
    }
    sums[group] = sum + more;
    scales[group] = (byte) scale;
    return true;
  }

  private static boolean isSafeToAdd(long number) {
    return number < Long.MAX_VALUE / 2 && number > Long.MIN_VALUE / 2;
  }

  private boolean addReal(double value, int group) {
    double high = reals[2 * group];
    double low = reals[2 * group + 1];
    double lost = roundingError(high, value);
    if (roundingError(low, lost) != 0) {
      return false;
    }
    reals[2 * group] = high + value;
    reals[2 * group + 1] = low + lost;
    return true;
  }

  /** Exactly what the sum of two doubles lacks, by Knuth's two-sum. */
  private static double roundingError(double first, double second) {
    double sum = first + second;
    double fromSecond = sum - first;
    return (first - (sum - fromSecond)) + (second - fromSecond);
  }

  @Override
  void handOver(Scope scope, int group, Fold fold) {
    BigDecimal total = BigDecimal.valueOf(sums[group], scales[group]);
    Numeric.Type type =
        types[group] == Scalar.DECIMAL ? Numeric.Type.DECIMAL : Numeric.Type.INTEGER;
    if (types[group] >= Scalar.FLOAT) {
      type = types[group] == Scalar.FLOAT ? Numeric.Type.FLOAT : Numeric.Type.DOUBLE;
      total = total.add(new BigDecimal(reals[2 * group])).add(new BigDecimal(reals[2 * group + 1]));
    }
    ((Fold.Sum) fold).add(type, total, counts[group]);
  }

  @Override
  int ownResult(Scope scope, int group) {
    if (!average && types[group] <= Scalar.INTEGER) {
      return scope.terms().intern(Term.integer(sums[group]));
    }
    Term mean =
        average && types[group] < Scalar.FLOAT
            ? Quotient.of(sums[group], scales[group], counts[group])
            : null;
    if (mean != null) {
      return scope.terms().intern(mean);
    }
    Fold fold = new Fold.Sum(kind);
    handOver(scope, group, fold);
    return FoldAccumulator.result(scope, fold);
  }

  @Override
  int bytesPerGroup() {
    return BYTES_PER_GROUP;
  }

  @Override
  public double estimate(int group) {
    return hasAll(group) && types[group] < Scalar.FLOAT
        ? (double) sums[group]
            / (double) Scalar.shifted(1, scales[group])
            / (double) (average ? counts[group] : 1)
        : Double.NaN;
  }
}
