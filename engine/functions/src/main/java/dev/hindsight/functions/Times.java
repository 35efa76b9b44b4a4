package dev.hindsight.functions;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** XPath's operators and functions on dates, times and durations. Null stands for an error. */
final class Times {
  private Times() {}

  /** One of the four operations, on terms that are not both numbers. */
  static @Nullable Term apply(char operator, Term left, Term right) {
    Span first = Span.of(left);
    Span second = Span.of(right);
    if (first != null && second != null) {
      return between(operator, first, second);
    }
    if (second != null) {
      return operator == '/' ? null : withSpan(operator, left, second);
    }
    if (first != null) {
      return operator == '-' ? null : withSpan(operator, right, first);
    }
    Moment end = Moment.of(left);
    Moment start = Moment.of(right);
    return operator == '-' && end != null && start != null && end.type() == start.type()
        ? Span.ofSeconds(end.instant().subtract(start.instant())).term()
        : null;
  }

  private static @Nullable Term between(char operator, Span left, Span right) {
    if (operator == '/') {
      Numeric ratio = left.ratio(right);
      return ratio == null ? null : ratio.term();
    }
    return operator == '*' ? null : left.plus(operator == '+' ? right : right.negate()).term();
  }

  private static @Nullable Term withSpan(char operator, Term other, Span span) {
    if (operator == '*' || operator == '/') {
      Numeric number = Numeric.of(other);
      if (number != null && operator == '/' && Double.isInfinite(number.real())) {
        return span.scaled(BigDecimal.ZERO, BigDecimal.ONE).term();
      }
      if (number == null || !number.isFinite() || (operator == '/' && !number.isTrue())) {
        return null;
      }
      return operator == '*'
          ? span.scaled(number.decimal(), BigDecimal.ONE).term()
          : span.scaled(BigDecimal.ONE, number.decimal()).term();
    }
    Moment moment = Moment.of(other);
    Span added = operator == '+' ? span : span.negate();
    return moment == null ? null : moment.plus(added.months(), added.seconds()).term();
  }

  static @Nullable Term negate(Term term) {
    Span span = Span.of(term);
    return span == null ? null : span.negate().term();
  }

  /** One of {@code YMDhms}, of a date, a time or a duration. */
  static @Nullable Term field(Term term, char field) {
    Moment moment = Moment.of(term);
    Span span = moment == null ? Span.of(term) : null;
    BigDecimal value =
        moment != null && moment.type().has(field)
            ? moment.local().field(field)
            : span == null ? null : span.field(field);
    return value == null
        ? null
        : Term.of(field == 's' ? TermKind.DECIMAL : TermKind.INTEGER, value.toPlainString());
  }

  static @Nullable Term zoneText(Term term) {
    Moment moment = Moment.of(term);
    return moment == null ? null : Term.string(moment.zone());
  }

  static @Nullable Term zoneOffset(Term term) {
    Moment moment = Moment.of(term);
    return moment == null || moment.zone().isEmpty()
        ? null
        : Span.ofSeconds(moment.offsetSeconds()).term();
  }

  /** A moment in the zone with the given offset, or in UTC. An empty string removes the zone. */
  static @Nullable Term adjust(Term[] values) {
    Moment moment = Moment.of(values[0]);
    if (moment != null && values.length > 1 && values[1].equals(Strings.EMPTY)) {
      return new Moment(moment.type(), moment.local(), "").term();
    }
    Span offset = values.length > 1 ? Span.of(values[1]) : Span.ofSeconds(BigDecimal.ZERO);
    Moment adjusted =
        moment == null || offset == null || offset.months().signum() != 0
            ? null
            : moment.inZone(offset.seconds());
    return adjusted == null ? null : adjusted.term();
  }

  /** The dateTime of a date and a time, whose zones must not differ. */
  static @Nullable Term combine(Term[] values) {
    Moment date = MomentType.of(values[0]) == MomentType.DATE ? Moment.of(values[0]) : null;
    Moment time = MomentType.of(values[1]) == MomentType.TIME ? Moment.of(values[1]) : null;
    if (date == null || time == null) {
      return null;
    }
    boolean bothZoned = !date.zone().isEmpty() && !time.zone().isEmpty();
    if (bothZoned && date.offsetSeconds().compareTo(time.offsetSeconds()) != 0) {
      return null;
    }
    return new Moment(
            MomentType.DATE_TIME, date.local(), date.zone().isEmpty() ? time.zone() : date.zone())
        .plus(BigDecimal.ZERO, time.local().sinceEpoch().remainder(Civil.SECONDS_PER_DAY))
        .term();
  }
}
