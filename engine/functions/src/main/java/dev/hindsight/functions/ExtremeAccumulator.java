package dev.hindsight.functions;

import dev.hindsight.core.Terms;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * MIN or MAX of a variable. It keeps the id of each group's best {@link Scalar}, and leaves what
 * does not compare with that to the group's {@link Fold.Extreme}.
 */
final class ExtremeAccumulator extends ScalarAccumulator {
  private final int slot;
  private final int better;
  private long[] scalars = {};
  private int[] ids = {};

  ExtremeAccumulator(Formula.Column argument, FoldAccumulator rest, boolean lowest) {
    super(argument, rest);
    slot = argument.slot();
    better = lowest ? Comparison.LESS : Comparison.GREATER;
  }

  @Override
  void grow(int groups) {
    scalars = Arrays.copyOf(scalars, groups);
    ids = Arrays.copyOf(ids, groups);
  }

  @Override
  boolean take(Row row, long scalar, int group) {
    return take(row.id(slot), scalar, group);
  }

  /** Mostly a value is plainly worse than its group's best, in the same type and scale. */
  @Override
  int takeUsual(
      long[] offered, int first, int[] groups, long @Nullable [] times, int from, int to) {
    long sign = better == Comparison.LESS ? 1 : -1;
    int row = from;
    for (; row < to; row++) {
      long scalar = offered[row - first];
      long best = scalars[groups[row]];
      if (best == Scalar.NONE
          || Scalar.form(scalar) != Scalar.form(best)
          || sign * (scalar - best) <= 0) {
        break;
      }
    }
    return row;
  }

  @Override
  boolean takeFrom(ScalarAccumulator accumulator, int theirGroup, int group) {
    ExtremeAccumulator other = (ExtremeAccumulator) accumulator;
    return other.ids[theirGroup] == Terms.UNBOUND
        || take(other.ids[theirGroup], other.scalars[theirGroup], group);
  }

  private boolean take(int id, long scalar, int group) {
    // A run may forget its negative ids, and tagged strings sort by their text before their tag.
    if (id < 0 || scalar == Scalar.NONE || Scalar.type(scalar) == Scalar.TAGGED) {
      return false;
    }
    int outcome = ids[group] == Terms.UNBOUND ? better : Comparison.outcome(scalar, scalars[group]);
    if (outcome == better) {
      scalars[group] = scalar;
      ids[group] = id;
    }
    return outcome == Comparison.EQUAL ? id == ids[group] : outcome != Comparison.UNDECIDED;
  }

  @Override
  void handOver(Scope scope, int group, Fold fold) {
    if (ids[group] != Terms.UNBOUND) {
      fold.add(scope.terms().term(ids[group]));
    }
  }

  @Override
  int ownResult(Scope scope, int group) {
    return ids[group];
  }

  @Override
  int bytesPerGroup() {
    return Long.BYTES + Integer.BYTES;
  }
}
