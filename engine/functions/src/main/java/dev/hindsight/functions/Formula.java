package dev.hindsight.functions;

import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import java.util.Arrays;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One node of a compiled expression. Null stands for SPARQL's error. */
interface Formula {
  @Nullable Term term(Row row);

  default int id(Row row) {
    Term term = term(row);
    return term == null ? Terms.UNBOUND : row.scope().terms().intern(term);
  }

  default int id(Scope scope, int[][] columns, int row) {
    return id(Row.of(scope, columns, row));
  }

  /** The value as a {@link Scalar}, if that is quick to get. */
  default long scalar(Row row) {
    return Scalar.NONE;
  }

  /** The {@link #scalar}s of some rows, or of places of a selection, from index 0 on. */
  default void scalars(Row row, int @Nullable [] rows, int from, int to, long[] into) {
    for (int at = from; at < to; at++) {
      row.moveTo(at, rows == null ? at : rows[at]);
      into[at - from] = scalar(row);
    }
  }

  /** Whether it is known to have one value throughout a run. */
  default boolean isSameInAllRows() {
    return false;
  }

  /** Moves those of the first so many rows in which it is true to the front, and counts them. */
  default int keep(Row row, int[] rows, int count) {
    int kept = 0;
    for (int at = 0; at < count; at++) {
      int index = rows[at];
      row.moveTo(at, index);
      boolean holds = Boolean.TRUE.equals(truth(row));
      rows[kept] = index;
      kept += holds ? 1 : 0;
    }
    return kept;
  }

  /** The effective boolean value. */
  default @Nullable Boolean truth(Row row) {
    Term term = term(row);
    return term == null ? null : truthOf(term);
  }

  static @Nullable Boolean truthOf(Term term) {
    return switch (term.kind()) {
      case BOOLEAN -> Boolean.TRUE.equals(Comparisons.booleanOf(term));
      case STRING, LANGUAGE -> Strings.start(term) < term.bytes().length;
      default -> {
        Numeric number = Numeric.of(term);
        if (number != null) {
          yield number.isTrue();
        }
        yield Numeric.hasNumericType(term) ? Boolean.FALSE : null;
      }
    };
  }

  /** A formula whose value is a boolean. */
  interface Condition extends Formula {
    @Nullable Boolean holds(Row row);

    @Override
    default @Nullable Boolean truth(Row row) {
      return holds(row);
    }

    @Override
    default @Nullable Term term(Row row) {
      Boolean holds = holds(row);
      return holds == null ? null : Term.bool(holds);
    }
  }

  /** A constant or a parameter. */
  interface Fixed extends Formula {
    @Override
    Term term(Row row);

    @Override
    default long scalar(Row row) {
      return row.scalar(this);
    }

    @Override
    default boolean isSameInAllRows() {
      return true;
    }
  }

  /** A formula with a quick way to its scalar. */
  record Calculation(Formula general, ToLongFunction<Row> quick) implements Formula {
    @Override
    public long scalar(Row row) {
      return quick.applyAsLong(row);
    }

    @Override
    public @Nullable Term term(Row row) {
      return general.term(row);
    }
  }

  /** A variable, whose id needs no look at its term. */
  record Column(int slot) implements Formula {
    @Override
    public int id(Row row) {
      return row.id(slot);
    }

    @Override
    public int id(Scope scope, int[][] columns, int row) {
      return Row.id(columns, slot, row);
    }

    @Override
    public @Nullable Term term(Row row) {
      int id = row.id(slot);
      return id == Terms.UNBOUND ? null : row.term(id);
    }

    @Override
    public long scalar(Row row) {
      return row.scalar(row.id(slot));
    }

    @Override
    public void scalars(Row row, int @Nullable [] rows, int from, int to, long[] into) {
      int[] ids = row.column(slot);
      if (ids == null) {
        Arrays.fill(into, 0, to - from, Scalar.NONE);
      } else {
        row.scalars(ids, rows, from, to, into);
      }
    }

    @Override
    public @Nullable Boolean truth(Row row) {
      long scalar = scalar(row);
      return Scalar.type(scalar) == Scalar.BOOLEAN
          ? Boolean.valueOf(scalar == Scalar.TRUE)
          : Formula.super.truth(row);
    }
  }
}
