package dev.hindsight.functions;

import org.jspecify.annotations.Nullable;

/**
 * An aggregate that keeps what it can of each group as {@link Scalar}s, in arrays. The other values
 * go to general folds, and the two parts meet when a result is taken.
 */
abstract class ScalarAccumulator implements Accumulator {
  private static final int ROWS_PER_STEP = 1024;

  private final Formula argument;
  private final FoldAccumulator rest;
  private int capacity;

  ScalarAccumulator(Formula argument, FoldAccumulator rest) {
    this.argument = argument;
    this.rest = rest;
  }

  /** Makes room for so many groups. */
  abstract void grow(int groups);

  /** Adds a row's value, or says that it cannot. */
  abstract boolean take(Row row, long scalar, int group);

  /**
   * Adds rows from one on for as long as that takes no thought, and returns the first that does.
   *
   * @param first the row of the first scalar
   */
  abstract int takeUsual(
      long[] scalars, int first, int[] groups, long @Nullable [] times, int from, int to);

  /** Adds what it has of a group to a fold. */
  abstract void handOver(Scope scope, int group, Fold fold);

  /** Adds what another of its kind has of a group, or says that it cannot. */
  abstract boolean takeFrom(ScalarAccumulator other, int theirGroup, int group);

  /** The result of a group whose values it has all taken. */
  abstract int ownResult(Scope scope, int group);

  abstract int bytesPerGroup();

  @Override
  public final void add(Scope scope, int[][] columns, int index, int group) {
    Row row = Row.of(scope, columns, index);
    reach(group);
    if (!take(row, argument.scalar(row), group)) {
      rest.add(scope, columns, index, group);
    }
  }

  @Override
  public final void addAll(Scope scope, int[][] columns, int[] groups) {
    add(scope, columns, groups, null);
  }

  /** Each row stands for so many, or with null for one. */
  final void add(Scope scope, int[][] columns, int[] groups, long @Nullable [] times) {
    int[] left = null;
    int leftCount = 0;
    int[] slots = argument instanceof Formula.Column(int slot) ? new int[] {slot} : new int[0];
    for (int from = 0; from < groups.length; from += ROWS_PER_STEP) {
      int to = Math.min(groups.length, from + ROWS_PER_STEP);
      int most = 0;
      for (int index = from; index < to; index++) {
        most = Math.max(most, groups[index]);
      }
      reach(most);
      Row row = Row.over(scope, columns, slots, null, to);
      long[] scalars = row.operand(true, to - from);
      argument.scalars(row, null, from, to, scalars);
      for (int index = from;
          (index = takeUsual(scalars, from, groups, times, index, to)) < to;
          index++) {
        long scalar = scalars[index - from];
        if (times != null) {
          addRepeated(scope, columns, index, scalar, groups[index], times[index]);
        } else if (!take(Row.of(scope, columns, index), scalar, groups[index])) {
          left = left == null ? new int[groups.length - index] : left;
          left[leftCount++] = index;
        }
      }
      scope.checkpoint();
    }
    if (left != null) {
      rest.addSome(scope, columns, groups, left, leftCount);
    }
  }

  private void addRepeated(
      Scope scope, int[][] columns, int index, long scalar, int group, long times) {
    if (times > 1 || !take(Row.of(scope, columns, index), scalar, group)) {
      rest.add(scope, columns, index, group, times);
    }
  }

  @Override
  public final void absorb(Scope scope, Accumulator accumulator, Scope theirs, int[] groups) {
    ScalarAccumulator other = (ScalarAccumulator) accumulator;
    other.reach(groups.length);
    for (int group = 0; group < groups.length; group++) {
      reach(groups[group]);
      if (other.rest.has(group) || !takeFrom(other, group, groups[group])) {
        rest.absorb(scope, groups[group], other.whole(theirs, group));
      }
    }
  }

  private void reach(int group) {
    if (group >= capacity) {
      capacity = Math.max(8, 2 * group);
      grow(capacity);
    }
  }

  @Override
  public final int result(Scope scope, int group) {
    reach(group);
    if (!rest.has(group)) {
      return ownResult(scope, group);
    }
    return FoldAccumulator.result(scope, whole(scope, group));
  }

  @Override
  public final void drain(Scope scope, int groups, Parts parts) {
    reach(groups);
    for (int group = 0; group < groups; group++) {
      FoldAccumulator.drain(whole(scope, group), group, parts);
    }
  }

  /** Whether it has taken all of a group's values. */
  final boolean hasAll(int group) {
    return group < capacity && !rest.has(group);
  }

  private Fold whole(Scope scope, int group) {
    Fold fold = rest.copyOf(group);
    handOver(scope, group, fold);
    return fold;
  }

  @Override
  public final long bytesUsed() {
    return (long) bytesPerGroup() * capacity + rest.bytesUsed();
  }
}
