package dev.hindsight.functions;

import dev.hindsight.core.Terms;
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
    return in[0].isSameInAllRows()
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
    long fixed = count > 0 && right.isSameInAllRows() ? right.scalar(row) : Scalar.NONE;
    if (right.isSameInAllRows() && !takes(fixed)) {
      return Condition.super.keep(row, rows, count);
    }
    int[] ids = left instanceof Formula.Column(int slot) ? row.column(slot) : null;
    if (ids != null && Scalar.type(fixed) == Scalar.IRI) {
      return keepById(ids, (int) Scalar.unscaled(fixed), rows, count);
    }
    long[] firsts = row.operand(true, count);
    left.scalars(row, rows, 0, count, firsts);
    row.rewind(count);
    return fixed == Scalar.NONE
        ? keepPairs(row, rows, count, firsts)
        : keepAgainst(fixed, row, rows, count, firsts);
  }

  /** An IRI equals itself, and differs from any other term. */
  private int keepById(int[] ids, int iri, int[] rows, int count) {
    boolean wantsEqual = outcomes == EQUAL;
    int kept = 0;
    for (int at = 0; at < count; at++) {
      int id = ids[rows[at]];
      rows[kept] = rows[at];
      kept += id != Terms.UNBOUND && (id == iri) == wantsEqual ? 1 : 0;
    }
    return kept;
  }

  private int keepAgainst(long fixed, Row row, int[] rows, int count, long[] firsts) {
    int kept = 0;
    for (int at = 0; at < count; ) {
      // Values of one form are compared as they are, with no division.
      long bound = Scalar.inFormOf(firsts[at], fixed);
      for (;
          bound != Scalar.NONE && at < count && Scalar.form(firsts[at]) == Scalar.form(bound);
          at++) {
        rows[kept] = rows[at];
        kept += holdsInOneForm(firsts[at], bound);
      }
      if (bound == Scalar.NONE) {
        rows[kept] = rows[at];
        kept += holdsAt(row, at, rows[at], firsts[at], fixed);
        at++;
      }
    }
    return kept;
  }

  private int keepPairs(Row row, int[] rows, int count, long[] firsts) {
    long[] seconds = row.operand(false, count);
    right.scalars(row, rows, 0, count, seconds);
    row.rewind(count);
    int kept = 0;
    for (int at = 0; at < count; at++) {
      long first = firsts[at];
      rows[kept] = rows[at];
      kept +=
          Scalar.form(first) == Scalar.form(seconds[at]) && takes(first)
              ? holdsInOneForm(first, seconds[at])
              : holdsAt(row, at, rows[at], first, seconds[at]);
    }
    return kept;
  }

  /** Gives 1 if it holds of two scalars of one type and scale, and otherwise 0. */
  private int holdsInOneForm(long first, long second) {
    return outcomes >>> (1 + Long.signum(first - second)) & 1;
  }

  /** Gives 1 if it holds in a row whose operands have any scalars, and otherwise 0. */
  private int holdsAt(Row row, int place, int index, long first, long second) {
    row.moveTo(place, index);
    int outcome = takes(first) ? outcome(first, second) : UNDECIDED;
    boolean holds =
        outcome == UNDECIDED ? Boolean.TRUE.equals(general.truth(row)) : (outcome & outcomes) != 0;
    return holds ? 1 : 0;
  }
}
