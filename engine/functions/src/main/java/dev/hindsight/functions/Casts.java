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
        || MomentType.named(datatype) != null
        || Span.Type.named(datatype) != null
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
    if (MomentType.named(datatype) != null || Span.Type.named(datatype) != null) {
      return toTime(written ? Term.typed(term.text().trim(), datatype) : term, datatype);
    }
    boolean derived = IntegerRange.of(datatype) != null;
    TermKind target = derived ? TermKind.INTEGER : Term.typed("", datatype).kind();
    Term source = written ? Term.of(target, term.text().trim()) : term;
    // A year is a number to everyone but XPath.
    source = MomentType.of(source) == MomentType.YEAR ? Times.field(source, 'Y') : source;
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
    Moment moment = Moment.of(term);
    Span span = Span.of(term);
    Term canonical = moment != null ? moment.canonical() : span != null ? span.term() : null;
    return Strings.str(canonical == null ? term : canonical);
  }

  private static @Nullable Term toTime(Term term, String datatype) {
    Moment moment = Moment.of(term);
    Span span = Span.of(term);
    if (datatype.equals(term.datatype())) {
      return moment == null && span == null ? null : term;
    }
    Span.Type spanType = Span.Type.named(datatype);
    if (spanType != null) {
      return span == null ? null : span.as(spanType).term();
    }
    MomentType type = MomentType.named(datatype);
    Term cast =
        moment == null || type == null || !moment.type().castsTo(type)
            ? null
            : moment.as(type).term();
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
