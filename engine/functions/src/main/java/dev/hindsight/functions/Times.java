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
    DurationValue first = DurationValue.of(left);
    DurationValue second = DurationValue.of(right);
    if (first != null && second != null) {
      return between(operator, first, second);
    }
    if (second != null) {
      return operator == '/' ? null : withSpan(operator, left, second);
    }
    if (first != null) {
      return operator == '-' ? null : withSpan(operator, right, first);
    }
    DateTimeValue end = DateTimeValue.of(left);
    DateTimeValue start = DateTimeValue.of(right);
    return operator == '-' && end != null && start != null && end.type() == start.type()
        ? DurationValue.ofSeconds(end.instant().subtract(start.instant())).term()
        : null;
  }

  private static @Nullable Term between(char operator, DurationValue left, DurationValue right) {
    if (operator == '/') {
      Numeric ratio = left.ratio(right);
      return ratio == null ? null : ratio.term();
    }
    return operator == '*' ? null : left.plus(operator == '+' ? right : right.negate()).term();
  }

  private static @Nullable Term withSpan(char operator, Term other, DurationValue duration) {
    if (operator == '*' || operator == '/') {
      Numeric number = Numeric.of(other);
      if (number != null && operator == '/' && Double.isInfinite(number.real())) {
        return duration.scaled(BigDecimal.ZERO, BigDecimal.ONE).term();
      }
      if (number == null || !number.isFinite() || (operator == '/' && !number.isTrue())) {
        return null;
      }
      return operator == '*'
          ? duration.scaled(number.decimal(), BigDecimal.ONE).term()
          : duration.scaled(BigDecimal.ONE, number.decimal()).term();
    }
    DateTimeValue dateTime = DateTimeValue.of(other);
    DurationValue added = operator == '+' ? duration : duration.negate();
    return dateTime == null ? null : dateTime.plus(added.months(), added.seconds()).term();
  }

  static @Nullable Term negate(Term term) {
    DurationValue duration = DurationValue.of(term);
    return duration == null ? null : duration.negate().term();
  }

  /** One of {@code YMDhms}, of a date, a time or a duration. */
  static @Nullable Term field(Term term, char field) {
    DateTimeValue dateTime = DateTimeValue.of(term);
    DurationValue duration = dateTime == null ? DurationValue.of(term) : null;
    BigDecimal value =
        dateTime != null && dateTime.type().has(field)
            ? dateTime.local().field(field)
            : duration == null ? null : duration.field(field);
    return value == null
        ? null
        : Term.of(field == 's' ? TermKind.DECIMAL : TermKind.INTEGER, value.toPlainString());
  }

  static @Nullable Term zoneText(Term term) {
    DateTimeValue dateTime = DateTimeValue.of(term);
    return dateTime == null ? null : Term.string(dateTime.zone());
  }

  static @Nullable Term zoneOffset(Term term) {
    DateTimeValue dateTime = DateTimeValue.of(term);
    return dateTime == null || dateTime.zone().isEmpty()
        ? null
        : DurationValue.ofSeconds(dateTime.offsetSeconds()).term();
  }

  /** A moment in the zone with the given offset, or in UTC. An empty string removes the zone. */
  static @Nullable Term adjust(Term[] values) {
    DateTimeValue dateTime = DateTimeValue.of(values[0]);
    if (dateTime != null && values.length > 1 && values[1].equals(Strings.EMPTY)) {
      return new DateTimeValue(dateTime.type(), dateTime.local(), "").term();
    }
    DurationValue offset =
        values.length > 1 ? DurationValue.of(values[1]) : DurationValue.ofSeconds(BigDecimal.ZERO);
    DateTimeValue adjusted =
        dateTime == null || offset == null || offset.months().signum() != 0
            ? null
            : dateTime.inZone(offset.seconds());
    return adjusted == null ? null : adjusted.term();
  }

  /** The dateTime of a date and a time, whose zones must not differ. */
  static @Nullable Term combine(Term[] values) {
    DateTimeValue date =
        DateTimeType.of(values[0]) == DateTimeType.DATE ? DateTimeValue.of(values[0]) : null;
    DateTimeValue time =
        DateTimeType.of(values[1]) == DateTimeType.TIME ? DateTimeValue.of(values[1]) : null;
    if (date == null || time == null) {
      return null;
    }
    boolean bothZoned = !date.zone().isEmpty() && !time.zone().isEmpty();
    if (bothZoned && date.offsetSeconds().compareTo(time.offsetSeconds()) != 0) {
      return null;
    }
    return new DateTimeValue(
            DateTimeType.DATE_TIME, date.local(), date.zone().isEmpty() ? time.zone() : date.zone())
        .plus(BigDecimal.ZERO, time.local().sinceEpoch().remainder(CivilTime.SECONDS_PER_DAY))
        .term();
  }
}
