package dev.hindsight.functions;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.time.ZoneOffset;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The value of a date, a time, or a part of one. The fields that its type lacks are those of the
 * start of 1972, a leap year.
 *
 * @param zone the time zone as written, or the empty string
 */
record DateTimeValue(DateTimeType type, CivilTime local, String zone) {
  /** Of a literal's text. It bounds the cost of one operation. */
  static final int MAX_LENGTH = 128;

  private static final BigDecimal WIDEST_ZONE_SECONDS = BigDecimal.valueOf(14 * 3600);
  private static final BigDecimal MINUTE = BigDecimal.valueOf(60);
  private static final BigDecimal USUAL_YEAR = BigDecimal.valueOf(1972);
  private static final Pattern ZONE = Pattern.compile("[+-](?:(?:0\\d|1[0-3]):[0-5]\\d|14:00)");

  /** The term's value, or null if it has another type or is ill-formed. */
  static @Nullable DateTimeValue of(Term term) {
    DateTimeType type = DateTimeType.of(term);
    DateTimeValue dateTime = type == null ? null : parse(term.text(), type);
    return dateTime != null && dateTime.zone.isEmpty() && DateTimeType.STAMP.equals(term.datatype())
        ? null
        : dateTime;
  }

  /**
   * Whether it is a real day with a year of four digits and no zone. Those are in the order of
   * their text, which a filter can compare without making their values.
   */
  static boolean isPlainDate(Term term) {
    return plainDate(term.bytes(), 0, term.bytes().length) >= 0;
  }

  /** The digits of such a term as one number, or -1. */
  static int plainDate(byte[] term, int at, int length) {
    return length == 11 && term[at] == TermKind.DATE.tag() ? leadingDate(term, at) : -1;
  }

  /**
   * The {@link #instant} of a dateTime with a year of four digits, at most nine digits after the
   * point, and UTC or no zone. It is null for any other, which must be parsed in full.
   */
  static @Nullable BigDecimal usualInstant(Slice term) {
    byte[] text = term.array();
    int at = term.offset();
    int end = text[term.end() - 1] == 'Z' ? term.end() - 1 : term.end();
    int places = Math.max(0, end - at - 21);
    if ((end - at != 20 && (places == 0 || places > 9 || text[at + 20] != '.'))
        || text[at + 11] != 'T'
        || text[at + 14] != ':'
        || text[at + 17] != ':') {
      return null;
    }
    int date = leadingDate(text, at);
    int hour = digits(text, at + 12, at + 14);
    int minute = digits(text, at + 15, at + 17);
    int second = digits(text, at + 18, at + 20);
    int fraction = digits(text, end - places, end);
    if ((date | hour | minute | second | fraction) < 0 || hour > 23 || minute > 59 || second > 59) {
      return null;
    }
    long days = LocalDate.of(date / 10_000, date / 100 % 100, date % 100).toEpochDay();
    return BigDecimal.valueOf(((days * 24 + hour) * 60 + minute) * 60 + second)
        .add(BigDecimal.valueOf(fraction, places));
  }

  /** The digits of the day that a term of at least 11 bytes begins with, or -1. */
  private static int leadingDate(byte[] term, int at) {
    if (term[at + 5] != '-' || term[at + 8] != '-') {
      return -1;
    }
    int year = digits(term, at + 1, at + 5);
    int month = digits(term, at + 6, at + 8);
    int day = digits(term, at + 9, at + 11);
    boolean valid =
        year >= 0
            && month >= 1
            && month <= 12
            && day >= 1
            && day <= Month.of(month).length(Year.isLeap(year));
    return valid ? (year * 100 + month) * 100 + day : -1;
  }

  /** The number that is written there, or -1. */
  private static int digits(byte[] text, int from, int to) {
    int number = 0;
    for (int at = from; at < to; at++) {
      if (text[at] < '0' || text[at] > '9') {
        return -1;
      }
      number = 10 * number + text[at] - '0';
    }
    return number;
  }

