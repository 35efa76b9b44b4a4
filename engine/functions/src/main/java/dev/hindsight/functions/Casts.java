package dev.hindsight.functions;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The XML Schema constructor functions. Null stands for an error. */
final class Casts {
  private static final String ANY_URI = TermKind.XSD + "anyURI";

  private Casts() {}

  static boolean isTarget(String datatype) {
    return Term.typed("", datatype).kind() != TermKind.TYPED
        || IntegerRange.of(datatype) != null
        || DateTimeType.named(datatype) != null
        || DurationValue.Type.named(datatype) != null
        || datatype.equals(ANY_URI);
  }

  static @Nullable Term cast(Term term, String datatype) {
    if (datatype.equals(TermKind.STRING.datatype())) {
      return toText(term);
    }
    boolean written = term.kind() == TermKind.STRING;
    if (datatype.equals(ANY_URI)) {
      return written || term.kind() == TermKind.IRI || ANY_URI.equals(term.datatype())
          ? Term.typed(term.text().trim(), ANY_URI)
          : null;
    }
    if (DateTimeType.named(datatype) != null || DurationValue.Type.named(datatype) != null) {
      return toTime(written ? Term.typed(term.text().trim(), datatype) : term, datatype);
    }
    boolean derived = IntegerRange.of(datatype) != null;
    TermKind target = derived ? TermKind.INTEGER : Term.typed("", datatype).kind();
    Term source = written ? Term.of(target, term.text().trim()) : term;
    // A year is a number to everyone but XPath.
    source = DateTimeType.of(source) == DateTimeType.YEAR ? Times.field(source, 'Y') : source;
    Term result = source == null ? null : convert(source, target);
    if (result == null || !derived) {
      return result;
    }
    Term narrowed = Term.typed(result.text(), datatype);
    return Numeric.of(narrowed) == null ? null : narrowed;
  }

  static @Nullable Term toText(Term term) {
    Numeric number = Numeric.of(term);
    if (number != null) {
      return Term.string(number.text());
    }
    Boolean truth = Comparisons.booleanOf(term);
    if (truth != null) {
      return Term.string(truth.toString());
    }
    DateTimeValue dateTime = DateTimeValue.of(term);
    DurationValue duration = DurationValue.of(term);
    Term canonical =
        dateTime != null ? dateTime.canonical() : duration != null ? duration.term() : null;
    return Strings.str(canonical == null ? term : canonical);
  }

  private static @Nullable Term toTime(Term term, String datatype) {
    DateTimeValue dateTime = DateTimeValue.of(term);
    DurationValue duration = DurationValue.of(term);
    if (datatype.equals(term.datatype())) {
      return dateTime == null && duration == null ? null : term;
    }
    DurationValue.Type spanType = DurationValue.Type.named(datatype);
    if (spanType != null) {
      return duration == null ? null : duration.as(spanType).term();
    }
    DateTimeType type = DateTimeType.named(datatype);
    Term cast =
        dateTime == null || type == null || !dateTime.type().castsTo(type)
            ? null
            : dateTime.as(type).term();
    return cast == null ? null : toTime(Term.typed(cast.text(), datatype), datatype);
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
