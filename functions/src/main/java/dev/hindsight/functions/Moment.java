package dev.hindsight.functions;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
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
  private static final Pattern ZONE = Pattern.compile("[+-](?:(?:0\\d|1[0-3]):[0-5]\\d|14:00)");
  private static final int MAX_YEAR_DIGITS = 9;
  private static final int MAX_LENGTH = 128;

  /** The term's value, or null if it is not a well-formed date or dateTime. */
  static @Nullable Moment of(Term term) {
    boolean timed = term.kind() == TermKind.DATE_TIME;
    if ((!timed && term.kind() != TermKind.DATE) || term.bytes().length > MAX_LENGTH) {
      return null;
    }
    String text = new String(term.bytes(), 1, term.bytes().length - 1, UTF_8);
    int yearStart = text.startsWith("-") ? 1 : 0;
    int at = digitsEnd(text, yearStart);
    int yearDigits = at - yearStart;
    if (yearDigits < 4
        || yearDigits > MAX_YEAR_DIGITS
        || (yearDigits > 4 && text.charAt(yearStart) == '0')) {
      return null;
    }
    try {
      LocalDate day =
          LocalDate.of(
              Integer.parseInt(text, 0, at, 10), pair(text, at, '-'), pair(text, at + 3, '-'));
      at += "-MM-DD".length();
      return timed
          ? timeOn(day, text, at)
          : zoned(day.atStartOfDay(), BigDecimal.ZERO, text.substring(at));
    } catch (DateTimeException noSuchTime) {
      return null;
    }
  }

  private static @Nullable Moment timeOn(LocalDate day, String text, int at) {
    int hour = pair(text, at, 'T');
    int minute = pair(text, at + 3, ':');
    int second = pair(text, at + 6, ':');
    int end = at + "Thh:mm:ss".length();
    if (second < 0 || second > 59) {
      return null;
    }
    if (text.startsWith(".", end) && digitsEnd(text, end + 1) > end + 1) {
      end = digitsEnd(text, end + 1);
    }
    BigDecimal seconds = new BigDecimal(text.substring(at + "Thh:mm:".length(), end));
    boolean endOfDay = hour == 24 && minute == 0 && seconds.signum() == 0;
    return zoned(
        endOfDay ? day.plusDays(1).atStartOfDay() : day.atTime(hour, minute),
        seconds,
        text.substring(end));
  }

  private static @Nullable Moment zoned(LocalDateTime minute, BigDecimal seconds, String zone) {
    boolean known = zone.isEmpty() || zone.equals("Z") || ZONE.matcher(zone).matches();
    return known ? new Moment(minute, seconds, zone) : null;
  }

  /** The two digits after a separator, or -1. */
  private static int pair(String text, int at, char separator) {
    boolean wellFormed = digitsEnd(text, at + 1) == at + 3 && text.charAt(at) == separator;
    return wellFormed ? Integer.parseInt(text, at + 1, at + 3, 10) : -1;
  }

  private static int digitsEnd(String text, int from) {
    int at = from;
    while (at < text.length() && text.charAt(at) >= '0' && text.charAt(at) <= '9') {
      at++;
    }
    return at;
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
}