  private static @Nullable DateTimeValue parse(String text, DateTimeType type) {
    if (text.length() > MAX_LENGTH) {
      return null;
    }
    BigDecimal year = USUAL_YEAR;
    BigDecimal seconds = BigDecimal.ZERO;
    int[] fields = {0, 1, 1, 0, 0};
    int at = 0;
    for (int i = 0; i < type.layout.length(); i++) {
      char mark = type.layout.charAt(i);
      int end = markEnd(text, at, mark);
      if (end < 0) {
        return null;
      } else if (mark == 'Y') {
        year = new BigDecimal(text.substring(at, end));
      } else if (mark == 's') {
        seconds = new BigDecimal(text.substring(at, end));
      } else if (DateTimeType.fieldIndex(mark) >= 0) {
        fields[DateTimeType.fieldIndex(mark)] = Integer.parseInt(text, at, end, 10);
      }
      at = end;
    }
    String zone = text.substring(at);
    if (seconds.compareTo(MINUTE) >= 0
        || !(zone.isEmpty() || zone.equals("Z") || ZONE.matcher(zone).matches())) {
      return null;
    }
    boolean endOfDay = fields[3] == 24 && fields[4] == 0 && seconds.signum() == 0;
    try {
      CivilTime local =
          CivilTime.of(year, fields[1], fields[2], endOfDay ? 0 : fields[3], fields[4], seconds);
      DateTimeValue dateTime = new DateTimeValue(type, local, zone);
      return endOfDay ? dateTime.plus(BigDecimal.ZERO, CivilTime.SECONDS_PER_DAY) : dateTime;
    } catch (DateTimeException noSuchTime) {
      return null;
    }
  }

  /** Where the text for one mark of a layout ends, or -1 if it is not there. */
  private static int markEnd(String text, int at, char mark) {
    if (DateTimeType.fieldIndex(mark) < 0) {
      return at < text.length() && text.charAt(at) == mark ? at + 1 : -1;
    }
    int start = mark == 'Y' && text.startsWith("-", at) ? at + 1 : at;
    int end = digitsEnd(text, start);
    if (mark == 'Y') {
      return end - start == 4 || (end - start > 4 && text.charAt(start) != '0') ? end : -1;
    }
    if (end - start != 2) {
      return -1;
    }
    boolean fraction =
        mark == 's' && text.startsWith(".", end) && digitsEnd(text, end + 1) > end + 1;
    return fraction ? digitsEnd(text, end + 1) : end;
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

  /** Seconds since 1970. The implicit time zone is UTC. */
  BigDecimal instant() {
    return local.sinceEpoch().subtract(offsetSeconds());
  }

  BigDecimal offsetSeconds() {
    return BigDecimal.valueOf(zone.length() <= 1 ? 0 : ZoneOffset.of(zone).getTotalSeconds());
  }

  /** Whether the order of the two depends on a time zone that only one of them states. */
  boolean isIndeterminateWith(DateTimeValue other) {
    return zone.isEmpty() != other.zone.isEmpty()
        && instant().subtract(other.instant()).abs().compareTo(WIDEST_ZONE_SECONDS) <= 0;
  }

  DateTimeValue plus(BigDecimal months, BigDecimal seconds) {
    return new DateTimeValue(
            type, CivilTime.at(local.plusMonths(months).sinceEpoch().add(seconds)), zone)
        .as(type);
  }

  /** This instant in another zone, or null if there is no zone with that offset. */
  @Nullable DateTimeValue inZone(BigDecimal offset) {
    if (offset.abs().compareTo(WIDEST_ZONE_SECONDS) > 0 || offset.remainder(MINUTE).signum() != 0) {
      return null;
    }
    DateTimeValue relabelled =
        new DateTimeValue(type, local, ZoneOffset.ofTotalSeconds(offset.intValue()).getId());
    return zone.isEmpty()
        ? relabelled
        : relabelled.plus(BigDecimal.ZERO, offset.subtract(offsetSeconds()));
  }

  /** Without the fields that the target lacks. */
  DateTimeValue as(DateTimeType target) {
    boolean timed = target.has('h');
    CivilTime kept =
        CivilTime.of(
            target.has('Y') ? local.field('Y') : USUAL_YEAR,
            target.has('M') ? local.inCycle().getMonthValue() : 1,
            target.has('D') ? local.inCycle().getDayOfMonth() : 1,
            timed ? local.inCycle().getHour() : 0,
            timed ? local.inCycle().getMinute() : 0,
            timed ? local.seconds() : BigDecimal.ZERO);
    return new DateTimeValue(target, kept, zone);
  }

  /** As {@link #term}, with UTC written as Z. */
  @Nullable Term canonical() {
    return new DateTimeValue(type, local, zone.endsWith("00:00") ? "Z" : zone).term();
  }

  /** The literal, or null if it would be too long to read again. */
  @Nullable Term term() {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < type.layout.length(); i++) {
      char mark = type.layout.charAt(i);
      if (DateTimeType.fieldIndex(mark) < 0) {
        text.append(mark);
      } else {
        BigDecimal value = local.field(mark);
        int digits = value.abs().toBigInteger().toString().length();
        text.append(value.signum() < 0 ? "-" : "")
            .repeat('0', Math.max(0, (mark == 'Y' ? 4 : 2) - digits))
            .append(value.abs().stripTrailingZeros().toPlainString());
      }
    }
    text.append(zone);
    return text.length() > MAX_LENGTH ? null : Term.typed(text.toString(), type.datatype);
  }
}
