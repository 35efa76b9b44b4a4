package dev.hindsight.functions;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The XML Schema constructor functions. Null stands for an error. */
final class Casts {
  private Casts() {}

  /** Casts a term to a datatype. Any other function's IRI gives an error. */
  static @Nullable Term cast(Term term, String datatype) {
    if (!datatype.startsWith(TermKind.XSD)) {
      return null;
    }
    if (datatype.equals(TermKind.STRING.datatype())) {
      return toText(term);
    }
    boolean derived = IntegerRange.of(datatype) != null;
    TermKind target = derived ? TermKind.INTEGER : Term.typed("", datatype).kind();
    Term source = term.kind() == TermKind.STRING ? Term.of(target, term.text().trim()) : term;
    Term result =
        switch (target) {
          case BOOLEAN, INTEGER, DECIMAL, FLOAT, DOUBLE -> convert(source, target);
          case DATE, DATE_TIME -> toMoment(source, target);
          default -> null;
        };
    if (result == null || !derived) {
      return result;
    }
    Term narrowed = Term.typed(result.text(), datatype);
    return Numeric.of(narrowed) == null ? null : narrowed;
  }

  private static @Nullable Term toText(Term term) {
    Numeric number = Numeric.of(term);
    if (number != null) {
      return Term.string(number.text());
    }
    Boolean truth = Comparisons.booleanOf(term);
    return truth != null ? Term.string(truth.toString()) : Strings.str(term);
  }

  private static @Nullable Term toMoment(Term term, TermKind target) {
    Moment moment = Moment.of(term);
    if (moment == null) {
      return null;
    }
    return term.kind() == target ? term : moment.startOfDay(target);
  }

  private static @Nullable Term convert(Term term, TermKind target) {
    Boolean truth = Comparisons.booleanOf(term);
    Numeric number = truth == null ? Numeric.of(term) : Numeric.ofInteger(truth ? 1 : 0);
    if (number == null) {
      return null;
    }
    return switch (target) {
      case BOOLEAN -> Term.bool(number.isTrue());
      case FLOAT -> Numeric.ofReal(Numeric.Type.FLOAT, number.promoted(Numeric.Type.FLOAT)).term();
      case DOUBLE -> Numeric.ofDouble(number.promoted(Numeric.Type.DOUBLE)).term();
      case DECIMAL ->
          number.isFinite() ? Numeric.ofExact(Numeric.Type.DECIMAL, number.decimal()).term() : null;
      default ->
          number.isFinite()
              ? Numeric.ofExact(Numeric.Type.INTEGER, new BigDecimal(number.truncated())).term()
              : null;
    };
  }
}
