package dev.hindsight.functions;

import dev.hindsight.algebra.Expression;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import org.jspecify.annotations.Nullable;

/**
 * An expression of one variable, whose scalar is worked out once for each recent term. For one run.
 */
final class RememberedScalars implements Formula {
  private static final int PLACES = 1 << 10;

  /** Fewer rows are not worth the table. */
  private static final int ROWS_BEFORE_TABLE = 256;

  private final Formula formula;
  private final int slot;
  private int rows;
  private int[] ids = {};
  private long[] scalars = {};

  private RememberedScalars(Formula formula, int slot) {
    this.formula = formula;
    this.slot = slot;
  }

  /** The formula itself, unless its expression is of that kind. */
  static Formula orElse(Formula formula, Expression expression) {
    int[] slots =
        expression instanceof Expression.Call
            ? expression.slots().distinct().toArray()
            : new int[0];
    return slots.length == 1 && expression.isDeterministic()
        ? new RememberedScalars(formula, slots[0])
        : formula;
  }

  @Override
  public @Nullable Term term(Row row) {
    return formula.term(row);
  }

  @Override
  public long scalar(Row row) {
    int id = row.id(slot);
    if (ids.length == 0 && ++rows > ROWS_BEFORE_TABLE) {
      ids = new int[PLACES];
      scalars = new long[PLACES];
    }
    // A run may give its negative ids out again.
    if (id <= 0 || ids.length == 0) {
      return formula.scalar(row);
    }
    int place = id & (PLACES - 1);
    if (ids[place] != id) {
      long quick = formula.scalar(row);
      Term term = quick == Scalar.NONE ? formula.term(row) : null;
      ids[place] = id;
      scalars[place] = term == null ? quick : Scalar.of(new Slice().set(term));
    }
    return scalars[place];
  }
}
