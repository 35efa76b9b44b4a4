package dev.hindsight.functions;

import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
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
  }
}
