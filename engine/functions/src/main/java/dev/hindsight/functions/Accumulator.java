package dev.hindsight.functions;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import java.util.List;
import java.util.function.Supplier;

/**
 * The state of one aggregate in every group of one run. Groups are numbered densely from 0. The ids
 * of the rows added must keep their meaning until the last result is taken.
 */
public interface Accumulator {
  int ROWS_PER_CHECKPOINT = 128;

  /** Compiles an aggregate. The supplier is shared; each run takes its own accumulator from it. */
  static Supplier<Accumulator> compile(Aggregate aggregate) {
    List<Formula> arguments = aggregate.arguments().stream().map(Formulas::memoized).toList();

    return () -> {
      Accumulator all =
          aggregate.kind() == Aggregate.Kind.COUNT
              ? new CountAccumulator(aggregate.star() ? null : arguments.getFirst())
              : ofValues(aggregate, arguments.getFirst());
      return aggregate.distinct() ? new DistinctAccumulator(arguments, all) : all;
    };
  }

  private static Accumulator ofValues(Aggregate aggregate, Formula argument) {
    FoldAccumulator folds =
        new FoldAccumulator(
            argument,
            argument instanceof Formula.Column(int slot) ? slot : -1,
            () -> Fold.of(aggregate));
    Aggregate.Kind kind = aggregate.kind();
    return switch (kind) {
      case SUM, AVG, PARTIAL_SUM, SUM_OF_PARTS -> new SumAccumulator(argument, folds, kind);
      case MIN, MAX, SAMPLE ->
          argument instanceof Formula.Column column
              ? new ExtremeAccumulator(column, folds, kind == Aggregate.Kind.MIN)
              : folds;
      default -> folds;
    };
  }

  void add(Scope scope, int[][] columns, int row, int group);

  /** Adds a row for each of some groups. */
  default void addAll(Scope scope, int[][] columns, int[] groups) {
    for (int row = 0; row < groups.length; row++) {
      add(scope, columns, row, groups[row]);
      if (row % ROWS_PER_CHECKPOINT == ROWS_PER_CHECKPOINT - 1) {
        scope.checkpoint();
      }
    }
  }

  /**
   * Adds rows that each stand for several. It is for a count, a sum, or an aggregate that ignores
   * repeats.
   */
  default void addCounted(Scope scope, int[][] columns, int[] groups, long[] times) {
    addAll(scope, columns, groups);
  }

  /** Whether an aggregate's accumulators can {@link #absorb} each other. */
  static boolean merges(Aggregate aggregate) {
    return aggregate.arguments().stream().allMatch(Expression::isDeterministic)
        && (!aggregate.distinct()
            || (aggregate.arguments().size() == 1
                && aggregate.arguments().getFirst() instanceof Operand.Variable));
  }

  /**
   * Takes in another run's accumulator of the same aggregate. The runs agree on positive ids.
   *
   * @param groups by the other's group, its own
   */
  void absorb(Scope scope, Accumulator other, Scope theirs, int[] groups);

  /**
   * A term's id, or {@link Terms#UNBOUND}. A group that got no row has the empty group's result.
   */
  int result(Scope scope, int group);

  /**
   * A result that is a number, to within a few roundings of a double, or NaN if that takes thought.
   */
  default double estimate(int group) {
    return Double.NaN;
  }

  long bytesUsed();

  /** Gives the state of the first groups in parts that hold no ids, for a {@link Merger}. */
  void drain(Scope scope, int groups, Parts parts);

  /** Takes a part: for a DISTINCT aggregate one of its values, and for any other its state. */
  interface Parts {
    void accept(int group, byte[] value, byte[] state);
  }
}
