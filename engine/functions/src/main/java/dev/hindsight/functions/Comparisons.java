package dev.hindsight.functions;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operators {@code =} and {@code <}. Null stands for a type error. */
final class Comparisons {
  private static final Term ONE = Term.of(TermKind.BOOLEAN, "1");
  private static final Term ZERO = Term.of(TermKind.BOOLEAN, "0");

  private Comparisons() {}

  /** How two literals relate. */
  enum Outcome {
    LESS,
    EQUAL,
    GREATER,
    /** One is NaN. */
    UNORDERED,
    /** Dates whose order depends on a missing time zone. */
    INDETERMINATE,
    /** No operator takes this pair. */
    INCOMPARABLE;

    static Outcome of(int sign) {
      return sign < 0 ? LESS : sign == 0 ? EQUAL : GREATER;
    }
  }

  static @Nullable Boolean booleanOf(Term term) {
    if (term.equals(Term.TRUE) || term.equals(ONE)) {
      return true;
    }
    return (term.equals(Term.FALSE) || term.equals(ZERO)) ? Boolean.FALSE : null;
  }

  /** Literals differ when their values are known to; with an unknown value it is an error. */
  static @Nullable Boolean equal(Term left, Term right) {
    if (isOnlyItself(left) || isOnlyItself(right)) {
      return left.equals(right);
    }
    return switch (compare(left, right)) {
      case EQUAL -> true;
      case LESS, GREATER, UNORDERED -> false;
      case INDETERMINATE -> null;
      case INCOMPARABLE -> {
        if (left.equals(right)) {
          yield true;
        }
        yield (hasKnownValue(left) && hasKnownValue(right)) ? Boolean.FALSE : null;
      }
    };
  }

  /** IN: one equal candidate outweighs any error. */
  static @Nullable Boolean isAmong(
      @Nullable Term value, List<? extends @Nullable Term> candidates) {
    Boolean result = false;
    for (Term candidate : candidates) {
      Boolean equal = (value == null || candidate == null) ? null : equal(value, candidate);
      if (equal == null) {
        result = null;
      } else if (equal) {
        return true;
      }
    }
    return result;
  }

  static @Nullable Boolean less(Term left, Term right, boolean orEqual) {
    return switch (compare(left, right)) {
      case LESS -> true;
      case EQUAL -> orEqual;
      case GREATER, UNORDERED -> false;
      case INDETERMINATE, INCOMPARABLE -> null;
    };
  }

  /** Whether {@code <} takes this pair. */
  static boolean haveOrder(Term left, Term right) {
    return compare(left, right) != Outcome.INCOMPARABLE;
  }

  private static boolean isOnlyItself(Term term) {
    return !term.kind().isLiteral() || term.kind() == TermKind.LANGUAGE;
  }

  private static boolean hasKnownValue(Term term) {
    return Strings.isString(term)
        || Numeric.of(term) != null
        || booleanOf(term) != null
        || DateTimeValue.of(term) != null
        || DurationValue.of(term) != null;
  }

  private static Outcome compare(Term left, Term right) {
    Numeric number = Numeric.of(left);
    if (number != null) {
      Numeric other = Numeric.of(right);
      return other == null ? Outcome.INCOMPARABLE : number.compare(other);
    }
    if (Strings.isString(left)) {
      if (left.kind() != right.kind() || !left.language().equals(right.language())) {
        return Outcome.INCOMPARABLE;
      }
      // UTF-8 sorts as its code points do.
      return Outcome.of(left.compareTo(right));
    }
    if (left.kind() == TermKind.BOOLEAN) {
      Boolean first = booleanOf(left);
      Boolean second = booleanOf(right);
      return first == null || second == null
          ? Outcome.INCOMPARABLE
          : Outcome.of(first.compareTo(second));
    }
    if (DateTimeValue.isPlainDate(left) && DateTimeValue.isPlainDate(right)) {
      return Outcome.of(left.compareTo(right));
    }
    DateTimeValue first = DateTimeValue.of(left);
    if (first == null) {
      DurationValue duration = DurationValue.of(left);
      DurationValue other = DurationValue.of(right);
      return duration == null || other == null ? Outcome.INCOMPARABLE : duration.compare(other);
    }
    DateTimeValue second = DateTimeValue.of(right);
    if (second == null || first.type() != second.type()) {
      return Outcome.INCOMPARABLE;
    }
    return first.type() == DateTimeType.DATE && first.isIndeterminateWith(second)
        ? Outcome.INDETERMINATE
        : Outcome.of(first.instant().compareTo(second.instant()));
  }
}
