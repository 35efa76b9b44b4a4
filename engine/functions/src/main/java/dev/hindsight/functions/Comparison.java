package dev.hindsight.functions;

import org.jspecify.annotations.Nullable;

/**
 * One of the six comparisons. It goes by its operands' {@link Scalar}s, and leaves the rows where
 * those do not tell to the general formula.
 *
 * @param outcomes those for which it holds
 */
record Comparison(Formula left, Formula right, int outcomes, Formula general)
    implements Formula.Condition {
  static final int LESS = 1;
  static final int EQUAL = 2;
  static final int GREATER = 4;

  /** The outcome of a pair that only the general formula can compare. */
  static final int UNDECIDED = 0;

  /** Fixed operands go to the right. */
  static Comparison of(Formula[] in, int outcomes, Formula general) {
    int mirrored = (outcomes & EQUAL) | (outcomes & LESS) << 2 | (outcomes & GREATER) >> 2;
    return in[0] instanceof Fixed
        ? new Comparison(in[1], in[0], mirrored, general)
        : new Comparison(in[0], in[1], outcomes, general);
  }

  /** How two scalars of one family compare. */
  static int outcome(long first, long second) {
    if (Scalar.family(first) != Scalar.family(second) || first == Scalar.NONE) {
      return UNDECIDED;
    }
    int sign =
        Scalar.scale(first) == Scalar.scale(second)
            ? Long.signum(Scalar.unscaled(first) - Scalar.unscaled(second))
            : (int) Math.signum(Scalar.real(first) - Scalar.real(second));
    return 1 << (sign + 1);
  }

  @Override
  public @Nullable Boolean holds(Row row) {
    long first = left.scalar(row);
    int outcome = takes(first) ? outcome(first, right.scalar(row)) : UNDECIDED;
    return outcome == UNDECIDED ? general.truth(row) : Boolean.valueOf((outcome & outcomes) != 0);
  }

  /** IRIs have no order, and tagged strings only within a language. */
  private boolean takes(long scalar) {
    return (Scalar.type(scalar) == Scalar.IRI || Scalar.type(scalar) == Scalar.TAGGED)
        ? (outcomes == EQUAL || outcomes == (LESS | GREATER))
        : scalar != Scalar.NONE;
  }

  @Override
  public int keep(Row row, int[] rows, int count) {
    int[] ids =
        left instanceof Column(int slot) && right instanceof Fixed ? row.column(slot) : null;
    long fixed = ids == null ? Scalar.NONE : right.scalar(row);
    if (ids == null || !takes(fixed)) {
      return Condition.super.keep(row, rows, count);
    }
    long[] scalars = row.scalars(ids, rows, 0, count);
    int kept = 0;
    for (int at = 0; at < count; ) {
      // Values of one form are compared as they are, with no division.
      long bound = Scalar.inFormOf(scalars[at], fixed);
      for (;
          bound != Scalar.NONE && at < count && Scalar.form(scalars[at]) == Scalar.form(bound);
          at++) {
        rows[kept] = rows[at];
        kept += outcomes >>> (1 + Long.signum(scalars[at] - bound)) & 1;
      }
      if (bound == Scalar.NONE) {
        int index = rows[at];
        row.moveTo(at, index);
        int outcome = outcome(scalars[at++], fixed);
        boolean holds =
            outcome == UNDECIDED
                ? Boolean.TRUE.equals(general.truth(row))
                : (outcome & outcomes) != 0;
        rows[kept] = index;
        kept += holds ? 1 : 0;
      }
    }
    return kept;
  }
}
