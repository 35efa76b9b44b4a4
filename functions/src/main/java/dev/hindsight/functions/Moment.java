package dev.hindsight.functions;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The value of an xsd:dateTime or an xsd:date.
 *
 * @param minute the local time, without its seconds
 * @param zone the time zone as written, or the empty string
 */
record Moment(LocalDateTime minute, BigDecimal seconds, String zone) {
  private static final BigDecimal WIDEST_ZONE_SECONDS = BigDecimal.valueOf(14 * 3600);
  private static final Pattern FORM =
      Pattern.compile(
          "(-?(?:[1-9]\\d{4,8}|\\d{4}))-(\\d\\d)-(\\d\\d)"
              + "(?:T(\\d\\d):(\\d\\d):([0-5]\\d(?:\\.\\d{1,100})?))?"
              + "(Z|[+-](?:(?:0\\d|1[0-3]):[0-5]\\d|14:00)|)");

  /** The term's value, or null if it is not a well-formed date or dateTime. */
  static @Nullable Moment of(Term term) {
    if (term.kind() != TermKind.DATE && term.kind() != TermKind.DATE_TIME) {
      return null;
    }
    Matcher parts = FORM.matcher(term.text());
    if (!parts.matches() || (parts.group(4) == null) != (term.kind() == TermKind.DATE)) {
      return null;
    }
    try {
      LocalDate day = LocalDate.of(number(parts, 1), number(parts, 2), number(parts, 3));
      if (term.kind() == TermKind.DATE) {
        return new Moment(day.atStartOfDay(), BigDecimal.ZERO, parts.group(7));
      }
      BigDecimal seconds = new BigDecimal(parts.group(6));
      boolean endOfDay = number(parts, 4) == 24 && number(parts, 5) == 0 && seconds.signum() == 0;
      return new Moment(
          endOfDay
              ? day.plusDays(1).atStartOfDay()
              : day.atTime(number(parts, 4), number(parts, 5)),
          seconds,
          parts.group(7));
    } catch (DateTimeException noSuchTime) {
      return null;
    }
  }

  static Term now(long millis) {
    return Term.of(TermKind.DATE_TIME, Instant.ofEpochMilli(millis).toString());
  }

  /** What the accessor function of that name returns. */
  static @Nullable Term field(Term term, String name) {
    Moment moment = of(term);
    if (moment == null) {
      return null;
    }
    boolean timed = term.kind() == TermKind.DATE_TIME;
    return switch (name) {
      case "year" -> Term.integer(moment.minute.getYear());
      case "month" -> Term.integer(moment.minute.getMonthValue());
      case "day" -> Term.integer(moment.minute.getDayOfMonth());
      case "hours" -> timed ? Term.integer(moment.minute.getHour()) : null;
      case "minutes" -> timed ? Term.integer(moment.minute.getMinute()) : null;
      case "seconds" -> timed ? Term.of(TermKind.DECIMAL, moment.seconds.toPlainString()) : null;
      case "tz" -> Term.string(moment.zone);
      default -> moment.zone.isEmpty() ? null : moment.zoneDuration();
    };
  }

  /** Seconds since 1970. The implicit time zone is UTC. */
  BigDecimal instant() {
    return BigDecimal.valueOf(minute.toEpochSecond(offset())).add(seconds);
  }

  /** Whether the order of the two depends on a time zone that only one of them states. */
  boolean isIndeterminateWith(Moment other) {
    return zone.isEmpty() != other.zone.isEmpty()
        && instant().subtract(other.instant()).abs().compareTo(WIDEST_ZONE_SECONDS) <= 0;
  }

  /** The start of this moment's day, as a date or a dateTime. */
  Term startOfDay(TermKind kind) {
    String day = minute.toLocalDate().toString().replace("+", "");
    return Term.of(kind, day + (kind == TermKind.DATE ? "" : "T00:00:00") + zone);
  }

  private ZoneOffset offset() {
    return zone.isEmpty() ? ZoneOffset.UTC : ZoneOffset.of(zone);
  }

  private Term zoneDuration() {
    int total = offset().getTotalSeconds();
    return Term.typed(
        (total < 0 ? "-" : "") + Duration.ofSeconds(Math.abs(total)),
        TermKind.XSD + "dayTimeDuration");
  }

  private static int number(Matcher parts, int group) {
    return Integer.parseInt(parts.group(group));
  }
}
