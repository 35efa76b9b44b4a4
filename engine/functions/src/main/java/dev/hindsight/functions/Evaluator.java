package dev.hindsight.functions;

import dev.hindsight.algebra.Expression;
import dev.hindsight.core.Term;
import org.jspecify.annotations.Nullable;

/**
 * A compiled expression. It is immutable, and threads share it.
 *
 * <p>Columns are indexed by slot. A null column is unbound in every row.
 */
public interface Evaluator {
  /** The id of the value in one row, or {@link Terms#UNBOUND} for an error. */
  int value(Scope scope, int[][] columns, int row);

  /** The value in one row, which gets no id; null for an error. */
  @Nullable Term term(Scope scope, int[][] columns, int row);

  /** The effective boolean value in one row. An error is false. */
  boolean test(Scope scope, int[][] columns, int row);

  /**
   * Moves those of the first so many rows that pass the {@link #test} to the front, and counts
   * them.
   */
  int keep(Scope scope, int[][] columns, int[] rows, int count);

  /** The {@link #value} of each of the first so many rows, in its place. */
  void values(Scope scope, int[][] columns, int[] rows, int count);

  /** How many terms all expressions of a run have read. */
  static long termsRead(Scope scope) {
    return Row.of(scope, new int[0][], 0).reads();
  }

  /** One test is about as much work as passing on this many rows. */
  int effort();

  /** Compiles an expression that holds no {@link Expression.Exists}. */
  static Evaluator compile(Expression expression) {
    return of(expression, Formulas.compile(expression));
  }

  /** As {@link #compile}, and a run works out a function of one variable once for each term. */
  static Evaluator memoized(Expression expression) {
    return of(expression, Formulas.memoized(expression));
  }

  private static Evaluator of(Expression expression, Formula formula) {
    int[] slots = expression.slots().distinct().toArray();
    return new Evaluator() {

      @Override
      public int effort() {
        return formula instanceof WordSearch || formula instanceof Comparison ? 1 : 5;
      }

      @Override
      public int keep(Scope scope, int[][] columns, int[] rows, int count) {
        return formula.keep(Row.over(scope, columns, slots, rows, count), rows, count);
      }

      @Override
      public void values(Scope scope, int[][] columns, int[] rows, int count) {
        Row row = Row.over(scope, columns, slots, rows, count);
        for (int at = 0; at < count; at++) {
          row.moveTo(at, rows[at]);
          rows[at] = formula.id(row);
        }
      }

      @Override
      public int value(Scope scope, int[][] columns, int row) {
        return formula.id(scope, columns, row);
      }

      @Override
      public @Nullable Term term(Scope scope, int[][] columns, int row) {
        return formula.term(Row.of(scope, columns, row));
      }

      @Override
      public boolean test(Scope scope, int[][] columns, int row) {
        return Boolean.TRUE.equals(formula.truth(Row.of(scope, columns, row)));
      }
    };
  }
}
