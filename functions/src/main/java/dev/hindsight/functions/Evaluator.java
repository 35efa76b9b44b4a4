package dev.hindsight.functions;

import dev.hindsight.algebra.Expression;

/**
 * A compiled expression. It is immutable, and threads share it.
 *
 * <p>Columns are indexed by slot. A null column is unbound in every row.
 */
@SuppressWarnings("DoNotCallSuggester")
public interface Evaluator {
  /** The id of the value in one row, or {@link Terms#UNBOUND} for an error. */
  int value(Scope scope, int[][] columns, int row);

  /** The effective boolean value in one row. An error is false. */
  boolean test(Scope scope, int[][] columns, int row);

  /** Compiles an expression that holds no {@link Expression.Exists}. */
  static Evaluator compile(Expression expression) {
    throw new UnsupportedOperationException();
  }

  /** Whether equal rows give equal values throughout one query, on every node. */
  static boolean isDeterministic(Expression expression) {
    throw new UnsupportedOperationException();
  }
}
